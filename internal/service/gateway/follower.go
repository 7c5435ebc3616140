package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// downloadTimeout bounds the download of a shard's backlog, after which the failure is logged.
	downloadTimeout = 2 * time.Minute
	// maxBacklogBlocks bounds a download, and so the headers in the proof of its first block. The archive has
	// all older blocks.
	maxBacklogBlocks = protocol.MaxSegmentBlocks
	// maxQueuedBytes bounds the payloads of all shards that wait for the store, and maxQueuedDownloads the
	// downloads of one shard.
	maxQueuedBytes     = 1 << 30
	maxQueuedDownloads = 1024
)

// download is a run of verified blocks that ends at head.
type download struct {
	blocks []*protocol.ShardBlock
	head   *protocol.HeaderProof
}

// computeWeight returns the download's share of maxQueuedBytes.
func (d download) computeWeight() (byteCount int64) {
	for _, block := range d.blocks {
		byteCount += int64(block.Header.PayloadSize)
	}
	return min(byteCount, maxQueuedBytes)
}

// follower downloads one shard's final blocks. Validators soon prune them, so it waits neither for another
// shard nor, within the bounds of its queue, for the store.
type follower struct {
	config      *Config
	ledger      *reader.Reader
	queuedBytes *semaphore.Weighted // Of maxQueuedBytes, shared by all followers.
	shard       protocol.ShardID
	// onRetired gets the head of an inactive shard, once its holders have had time to archive it.
	onRetired func(*protocol.ShardHeader) error

	nextHeight  protocol.Height
	successTime time.Time             // When the latest successful download began.
	isPruned    bool                  // The committee lacks the block at nextHeight.
	isInactive  bool                  // The shard was inactive at its latest known head.
	retiredHead *protocol.ShardHeader // The next argument of onRetired, or nil.
}

// followBlocks passes each download to write, in order. It returns the error of write or of ctx.
func (f *follower) followBlocks(ctx context.Context, write func(download) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan download, maxQueuedDownloads)
	group.Go(func() error { return f.fillQueue(ctx, queue) })
	group.Go(func() error {
		for {
			select {
			case next := <-queue:
				if err := write(next); err != nil {
					return err
				}
				f.queuedBytes.Release(next.computeWeight())
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// fillQueue retries every failed download until ctx ends.
func (f *follower) fillQueue(ctx context.Context, queue chan<- download) error {
	for ctx.Err() == nil {
		if next := f.downloadBlocks(ctx); len(next.blocks) > 0 && f.queuedBytes.Acquire(ctx, next.computeWeight()) == nil {
			select {
			case queue <- next:
				f.nextHeight = next.head.Header.Height + 1
			case <-ctx.Done():
			}
		}
		if head := f.retiredHead; head != nil {
			if err := f.onRetired(head); err != nil {
				return err
			}
			f.retiredHead = nil
		}
		interval := f.config.Genesis.Parameters.RootInterval / 2
		if f.isInactive { // Its first slots arrive over a LoadWindow after its first block.
			interval = f.config.Genesis.Parameters.LoadWindow / 2
		}
		realtime.Sleep(ctx, interval)
	}
	return ctx.Err()
}

func (f *follower) downloadBlocks(ctx context.Context) download {
	downloadCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	var next download
	startTime := time.Now()
	err := f.skipBacklog(downloadCtx)
	if err == nil {
		next.blocks, next.head, err = f.ledger.GetProvenBlocks(downloadCtx, f.shard, f.nextHeight)
	}
	if f.isPruned = errors.Is(err, nodepool.ErrPruned); err == nil {
		if time.Since(f.successTime) >= maxReadyLag { // A pause or an outage can also begin after skipBacklog.
			next.blocks = slices.Clone(next.blocks[max(len(next.blocks)-maxBacklogBlocks-1, 0):])
		}
		if f.successTime = startTime; next.head != nil {
			f.isInactive = next.head.Header.IsInactive()
		}
	} else if !f.isPruned && ctx.Err() == nil {
		f.config.Logger.Warn("download failed", "shard", f.shard, "error", err)
	}
	return next
}

// skipBacklog leaves old blocks to the backfiller. No committee keeps the last ones of a retired shard, so those are among them.
func (f *follower) skipBacklog(ctx context.Context) error {
	if !f.isPruned && !f.isInactive && time.Since(f.successTime) < maxReadyLag {
		return nil
	}
	heads, err := f.ledger.GetHeads(ctx)
	if err != nil {
		return err
	}
	head := heads.Headers[f.shard].Height
	f.isInactive = heads.Headers[f.shard].IsInactive()
	archiveDelay := maxBacklogBlocks * f.config.Genesis.Parameters.IdleBlockInterval
	if header := heads.Headers[f.shard]; f.isInactive && head > 0 && heads.Timestamp.Sub(header.Timestamp) >= archiveDelay {
		f.retiredHead, f.nextHeight = header, max(f.nextHeight, head+1)
		return nil
	}
	backlog := min(head-min(head, f.nextHeight), maxBacklogBlocks)
	if f.isPruned {
		backlog /= 2
	}
	f.nextHeight = max(f.nextHeight, head-backlog)
	return nil
}
