package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// errUnresponsive is the cause with which watchLiveness cancels a call.
var errUnresponsive = errors.New("the node does not answer")

// watchLiveness returns a context that ends if node fails a probe before stop. A proxy cannot give its calls a short
// timeout, because a healthy node holds them for as long as the caller asks.
func (d *directory) watchLiveness(ctx context.Context, node *endpoint) (_ context.Context, stop func()) {
	callCtx, cancelCall := context.WithCancelCause(ctx)
	watchCtx, cancelWatch := context.WithCancel(callCtx)
	timer := time.AfterFunc(d.answerTimeout/2, func() {
		for watchCtx.Err() == nil {
			if _, err, _ := node.livenessProbes.Do("", func() (any, error) { return nil, d.probeLiveness(node) }); err != nil && watchCtx.Err() == nil {
				cancelCall(errUnresponsive)
			}
		}
	})
	return callCtx, func() {
		timer.Stop()
		cancelWatch()
	}
}

// probeLiveness outlasts the call that started it, so a node is avoided also if all its callers give up sooner. After
// an answer it pauses, which limits the rate of probes.
func (d *directory) probeLiveness(node *endpoint) error {
	ctx, cancel := context.WithTimeout(d.ctx, max(connectionTimeout, d.answerTimeout))
	defer cancel()
	_, err := node.getService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{})
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		d.penalize(node, conditionSlow, time.Now())
		return err
	}
	realtime.Sleep(d.ctx, d.answerTimeout)
	return d.ctx.Err()
}
