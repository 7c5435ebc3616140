package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/paymentstore"
	"github.com/salvora/salvora/protocol"
)

const (
	// downloadTimeout bounds the download of a shard's backlog, after which the failure is logged.
	downloadTimeout = 2 * time.Minute
	// prunedConfirmations is the number of consecutive downloads, each from several nodes, that must find
	// a block pruned before it becomes a permanent gap.
	prunedConfirmations = 3
	// pruneStepCount is the number of deletions in one retention period.
	pruneStepCount = 32
)

// follower copies one shard's final blocks to the store. Each shard has its own, so an unreachable
// committee cannot delay the others until their blocks are pruned.
type follower struct {
	config   *Config
	ledger   *client.Client
	store    *paymentstore.Store
	timeline *timeline
	shard    protocol.ShardID

	nextHeight  protocol.Height
	prunedCount int                // Of the downloads since the last successful one.
	pruneTime   protocol.Timestamp // The block time of the next deletion.
}

// followBlocks returns nil when ctx ends, or the error of the store. It retries every failed download.
func (f *follower) followBlocks(ctx context.Context) error {
	for {
		blocks, head := f.downloadBlocks(ctx)
		if len(blocks) > 0 {
			if err := f.storeBlocks(blocks, head); err != nil {
				return err
			}
		} else if waitForDelay(ctx, f.config.Genesis.Parameters.RootInterval/2) != nil {
			return nil
		}
	}
}

func (f *follower) downloadBlocks(ctx context.Context) ([]*protocol.ShardBlock, *protocol.HeaderProof) {
	downloadCtx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	blocks, head, err := f.ledger.GetProvenBlocks(downloadCtx, f.shard, f.nextHeight)
	switch {
	case err == nil:
		f.prunedCount = 0
	case errors.Is(err, client.ErrPruned):
		err = f.skipPrunedBlocks(downloadCtx)
	}
	if err != nil && ctx.Err() == nil {
		f.config.Logger.Warn("download failed", "shard", f.shard, "error", err)
	}
	return blocks, head
}

// skipPrunedBlocks moves a quarter of the way to the head, because no node reports its oldest block.
func (f *follower) skipPrunedBlocks(ctx context.Context) error {
	if f.prunedCount++; f.prunedCount < prunedConfirmations {
		return nil
	}
	if f.prunedCount == prunedConfirmations {
		f.config.Logger.Warn("validators have pruned the next block; history will have a gap", "shard", f.shard, "height", f.nextHeight)
	}
	heads, err := f.ledger.GetHeads(ctx)
	if err != nil {
		return err
	}
	if head := heads.Headers[f.shard].Height; head > f.nextHeight {
		f.nextHeight += (head - f.nextHeight + 3) / 4
	}
	return nil
}

func (f *follower) storeBlocks(blocks []*protocol.ShardBlock, head *protocol.HeaderProof) error {
	if err := f.store.AppendBlocks(blocks, head); err != nil {
		return err
	}
	f.nextHeight = head.Header.Height + 1
	for _, block := range blocks {
		f.timeline.addHeader(&block.Header)
	}
	// Block time, because a wrong local clock must not delete history.
	now := head.Header.Timestamp
	if now < f.pruneTime {
		return nil
	}
	f.pruneTime = now.Add(f.config.Retention / pruneStepCount)
	return f.store.PruneBlocks(f.shard, now.Add(-f.config.Retention))
}

// waitForDelay returns the error of ctx if it ends first.
func waitForDelay(ctx context.Context, delay time.Duration) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err()
}
