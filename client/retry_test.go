package client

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

func TestReadTimeoutGrowsBeyondItsLimitOnlyWhileBytesArrive(t *testing.T) {
	const timeout = time.Hour
	for _, body := range []string{"", "part of a response"} {
		node := new(endpoint)
		d := &directory{ctx: t.Context(), answerTimeout: timeout, entries: pool{endpoints: []*endpoint{node}}}
		var deadlines []time.Time
		require.NoError(t, d.runRead(t.Context(), d.newEntryRead(func(ctx context.Context, _ *endpoint) error {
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
		d := &directory{ctx: t.Context(), answerTimeout: time.Second}
		for range 2 * maxPrunedQuorum {
			d.entries.endpoints = append(d.entries.endpoints, new(endpoint))
		}
		attemptCount, startTime := 0, time.Now()
		r := d.newEntryRead(func(context.Context, *endpoint) error {
			attemptCount++
			return connect.NewError(connect.CodeNotFound, errors.Join(errBeforeCheckpoint, receipt.ErrBehind))
		})
		r.prunedQuorum = d.getPrunedQuorum()
		require.ErrorIs(t, d.runRead(t.Context(), r), ErrPruned)
		require.Equal(t, maxPrunedQuorum, attemptCount)
		require.Zero(t, time.Since(startTime))
	})
}
