package client

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
