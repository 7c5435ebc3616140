package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// maxRefusals is the number of attempts that must be refused before the caller gets the refusal, such as ErrPruned.
const maxRefusals = 4

// ErrPruned reports that the nodes that were asked no longer hold a state or a block.
var ErrPruned = errors.New("data is pruned")

// errUnavailable reports that maxRefusals consecutive answers were `unavailable`, or that maxInvalidSegments were invalid.
var errUnavailable = errors.New("data is unavailable")

// nodeSelector returns the node for an attempt, counted from 0.
type nodeSelector func(attempt int, previous *endpoint, previousErr error) *endpoint

// read is a unary request that any of several nodes can answer.
type read struct {
	selectNode nodeSelector
	// timeout is the wait for the first attempt. It doubles with each attempt that times out.
	timeout time.Duration
	// prunedQuorum is the number of different nodes that must lack the data before the read ends with ErrPruned.
	// It is 0 for data that is never pruned.
	prunedQuorum int
	// endsIfUnavailable makes the read end with errUnavailable, for a caller that has other reads to try first.
	endsIfUnavailable bool
	// run makes one attempt, and verifies its answer.
	run func(ctx context.Context, node *endpoint) error
}

// newRootRead returns a read that any node can answer from the root chain.
func (d *directory) newRootRead(selectNode func(*endpoint, time.Time) *endpoint, run func(context.Context, *endpoint) error) read {
	return read{timeout: d.answerTimeout, run: run, selectNode: func(_ int, previous *endpoint, _ error) *endpoint {
		return selectNode(previous, time.Now())
	}}
}

func (d *directory) newEntryRead(run func(context.Context, *endpoint) error) read {
	return d.newRootRead(d.selectEntry, run)
}

func (d *directory) newShardRead(shard protocol.ShardID, run func(context.Context, *endpoint) error) read {
	return read{timeout: d.answerTimeout, run: run, selectNode: func(attempt int, previous *endpoint, _ error) *endpoint {
		return d.selectNode(shard, attempt, previous, time.Now())
	}}
}

// runRead repeats r until an attempt succeeds or ctx ends. One node's error is never final: it may lie.
func (d *directory) runRead(ctx context.Context, r read) error {
	if d.ctx.Err() != nil {
		return context.Cause(d.ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.ctx, func() { cancel(context.Cause(d.ctx)) })()
	ctx, staleAnswers := withStaleAnswers(ctx, 0)

	var node *endpoint
	var err error
	var cause string
	var timeoutCount, unavailableCount int
	missing := missingTally{quorum: r.prunedQuorum}
	for attempt := 0; ; attempt++ {
		node = r.selectNode(attempt, node, err)
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, r.timeout<<timeoutCount)
		var hasReceived atomic.Bool
		err = r.run(withProgressCallback(attemptCtx, func() { hasReceived.Store(true) }), node)
		d.verifier.probeFork(attemptCtx, node, err)
		cancelAttempt()
		if err == nil {
			return nil
		}
		if d.ctx.Err() != nil {
			return context.Cause(d.ctx)
		}
		isStale := staleAnswers.recordError(err)
		if isStale && !d.verifier.isTipRecent(d.verifier.maxAge) {
			if err := staleAnswers.getFinalError(d.answerTimeout); err != nil {
				return err
			}
			if staleAnswers.count == maxRelayAttempts && d.verifier.onStale != nil {
				d.verifier.onStale(staleAnswers.newest)
			}
		}
		isTimeout := connect.CodeOf(err) == connect.CodeDeadlineExceeded || errors.Is(err, context.DeadlineExceeded)
		if cause == "" || !isTimeout && ctx.Err() == nil {
			cause = node.describeError(err)
		}
		switch {
		case ctx.Err() != nil:
		case isStale:
			d.penalize(node, conditionSlow, time.Now())
		case isTimeout:
			if timeoutCount < retry.MaxTimeoutDoublings || hasReceived.Load() { // A slow link gets the time that its download needs.
				timeoutCount++
			}
			d.penalize(node, conditionSlow, time.Now())
		case !connect.IsWireError(err) && !errors.Is(err, receipt.ErrBehind):
			d.penalize(node, conditionFailed, time.Now())
		}
		wasMissing := missing.isMissing[node]
		if missing.recordAnswer(node, err) {
			return fmt.Errorf("%w: %s", ErrPruned, cause)
		}
		delay := computeRetryDelay(attempt)
		if !wasMissing && missing.isMissing[node] { // The next node gains nothing by a wait.
			delay = 0
		}
		if connect.IsWireError(err) {
			if unavailableCount++; connect.CodeOf(err) != connect.CodeUnavailable {
				unavailableCount = 0
			}
		}
		if r.endsIfUnavailable && (unavailableCount == maxRefusals || errors.Is(err, errUnavailable)) {
			return fmt.Errorf("%w: %s", errUnavailable, cause)
		}
		if !realtime.Sleep(ctx, delay) {
			if staleAnswers.newest != nil && !d.verifier.isTipRecent(d.verifier.maxAge) {
				return fmt.Errorf("%w (%w after %d stale answers)", staleAnswers.newest, context.Cause(ctx), staleAnswers.count)
			}
			return fmt.Errorf("%w (last failure: %s)", context.Cause(ctx), cause)
		}
	}
}

func (d *directory) fetchStatus(
	ctx context.Context, includeValidators bool, selectNode func(*endpoint, time.Time) *endpoint,
) (status *salvorav1.GetNetworkStatusResponse, err error) {
	request := &salvorav1.GetNetworkStatusRequest{IncludeValidators: includeValidators}
	err = d.runRead(ctx, d.newRootRead(selectNode, func(ctx context.Context, node *endpoint) (err error) {
		status, err = node.getService().GetNetworkStatus(ctx, request)
		return err
	}))
	return status, err
}
