package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// maxRetryDoublings bounds the delay, which starts at a root interval, before a failed download is repeated.
const maxRetryDoublings = 8

// backfiller downloads the blocks that one shard's history lacks. It never gives up on a gap.
type backfiller struct {
	config  *Config
	sources []blockSource
	store   *paymentstore.Store
	pruner  *pruner
	shard   protocol.ShardID

	sourceIndex atomic.Int64 // Of the latest source that answered.
	// failures holds the gaps whose latest download failed at every source, by their last height.
	failures atomic.Pointer[map[protocol.Height]gapFailure]
	// retiredHead is the last header before the shard's latest retirement, or nil. No later block may ever end a gap below it.
	retiredHead atomic.Pointer[protocol.ShardHeader]
}

type gapFailure struct {
	count        int
	retryTime    time.Time
	cause        error
	firstHeight  protocol.Height
	refusalCount int  // Of the latest consecutive downloads at which every source said that it lacks the blocks.
	isRecent     bool // The holders may not have written the block yet.
}

// setRetiredHead takes a verified header. It is safe for concurrent use.
func (b *backfiller) setRetiredHead(head *protocol.ShardHeader) error {
	b.retiredHead.Store(head)
	return b.pruner.observeHead(head.Timestamp)
}

// isRetired reports whether the gap before child precedes a retirement.
func (b *backfiller) isRetired(child *protocol.ShardHeader) bool {
	head := b.retiredHead.Load()
	return head != nil && child.Height <= head.Height+1
}

// listGapEnds is paymentstore.Store.ListGapEnds. If the store lacks retiredHead and all later blocks, the last header stands
// for the child of that head.
func (b *backfiller) listGapEnds() (children []*protocol.ShardHeader, isFirstOpen bool, _ error) {
	children, isFirstOpen, err := b.store.ListGapEnds(b.shard)
	height, heightErr := b.store.FindStoredHeight(b.shard, math.MaxUint64)
	if head := b.retiredHead.Load(); head != nil && height < head.Height {
		children = append(children, &protocol.ShardHeader{Shard: b.shard, Height: head.Height + 1, Parent: head.Hash(), Timestamp: head.Timestamp})
		isFirstOpen = isFirstOpen || height == 0
	}
	return children, isFirstOpen, cmp.Or(err, heightErr)
}

func (b *backfiller) getFailure(lastHeight protocol.Height) gapFailure {
	if failures := b.failures.Load(); failures != nil {
		return (*failures)[lastHeight]
	}
	return gapFailure{}
}

// isUnavailable reports whether every source has repeatedly denied having the gap at height. A source that does
// not answer may have it. It is safe for concurrent use.
func (b *backfiller) isUnavailable(height protocol.Height) bool {
	if failures := b.failures.Load(); failures != nil {
		for lastHeight, failure := range *failures {
			if failure.firstHeight <= height && height <= lastHeight {
				return failure.refusalCount > 1 && !failure.isRecent
			}
		}
	}
	return false
}

// gapDownload is one call of downloadSegment. Its segment and cause are set once done is closed.
type gapDownload struct {
	done    chan struct{}
	segment *protocol.Segment
	cause   error
	// firstHeight and isRecent are those of a gapFailure, as of the start of the call.
	firstHeight protocol.Height
	isRecent    bool
}

func (d *gapDownload) isDone() bool {
	select {
	case <-d.done:
		return true
	default:
		return false
	}
}

// fillGaps runs until ctx ends or the store fails. The gaps take turns. A download that outlasts its turn of catchUpTimeout
// continues beside those of the other gaps.
func (b *backfiller) fillGaps(ctx context.Context) error {
	var routines sync.WaitGroup
	defer routines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var downloads map[protocol.Height]*gapDownload // By the last height of the gap.
	for interval := b.config.Genesis.Parameters.RootInterval; ctx.Err() == nil; {
		children, _, err := b.listGapEnds()
		if err != nil {
			return err
		}
		failures, running, hasAdded := make(map[protocol.Height]gapFailure), make(map[protocol.Height]*gapDownload), false
		for _, child := range children {
			failure, download := b.getFailure(child.Height-1), downloads[child.Height-1]
			if download == nil && time.Now().After(failure.retryTime) {
				if download, err = b.startDownload(ctx, &routines, child); err != nil {
					return err
				}
			}
			switch {
			case download == nil:
			case !download.isDone():
				running[child.Height-1] = download
			case download.cause == nil:
				// Pruning ends the gap once the download has passed the retention time.
				if err := cmp.Or(b.store.AddSegment(download.segment), b.pruner.repeatDeletion()); err != nil {
					return err
				}
				failure, hasAdded = gapFailure{}, true
			default:
				if failure.refusalCount++; !errors.Is(download.cause, nodepool.ErrPruned) {
					failure.refusalCount = 0
				}
				failure = gapFailure{
					cause: download.cause, firstHeight: download.firstHeight, refusalCount: failure.refusalCount, isRecent: download.isRecent,
					count: failure.count + 1, retryTime: time.Now().Add(interval << min(failure.count, maxRetryDoublings)),
				}
			}
			if failure.count > 0 {
				failures[child.Height-1] = failure
			}
		}
		b.failures.Store(&failures)
		if downloads = running; !hasAdded {
			realtime.Sleep(ctx, interval)
		}
	}
	return ctx.Err()
}

