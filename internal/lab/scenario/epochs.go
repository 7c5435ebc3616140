package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

const (
	epochPollInterval   = 50 * time.Millisecond
	maxRegistryRequests = 8
	// sourceDivisor selects the members that movers ask first: the strongest fifth of a committee.
	sourceDivisor = 5
)

// epochClock records when this machine first saw each epoch. It is safe for concurrent use.
type epochClock struct {
	mutex     sync.Mutex
	epoch     uint64
	startTime time.Time // zero for the epoch in which the load started
}

// watchEpochs asks the running validators in turn until ctx ends. A slow one delays no other request.
func (c *epochClock) watchEpochs(ctx context.Context, m *monitor) {
	var requests sync.WaitGroup
	defer requests.Wait()
	c.observeEpoch(m.pollValidators(ctx).GetEpoch(), time.Time{})
	for turn := 0; realtime.Sleep(ctx, epochPollInterval); turn++ {
		if indices := m.listPolled(); len(indices) > 0 {
			requests.Go(func() {
				statuses := m.injector.cluster.QueryValidators(ctx, []int{indices[turn%len(indices)]})
				c.observeEpoch(statuses[0].Report.GetEpoch(), time.Now())
			})
		}
	}
}

func (c *epochClock) observeEpoch(epoch uint64, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if epoch > c.epoch {
		c.epoch, c.startTime = epoch, startTime
	}
}

// waitUntilDue returns at fault.At after the start of fault.Epoch. It fails unless that epoch starts during
// the load and is still open then, so a pair of faults in two epochs is certain to span the switch.
func (c *epochClock) waitUntilDue(ctx context.Context, fault *Fault) error {
	for realtime.Sleep(ctx, epochPollInterval) {
		c.mutex.Lock()
		epoch, startTime := c.epoch, c.startTime
		c.mutex.Unlock()
		switch {
		case epoch < fault.Epoch:
		case startTime.IsZero():
			return fmt.Errorf("the load started in epoch %d, expected one before epoch %d", epoch, fault.Epoch)
		case epoch > fault.Epoch:
			return fmt.Errorf("epoch %d ended before %v", fault.Epoch, fault.At)
		case time.Since(startTime) >= fault.At.Duration:
			return nil
		}
	}
	return fmt.Errorf("the load ended before %v of epoch %d", fault.At, fault.Epoch)
}

// fetchRegistry returns the registry from the first validator that answers at minRootHeight or later, or nil.
func fetchRegistry(ctx context.Context, m *monitor, minRootHeight uint64) (registry []*salvorav1.ValidatorStatus) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var requests errgroup.Group
	requests.SetLimit(maxRegistryRequests)
	for _, index := range m.listPolled() {
		requests.Go(func() error {
			status, err := m.injector.cluster.GetRegistryStatus(ctx, index)
			if err == nil && status.GetRootHeight() >= minRootHeight {
				first.Do(func() { registry = status.GetValidators() })
				cancel()
			}
			return err
		})
	}
	_ = requests.Wait() // The other requests are canceled.
	return registry
}

// addRegistryRoles fills in the root members, the movers, and the members from which those download first.
func (t *topology) addRegistryRoles(validators []*salvorav1.ValidatorStatus) {
	capacities := make(map[int]uint64)
	for index, validator := range validators {
		capacities[index] = validator.GetCapacity()
		if validator.GetRootMember() {
			t.rootMembers = append(t.rootMembers, index)
		}
		if validator.GetLeaving() {
			t.movers = append(t.movers, index)
		}
	}
	for _, members := range t.committees {
		ranked := slices.SortedStableFunc(slices.Values(members), func(left, right int) int { return cmp.Compare(capacities[right], capacities[left]) })
		t.sources = append(t.sources, ranked[:(len(ranked)+sourceDivisor-1)/sourceDivisor]...)
	}
}
