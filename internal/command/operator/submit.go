package operator

import (
	"context"
	"errors"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// epochCheckInterval is the least time that a submission gets, however short the epochs are.
const epochCheckInterval = 5 * time.Second

var errLaterEpoch = errors.New("a later epoch has begun")

// submitInEpoch runs submit, and abandons it without an error once an epoch after epoch has begun. Nodes refuse a request that
// has executed, and the client retries such unproved refusals, so only a later state can end the wait.
func (o *Operator) submitInEpoch(ctx context.Context, epoch protocol.Epoch, submit func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for realtime.Sleep(ctx, epochCheckInterval) {
			if current, err := o.client.GetCurrentEpoch(ctx); err == nil && current > epoch {
				cancel(errLaterEpoch)
			}
		}
	}()
	if err := submit(ctx); !errors.Is(context.Cause(ctx), errLaterEpoch) {
		return err
	}
	return nil
}
