package reader

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// An execution window has more segments than the cache.
	busyBlockMillis, busyBlockCount = 200, 600
	busyDownloadDuration            = 100 * time.Millisecond
)

// newBusyReader returns a Reader of a shard with one block in each segment. It must be used in a synctest bubble.
func newBusyReader(t *testing.T, beforeDownload func() error) *Reader {
	blocks := []*protocol.ShardBlock{{Header: protocol.ShardHeader{Height: 1}}}
	for index := range protocol.Timestamp(busyBlockCount) {
		header := receipt.NewChildHeader(&blocks[index].Header)
		header.Timestamp = (index + 1) * busyBlockMillis
		blocks = append(blocks, &protocol.ShardBlock{Header: *header})
	}
	r := &Reader{Genesis: new(protocol.Genesis), Nodes: &nodepool.Pool{Context: t.Context()}}
	r.segments = newSegmentCache(r)
	r.segments.fetchSegment = func(ctx context.Context, request segmentRequest) (*protocol.Segment, error) {
		if !realtime.Sleep(ctx, busyDownloadDuration) {
			return nil, ctx.Err()
		}
		if index := request.Timestamp / busyBlockMillis; request.Height == 0 {
			return &protocol.Segment{Blocks: blocks[index : index+2]}, beforeDownload()
		}
		return &protocol.Segment{Blocks: blocks[request.Height-1 : request.Height]}, beforeDownload()
	}
	return r
}

func newUnsentQuery(anchorTime protocol.Timestamp) receipt.ArchiveQuery {
	subject := receipt.NewSubject(&protocol.Transfer{AnchorTime: anchorTime, Payments: make([]protocol.Payment, 1)})
	pruned := &protocol.HeaderProof{Header: protocol.ShardHeader{Sent: make([]protocol.Position, 1)}}
	return receipt.ArchiveQuery{Subject: &subject, Pruned: pruned, Watermark: subject.ValidUntil}
}

func TestManyLookupsShareTheirGoroutinesAndDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupCount = 5000
		var downloadCount, expiredCount atomic.Int64
		r, goroutineCount := newBusyReader(t, func() error { downloadCount.Add(1); return nil }), runtime.NumGoroutine()
		for index := range protocol.Timestamp(lookupCount) {
			r.StartArchiveLookup(t.Context(), newUnsentQuery(5000+index*10), func(status receipt.ArchivedStatus) {
				if status.Status == receipt.StatusExpired {
					expiredCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		require.Less(t, runtime.NumGoroutine()-goroutineCount, lookupCount/50)
		time.Sleep(2 * busyBlockCount * busyDownloadDuration)
		require.EqualValues(t, lookupCount, expiredCount.Load())
		require.Less(t, downloadCount.Load(), int64(2*busyBlockCount))
	})
}

func TestLookupWaitsForAnUnavailableSegmentUntilItIsCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var downloadCount atomic.Int64
		recoveryTime := time.Now().Add(time.Minute)
		r := newBusyReader(t, func() error {
			if downloadCount.Add(1); time.Now().Before(recoveryTime) {
				return nodepool.ErrUnavailable
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.Equal(t, receipt.StatusPruned, r.searchArchive(ctx, newUnsentQuery(5000)).Status)
		time.Sleep(time.Second)
		canceledCount := downloadCount.Load()
		time.Sleep(10 * time.Second)
		require.Equal(t, canceledCount, downloadCount.Load())
		require.Equal(t, receipt.StatusExpired, r.searchArchive(t.Context(), newUnsentQuery(5000)).Status)
		time.Sleep(time.Second)
	})
}
