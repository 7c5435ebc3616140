package reader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxCachedSegments covers several validity periods at 1,500 transfers/s.
	maxCachedSegments = 256
	// maxSegmentDownloads bounds the concurrent downloads.
	maxSegmentDownloads = 4
	// sharedDownloadTimeout ends a download for which no caller may be waiting any longer.
	sharedDownloadTimeout = 2 * time.Minute
)

// segmentCache lets the look-ups of many transfers share their downloads. It is safe for concurrent use.
type segmentCache struct {
	fetchSegment func(context.Context, segmentRequest) (*protocol.Segment, error)
	downloads    singleflight.Group
	slots        chan struct{}
	// prefetchSlots is separate from slots, so that a prefetch from a slow node delays no other download.
	prefetchSlots chan struct{}

	mutex    sync.RWMutex
	segments []*receipt.IndexedSegment // Oldest download first.
	added    chan struct{}             // Is closed and replaced after each addition to segments.
}

func newSegmentCache(r *Reader) *segmentCache {
	return &segmentCache{
		fetchSegment: r.fetchSegment, added: make(chan struct{}),
		slots: make(chan struct{}, maxSegmentDownloads), prefetchSlots: make(chan struct{}, 2*maxPrefetchRanges),
	}
}

func (c *segmentCache) findSegment(request segmentRequest) *receipt.IndexedSegment {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, segment := range slices.Backward(c.segments) {
		if request.matchesSegment(segment.Segment) {
			return segment
		}
	}
	return nil
}

// getSegment returns as soon as any download, such as a prefetch from a faster node, has added the segment.
func (c *segmentCache) getSegment(ctx context.Context, request segmentRequest) (*receipt.IndexedSegment, error) {
	var results <-chan singleflight.Result
	for {
		c.mutex.RLock()
		added := c.added
		c.mutex.RUnlock()
		if segment := c.findSegment(request); segment != nil {
			return segment, nil
		}
		if results == nil {
			results = c.downloads.DoChan(request.String(), func() (any, error) { return nil, c.addSegment(ctx, request) })
		}
		select {
		case result := <-results:
			if results = nil; result.Err != nil && !errors.Is(result.Err, context.DeadlineExceeded) {
				return nil, result.Err
			}
		case <-added:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (c *segmentCache) addSegment(ctx context.Context, request segmentRequest) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sharedDownloadTimeout)
	defer cancel()
	c.slots <- struct{}{}
	defer func() { <-c.slots }()
	_, err := c.loadSegment(ctx, request)
	return err
}

// loadSegment downloads the segment unless it is cached.
func (c *segmentCache) loadSegment(ctx context.Context, request segmentRequest) (*receipt.IndexedSegment, error) {
	if segment := c.findSegment(request); segment != nil {
		return segment, nil
	}
	request.endsIfUnavailable = true // A wait would hold the slot, and keep the search from other blocks.
	segment, err := c.fetchSegment(ctx, request)
	if err != nil {
		return nil, err
	}
	indexed := receipt.NewIndexedSegment(segment)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments = bounded.Append(c.segments, indexed, maxCachedSegments)
	close(c.added)
	c.added = make(chan struct{})
	return indexed, nil
}
