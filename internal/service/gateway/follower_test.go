package gateway

import (
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestFeedGapDownloadsContinueWhileTheStoreIsBlocked(t *testing.T) {
	t.Parallel()
	genesis := apitest.NewNetwork(t, apitest.Options{}).Genesis
	ledger := apitest.NewReader(t, reader.Options{Genesis: genesis})
	config := &Config{Genesis: genesis, Logger: slog.New(slog.DiscardHandler)}
	f := &follower{config: config, ledger: ledger, queuedBytes: semaphore.NewWeighted(maxQueuedBytes), nextHeight: 1}

	errDiskFull, expectedHeight, writeCount := errors.New("the disk is full"), protocol.Height(1), 0
	err := f.followBlocks(t.Context(), func(current download) error {
		assert.Equal(t, expectedHeight, current.blocks[0].Header.Height)
		expectedHeight = current.head.Header.Height + 1
		assert.Eventually(t, func() bool {
			remainingBytes := maxQueuedBytes - current.computeWeight()
			isQueueEmpty := f.queuedBytes.TryAcquire(remainingBytes)
			if isQueueEmpty {
				f.queuedBytes.Release(remainingBytes)
			}
			return !isQueueEmpty
		}, time.Minute, time.Millisecond)
		writeCount++
		if writeCount == 3 {
			return errDiskFull
		}
		return nil
	})
	require.ErrorIs(t, err, errDiskFull)
}

func TestDownloadThatAnOutageHasDelayedLeavesOldBlocksToTheBackfiller(t *testing.T) {
	t.Parallel()
	var network *apitest.Network
	runOutage := sync.OnceFunc(func() { network.Do(func(simulation *querytest.Network) { simulation.RunRounds(2 * maxBacklogBlocks) }) })
	network = apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceGetFinalBlocksProcedure {
				runOutage()
			}
			next.ServeHTTP(writer, request)
		})
	}})
	ledger := apitest.NewReader(t, reader.Options{Genesis: network.Genesis, AcceptFrozen: true})
	f := &follower{config: &Config{Genesis: network.Genesis, Logger: slog.New(slog.DiscardHandler)}, ledger: ledger, nextHeight: 1}
	next := f.downloadBlocks(t.Context())
	require.Equal(t, next.head.Header.Height-maxBacklogBlocks, next.blocks[0].Header.Height)
}
