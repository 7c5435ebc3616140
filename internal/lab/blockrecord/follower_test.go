package blockrecord

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

func TestLongDownloadSucceedsAfterSilentValidators(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentCount = attemptIntervals + 1
		var attemptCount atomic.Int32
		start := time.Now()
		blocks, err := fetchWithHedging(t.Context(), func(ctx context.Context) ([]*protocol.ShardBlock, error) {
			duration := hedgeInterval * 5 / 2
			if attemptCount.Add(1) <= silentCount {
				duration = time.Hour
			}
			realtime.Sleep(ctx, duration)
			return []*protocol.ShardBlock{{}}, ctx.Err()
		})
		require.NoError(t, err)
		require.Len(t, blocks, 1)
		require.Equal(t, silentCount*hedgeInterval+hedgeInterval*5/2, time.Since(start))
	})
}
