package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadsStarvePaymentsByAnyNumberOfConcurrentStatusReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newStatusLimiter()
		ctx, cancel := context.WithCancel(t.Context())
		var pollers sync.WaitGroup
		var readCount atomic.Int64
		for range 1000 {
			pollers.Go(func() {
				for limiter.awaitTurn(ctx, "poller", 1) == nil {
					readCount.Add(1)
				}
			})
		}
		time.Sleep(10 * time.Second)
		require.InDelta(t, 11*maxStatusRate, readCount.Load(), 1)

		startTime := time.Now()
		require.NoError(t, limiter.awaitTurn(ctx, "other", 1))
		require.LessOrEqual(t, time.Since(startTime), 2*time.Second/maxStatusRate)
		cancel()
		pollers.Wait()
		require.Empty(t, limiter.clients)
	})
}
