package scenario

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
)

const epochPollInterval = 50 * time.Millisecond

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
