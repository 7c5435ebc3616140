package nodepool

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/retry"
)

// staleChain is a chain without a verified block.
type staleChain struct{}

func (staleChain) ProbeFork(context.Context, *Endpoint, error) {}
func (staleChain) IsCurrent() bool                             { return false }
func (staleChain) ReportStale(*receipt.StaleError)             {}

func TestReadTimeoutGrowsBeyondItsLimitOnlyWhileBytesArrive(t *testing.T) {
	const timeout = time.Hour
	for _, body := range []string{"", "part of a response"} {
		node := new(Endpoint)
		p := &Pool{chain: staleChain{}, Context: t.Context(), AnswerTimeout: timeout, entries: ring{endpoints: []*Endpoint{node}}}
		var deadlines []time.Time
		require.NoError(t, p.RunRead(t.Context(), p.NewEntryRead(func(ctx context.Context, _ *Endpoint) error {
			deadline, _ := ctx.Deadline()
			if deadlines = append(deadlines, deadline); len(deadlines) > retry.MaxTimeoutDoublings+1 {
				return nil
			}
			_, _ = io.ReadAll(observeBody(ctx, io.NopCloser(strings.NewReader(body))))
			return context.DeadlineExceeded
		})))
		require.Equal(t, body != "", time.Until(deadlines[len(deadlines)-1]) > timeout<<retry.MaxTimeoutDoublings)
	}
}

func TestReadAsksTheNextNodeAtOnceAfterNotFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{chain: staleChain{}, Context: t.Context(), AnswerTimeout: time.Second}
		for range 2 * maxPrunedQuorum {
			p.entries.endpoints = append(p.entries.endpoints, new(Endpoint))
		}
		attemptCount, startTime := 0, time.Now()
		r := p.NewEntryRead(func(context.Context, *Endpoint) error {
			attemptCount++
			return connect.NewError(connect.CodeNotFound, errors.Join(receipt.ErrRetiredEpoch, receipt.ErrBehind))
		})
		r.PrunedQuorum = p.GetPrunedQuorum()
		require.ErrorIs(t, p.RunRead(t.Context(), r), ErrPruned)
		require.Equal(t, maxPrunedQuorum, attemptCount)
		require.Zero(t, time.Since(startTime))
	})
}

func TestReadTimeoutFollowsTheFastestRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{chain: staleChain{}, Context: t.Context(), AnswerTimeout: time.Second, entries: ring{endpoints: []*Endpoint{new(Endpoint)}}}
		countAttempts := func(delay time.Duration) (attemptCount int) {
			require.NoError(t, p.RunRead(t.Context(), p.NewEntryRead(func(ctx context.Context, _ *Endpoint) error {
				attemptCount++
				select {
				case <-time.After(delay):
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})))
			return attemptCount
		}
		const slow, fast = 3 * time.Second, time.Millisecond
		require.Equal(t, []int{3, 1, 1, 3, 3}, []int{countAttempts(slow), countAttempts(slow), countAttempts(fast), countAttempts(slow), countAttempts(slow)})
	})
}
