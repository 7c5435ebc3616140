package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// maxRetryDoublings bounds the delay, which starts at a root interval, before a failed download is repeated.
const maxRetryDoublings = 8

// backfiller downloads the blocks that one shard's history lacks. It never gives up on a gap.
type backfiller struct {
	config  *Config
	sources []*client.Client
	store   *paymentstore.Store
	pruner  *pruner
	shard   protocol.ShardID

	sourceIndex int // Of the latest source that answered.
	// failures holds the gaps whose latest download failed at every source, by their last height.
	failures atomic.Pointer[map[protocol.Height]gapFailure]
}

type gapFailure struct {
	count     int
	retryTime time.Time
	isRecent  bool // The holders may not have written the block yet.
}

func (b *backfiller) getFailure(lastHeight protocol.Height) gapFailure {
	if failures := b.failures.Load(); failures != nil {
		return (*failures)[lastHeight]
	}
	return gapFailure{}
}

// isUnavailable reports whether repeated downloads of a gap have failed. It is safe for concurrent use.
func (b *backfiller) isUnavailable(lastHeight protocol.Height) bool {
	failure := b.getFailure(lastHeight)
	return failure.count > 1 && !failure.isRecent
}

// fillGaps runs until ctx ends or the store fails. The gaps take turns.
func (b *backfiller) fillGaps(ctx context.Context) error {
	for interval := b.config.Genesis.Parameters.RootInterval; ctx.Err() == nil; {
		children, _, err := b.store.ListGapEnds(b.shard)
		if err != nil {
			return err
		}
		failures := make(map[protocol.Height]gapFailure)
		for _, child := range children {
			failure := b.getFailure(child.Height - 1)
			if time.Now().After(failure.retryTime) {
				progress, err := b.store.GetProgress()
				if err != nil {
					return err
				}
				if segment := b.downloadSegment(ctx, child); segment != nil {
					// Pruning ends the gap once the download has passed the retention time.
					if err := cmp.Or(b.store.AddSegment(segment), b.pruner.repeatDeletion()); err != nil {
						return err
					}
					continue
				}
				failure = gapFailure{
					count: failure.count + 1, retryTime: time.Now().Add(interval << min(failure.count, maxRetryDoublings)),
					isRecent: child.Height+maxBacklogBlocks > progress.Cursor[b.shard].GetHeight(),
				}
			}
			failures[child.Height-1] = failure
		}
		if b.failures.Store(&failures); len(failures) == len(children) {
			realtime.Sleep(ctx, interval)
		}
	}
	return ctx.Err()
}

// downloadSegment returns nil if no source supplies the parent of child.
func (b *backfiller) downloadSegment(ctx context.Context, child *protocol.ShardHeader) *protocol.Segment {
	var failure error
	for range b.sources {
		sourceCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
		segment, err := b.sources[b.sourceIndex].GetSegmentBefore(sourceCtx, child)
		cancel()
		if err == nil || ctx.Err() != nil {
			return segment
		}
		failure, b.sourceIndex = errors.Join(failure, err), (b.sourceIndex+1)%len(b.sources)
	}
	b.config.Logger.Warn("the history has a gap", "shard", b.shard, "last_height", child.Height-1, "error", failure)
	return nil
}

// checkComplete returns an error for a gap. The time before the oldest stored block counts as one only as far as
// the validators' archive reaches, so that a new gateway of an old network can become ready.
func (b *backfiller) checkComplete(headTime protocol.Timestamp) error {
	children, isFirstOpen, err := b.store.ListGapEnds(b.shard)
	if isFirstOpen && headTime.Sub(children[0].Timestamp) >= protocol.HistoryDuration {
		children = children[1:]
	}
	if len(children) > 0 {
		return fmt.Errorf("the history of shard %d has a gap before height %d", b.shard, children[0].Height)
	}
	return err
}