// startDownload downloads a segment of the gap before child in routines, and waits for it for at most catchUpTimeout.
func (b *backfiller) startDownload(ctx context.Context, routines *sync.WaitGroup, child *protocol.ShardHeader) (*gapDownload, error) {
	progress, progressErr := b.store.GetProgress()
	firstHeight, heightErr := b.store.FindGapStart(b.shard, child.Height-1)
	if err := cmp.Or(progressErr, heightErr); err != nil {
		return nil, err
	}
	download := &gapDownload{
		done: make(chan struct{}), firstHeight: firstHeight,
		isRecent: !b.isRetired(child) && child.Height+maxBacklogBlocks > progress.Cursor[b.shard].GetHeight(),
	}
	routines.Go(func() {
		defer close(download.done)
		download.segment, download.cause = b.downloadSegment(ctx, firstHeight, child)
	})
	select {
	case <-download.done:
	case <-time.After(catchUpTimeout):
	}
	return download, nil
}

// downloadSegment implements blockSource for all sources together. It asks the next source when one fails, or in addition
// to one that has not answered within catchUpTimeout (L7): a single faulty holder can keep the archive from doing either.
func (b *backfiller) downloadSegment(ctx context.Context, firstHeight protocol.Height, child *protocol.ShardHeader) (*protocol.Segment, error) {
	type answer struct {
		sourceIndex int
		segment     *protocol.Segment
		err         error
	}
	var downloads sync.WaitGroup
	defer downloads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cause, answers, firstIndex := nodepool.ErrPruned, make(chan answer, len(b.sources)), int(b.sourceIndex.Load())
	for startedCount, failedCount := 0, 0; failedCount < len(b.sources); {
		if index := (firstIndex + startedCount) % len(b.sources); startedCount < len(b.sources) {
			startedCount++
			downloads.Go(func() {
				sourceCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
				defer cancel()
				segment, err := b.sources[index].downloadSegment(sourceCtx, firstHeight, child)
				answers <- answer{index, segment, err}
			})
		}
		select {
		case <-time.After(catchUpTimeout):
		case received := <-answers:
			if received.err == nil || ctx.Err() != nil {
				b.sourceIndex.Store(int64(received.sourceIndex))
				return received.segment, ctx.Err()
			}
			if failedCount++; !errors.Is(received.err, nodepool.ErrPruned) {
				cause = received.err
			}
		}
	}
	b.config.Logger.Warn("the history has a gap", "shard", b.shard, "last_height", child.Height-1, "error", cause)
	return nil, cause
}

// checkComplete returns an error for a gap. The time before the oldest stored block counts as one only as far as
// the validators' archive reaches, so that a new gateway of an old network can become ready.
func (b *backfiller) checkComplete(headTime protocol.Timestamp) error {
	children, isFirstOpen, err := b.listGapEnds()
	if isFirstOpen && headTime.Sub(children[0].Timestamp) >= protocol.HistoryDuration {
		children = children[1:]
	}
	// The pruner ends only the gaps before a stored block, and those of a retired shard only once shard 0 has blocks to delete.
	children = slices.DeleteFunc(children, func(child *protocol.ShardHeader) bool {
		return b.isRetired(child) && headTime.Sub(child.Timestamp) >= b.config.Retention
	})
	if len(children) > 0 {
		cause := cmp.Or(b.getFailure(children[0].Height-1).cause, errors.New("its download is in progress"))
		return fmt.Errorf("the history of shard %d has a gap before height %d: %w", b.shard, children[0].Height, cause)
	}
	return err
}
