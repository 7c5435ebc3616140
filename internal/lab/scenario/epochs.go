package scenario

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

const (
	epochPollInterval = 50 * time.Millisecond
	// sourceDivisor selects the members that movers ask first: the strongest fifth of a committee.
	sourceDivisor = 5
)

// epochClock records when this machine first saw each epoch.
type epochClock struct {
	monitor    *monitor
	startTimes map[uint64]time.Time
	pollCount  int
}

// pollEpoch returns the epoch of the next running validator in turn, or 0 if it does not answer.
func (c *epochClock) pollEpoch(ctx context.Context) uint64 {
	indices := c.monitor.listPolled()
	if len(indices) == 0 {
		return 0
	}
	c.pollCount++
	return c.monitor.injector.cluster.QueryValidators(ctx, []int{indices[c.pollCount%len(indices)]})[0].Report.GetEpoch()
}

// waitUntilDue returns at fault.At after the start of fault.Epoch. It fails unless that epoch starts during
// the load and is still open then, so a pair of faults in two epochs is certain to span the switch.
func (c *epochClock) waitUntilDue(ctx context.Context, fault *Fault) error {
	if _, hasStarted := c.startTimes[fault.Epoch]; !hasStarted {
		if epoch := c.monitor.pollValidators(ctx).GetEpoch(); epoch >= fault.Epoch {
			return fmt.Errorf("the start of epoch %d was missed: the network is already in epoch %d", fault.Epoch, epoch)
		}
		for c.pollEpoch(ctx) < fault.Epoch {
			if !waitFor(ctx, epochPollInterval) {
				return fmt.Errorf("epoch %d did not start during the load", fault.Epoch)
			}
		}
		c.startTimes[fault.Epoch] = time.Now()
	}
	if !waitFor(ctx, time.Until(c.startTimes[fault.Epoch].Add(fault.At.Duration))) {
		return fmt.Errorf("the load ended before %v of epoch %d", fault.At, fault.Epoch)
	}
	if epoch := c.monitor.pollValidators(ctx).GetEpoch(); epoch != fault.Epoch {
		return fmt.Errorf("epoch %d ended before %v", fault.Epoch, fault.At)
	}
	return nil
}

// addHandoverRoles fills in the movers, and the members from which they download first.
func (t *topology) addHandoverRoles(validators []*salvorav1.ValidatorStatus) {
	capacities := make(map[int]uint64)
	for index, validator := range validators {
		if capacities[index] = validator.GetCapacity(); validator.GetLeaving() {
			t.movers = append(t.movers, index)
		}
	}
	for _, members := range t.committees {
		ranked := slices.SortedStableFunc(slices.Values(members), func(left, right int) int { return cmp.Compare(capacities[right], capacities[left]) })
		t.sources = append(t.sources, ranked[:(len(ranked)+sourceDivisor-1)/sourceDivisor]...)
	}
}
