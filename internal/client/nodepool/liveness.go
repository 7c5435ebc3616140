package nodepool

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// ErrUnresponsive is the cause with which WatchLiveness cancels a call.
var ErrUnresponsive = errors.New("the node does not answer")

// WatchLiveness returns a context that ends if node fails a probe before stop. A proxy cannot give its calls a short
// timeout, because a healthy node holds them for as long as the caller asks.
func (p *Pool) WatchLiveness(ctx context.Context, node *Endpoint) (_ context.Context, stop func()) {
	callCtx, cancelCall := context.WithCancelCause(ctx)
	watchCtx, cancelWatch := context.WithCancel(callCtx)
	timer := time.AfterFunc(p.AnswerTimeout/2, func() {
		for watchCtx.Err() == nil {
			if _, err, _ := node.livenessProbes.Do("", func() (any, error) { return nil, p.probeLiveness(node) }); err != nil && watchCtx.Err() == nil {
				cancelCall(ErrUnresponsive)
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
func (p *Pool) probeLiveness(node *Endpoint) error {
	ctx, cancel := context.WithTimeout(p.Context, max(ConnectionTimeout, p.AnswerTimeout))
	defer cancel()
	_, err := node.GetService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{})
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		p.Penalize(node, ConditionSlow, time.Now())
		return err
	}
	realtime.Sleep(p.Context, p.AnswerTimeout)
	return p.Context.Err()
}
