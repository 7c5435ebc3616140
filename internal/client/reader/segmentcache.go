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

	mutex    sync.RWMutex
	segments []*receipt.IndexedSegment // Oldest download first.
}

func newSegmentCache(r *Reader) *segmentCache {
	return &segmentCache{fetchSegment: r.fetchSegment, slots: make(chan struct{}, maxSegmentDownloads)}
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

func (c *segmentCache) getSegment(ctx context.Context, request segmentRequest) (*receipt.IndexedSegment, error) {
	for {
		if segment := c.findSegment(request); segment != nil {
			return segment, nil
		}
		select {
		case result := <-c.downloads.DoChan(request.String(), func() (any, error) { return nil, c.addSegment(ctx, request) }):
			if result.Err != nil && !errors.Is(result.Err, context.DeadlineExceeded) {
				return nil, result.Err
			}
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
	if c.findSegment(request) != nil {
		return nil
	}
	request.endsIfUnavailable = true // A wait would hold the slot, and keep the search from other blocks.
	segment, err := c.fetchSegment(ctx, request)
	if err != nil {
		return err
	}
	indexed := receipt.NewIndexedSegment(segment)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments = bounded.Append(c.segments, indexed, maxCachedSegments)
	return nil
}
