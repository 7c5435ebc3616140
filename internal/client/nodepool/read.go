package nodepool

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

// MaxRefusals is the number of attempts that must be refused before the caller gets the refusal, such as ErrPruned.
const MaxRefusals = 4

// ErrPruned is client.ErrPruned.
var ErrPruned = errors.New("data is pruned")

// ErrUnavailable reports that MaxRefusals consecutive answers were `unavailable`, or that maxInvalidSegments were invalid.
var ErrUnavailable = errors.New("data is unavailable")

// Selector returns the node for an attempt, counted from 0.
type Selector func(attempt int, previous *Endpoint, previousErr error) *Endpoint

// Read is a unary request that any of several nodes can answer.
type Read struct {
	SelectNode Selector
	// Timeout is the wait for the first attempt on a fast link. It doubles with each attempt that times out.
	Timeout time.Duration
	// PrunedQuorum is the number of different nodes that must lack the data before the read ends with ErrPruned.
	// It is 0 for data that is never pruned.
	PrunedQuorum int
	// EndsIfUnavailable makes the read end with ErrUnavailable, for a caller that has other reads to try first.
	EndsIfUnavailable bool
	// run makes one attempt, and verifies its answer.
	run func(ctx context.Context, node *Endpoint) error
}

// NewRootRead returns a read that any node can answer from the root chain.
func (p *Pool) NewRootRead(selectNode func(*Endpoint, time.Time) *Endpoint, run func(context.Context, *Endpoint) error) Read {
	return Read{Timeout: p.AnswerTimeout, run: run, SelectNode: func(_ int, previous *Endpoint, _ error) *Endpoint {
		return selectNode(previous, time.Now())
	}}
}

// NewEntryRead returns a read that keeps to one entry node while that works.
func (p *Pool) NewEntryRead(run func(context.Context, *Endpoint) error) Read {
	return p.NewRootRead(p.SelectEntry, run)
}

// NewShardRead returns a read that prefers the members of shard.
func (p *Pool) NewShardRead(shard protocol.ShardID, run func(context.Context, *Endpoint) error) Read {
	return Read{Timeout: p.AnswerTimeout, run: run, SelectNode: func(attempt int, previous *Endpoint, _ error) *Endpoint {
		return p.selectNode(shard, attempt, previous, time.Now())
	}}
}

// RunRead repeats r until an attempt succeeds or ctx ends. One node's error is never final: it may lie.
func (p *Pool) RunRead(ctx context.Context, r Read) error {
	if p.Context.Err() != nil {
		return context.Cause(p.Context)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.Context, func() { cancel(context.Cause(p.Context)) })()
	ctx, staleAnswers := WithStaleAnswers(ctx, 0)

	var node *Endpoint
	var err error
	var cause string
	timeoutCount, unavailableCount := p.readDelay.countDoublings(r.Timeout), 0
	missing := missingTally{quorum: r.PrunedQuorum}
	for attempt := 0; ; attempt++ {
		node = r.SelectNode(attempt, node, err)
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, r.Timeout<<timeoutCount)
		var hasReceived atomic.Bool
		startTime := time.Now()
		err = r.run(WithProgressCallback(attemptCtx, func() { hasReceived.Store(true) }), node)
		p.chain.ProbeFork(attemptCtx, node, err)
		cancelAttempt()
		if err == nil {
			p.readDelay.recordRead(time.Since(startTime))
			return nil
		}
		if p.Context.Err() != nil {
			return context.Cause(p.Context)
		}
		isStale := staleAnswers.RecordError(err)
		if isStale && !p.chain.IsCurrent() {
			if err := staleAnswers.getFinalError(p.AnswerTimeout); err != nil {
				return err
			}
			if staleAnswers.Count == MaxProxyAttempts {
				p.chain.ReportStale(staleAnswers.Newest)
			}
		}
		isTimeout := connect.CodeOf(err) == connect.CodeDeadlineExceeded || errors.Is(err, context.DeadlineExceeded)
		if cause == "" || !isTimeout && ctx.Err() == nil {
			cause = node.DescribeError(err)
		}
		switch {
		case ctx.Err() != nil:
		case isStale:
			p.Penalize(node, ConditionSlow, time.Now())
		case isTimeout:
			if timeoutCount < retry.MaxTimeoutDoublings || hasReceived.Load() { // A slow link gets the time that its download needs.
				timeoutCount++
			}
			p.Penalize(node, ConditionSlow, time.Now())
		case !connect.IsWireError(err) && !errors.Is(err, receipt.ErrBehind):
			p.Penalize(node, ConditionFailed, time.Now())
		}
		wasMissing := missing.isMissing[node]
		if missing.recordAnswer(node, err) {
			return fmt.Errorf("%w: %s", ErrPruned, cause)
		}
		delay := ComputeRetryDelay(attempt)
		if !wasMissing && missing.isMissing[node] { // The next node gains nothing by a wait.
			delay = 0
		}
		if connect.IsWireError(err) {
			if unavailableCount++; connect.CodeOf(err) != connect.CodeUnavailable {
				unavailableCount = 0
			}
		}
		if r.EndsIfUnavailable && (unavailableCount == MaxRefusals || errors.Is(err, ErrUnavailable)) {
			return fmt.Errorf("%w: %s", ErrUnavailable, cause)
		}
		if !realtime.Sleep(ctx, delay) {
			if staleAnswers.Newest != nil && !p.chain.IsCurrent() {
				return fmt.Errorf("%w (%w after %d stale answers)", staleAnswers.Newest, context.Cause(ctx), staleAnswers.Count)
			}
			return fmt.Errorf("%w (last failure: %s)", context.Cause(ctx), cause)
		}
	}
}

// FetchStatus returns one node's unverified view of the network.
func (p *Pool) FetchStatus(
	ctx context.Context, includeValidators bool, selectNode func(*Endpoint, time.Time) *Endpoint,
) (status *salvorav1.GetNetworkStatusResponse, err error) {
	request := &salvorav1.GetNetworkStatusRequest{IncludeValidators: includeValidators}
	err = p.RunRead(ctx, p.NewRootRead(selectNode, func(ctx context.Context, node *Endpoint) (err error) {
		status, err = node.GetService().GetNetworkStatus(ctx, request)
		return err
	}))
	return status, err
}
