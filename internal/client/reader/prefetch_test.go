package reader

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	archivedSegmentCount = 100
	segmentBlockCount    = 6
	downloadDuration     = time.Second
)

// slowArchive serves one shard in simulated time. It must be used in a synctest bubble.
type slowArchive struct {
	blocks          []*protocol.ShardBlock
	beforePrefetch  func(context.Context) error // May be nil.
	entryDelay      time.Duration               // Is added to each download that is no prefetch.
	requestCount    atomic.Int64
	activeDownloads atomic.Int64
}

func (a *slowArchive) fetchSegment(ctx context.Context, request segmentRequest) (*protocol.Segment, error) {
	a.requestCount.Add(1)
	a.activeDownloads.Add(1)
	defer a.activeDownloads.Add(-1)
	if request.isPrefetch && a.beforePrefetch != nil {
		if err := a.beforePrefetch(ctx); err != nil {
			return nil, err
		}
	}
	duration := downloadDuration
	if !request.isPrefetch {
		duration += a.entryDelay
	}
	select {
	case <-time.After(duration):
		start := (request.Height - 1) / segmentBlockCount * segmentBlockCount
		return &protocol.Segment{Blocks: a.blocks[start : start+segmentBlockCount]}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runScan reads the newest segmentCount segments backwards, and returns the duration.
func (a *slowArchive) runScan(t *testing.T, segmentCount int) time.Duration {
	child := &protocol.ShardHeader{Height: 1}
	for range archivedSegmentCount * segmentBlockCount {
		a.blocks = append(a.blocks, &protocol.ShardBlock{Header: *child})
		child = receipt.NewChildHeader(child)
	}
	r := new(Reader)
	r.segments = newSegmentCache(r)
	r.segments.fetchSegment = a.fetchSegment
	prefetching, startTime := NewPrefetchingReader(r.NewSegmentReader(t.Context())), time.Now()
	for range segmentCount {
		segment, err := prefetching.ReadParent(child)
		require.NoError(t, err)
		require.Equal(t, child.Parent, segment.Blocks[segmentBlockCount-1].Header.Hash())
		child = &segment.Blocks[0].Header
	}
	prefetching.Close()
	duration := time.Since(startTime)
	time.Sleep(sharedDownloadTimeout) // Downloads from the entry node outlast their callers.
	require.Zero(t, a.activeDownloads.Load())
	return duration
}

func TestLongScanDownloadsSegmentsConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := new(slowArchive)
		require.Less(t, archive.runScan(t, archivedSegmentCount), archivedSegmentCount*downloadDuration/3)
		require.Less(t, archive.requestCount.Load(), int64(archivedSegmentCount*3/2))
	})
}

func TestLongScanDoesNotWaitForASlowEntryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := &slowArchive{entryDelay: 5 * downloadDuration}
		require.Less(t, archive.runScan(t, archivedSegmentCount), archivedSegmentCount*downloadDuration/2)
	})
}

func TestScanOfOneParentPrefetchesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := new(slowArchive)
		archive.runScan(t, 1)
		require.EqualValues(t, 1, archive.requestCount.Load())
	})
}

func TestFaultyPrefetchSourceNeitherDelaysNorFailsAScan(t *testing.T) {
	for name, beforePrefetch := range map[string]func(context.Context) error{
		"silent":   func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"refusing": func(context.Context) error { return errors.New("pruned") },
	} {
		synctest.Test(t, func(t *testing.T) {
			archive := &slowArchive{beforePrefetch: beforePrefetch}
			require.Equal(t, archivedSegmentCount*downloadDuration, archive.runScan(t, archivedSegmentCount), name)
		})
	}
}
