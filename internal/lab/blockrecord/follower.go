package blockrecord

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	fetchInterval = 500 * time.Millisecond
	// hedgeInterval is short, so that a paused or slow validator cannot delay a download until its blocks are pruned.
	hedgeInterval = 4 * time.Second
	// attemptIntervals is the timeout of one download, in hedgeIntervals. It exceeds the time after which the
	// client avoids a slow validator.
	attemptIntervals = 5
	// headTimeout bounds all attempts to reach the head. Each downloads every block from the follower's height, so they
	// would grow without end, and load the validators, once one is too slow.
	headTimeout = attemptIntervals * hedgeInterval
	// segmentTimeout also ends the wait for a segment that is not in the archive yet.
	segmentTimeout = 2 * hedgeInterval
)

// Follower downloads one shard's final blocks from its members, and from the archive when it has fallen behind.
type Follower struct {
	Client *client.Client
	Shard  protocol.ShardID
	Height protocol.Height // The next download starts above it.
	Blocks []checker.Block
}

// FetchBlocks downloads blocks until it has the one at lastHeight, or ctx ends.
func (f *Follower) FetchBlocks(ctx context.Context, lastHeight protocol.Height) error {
	var lastErr error
	for delay := time.Duration(0); f.Height < lastHeight; delay = fetchInterval {
		if !realtime.Sleep(ctx, delay) {
			return fmt.Errorf("shard %d: downloaded final blocks up to height %d, expected %d: %w", f.Shard, f.Height, lastHeight, cmp.Or(lastErr, ctx.Err()))
		}
		if lastErr = f.fetchToHead(ctx); lastErr != nil {
			f.fetchArchived(ctx, lastHeight)
		}
	}
	return nil
}

func (f *Follower) fetchToHead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	from := f.Height + 1
	blocks, err := fetchWithHedging(ctx, func(ctx context.Context) ([]*protocol.ShardBlock, error) {
		return f.Client.GetFinalBlocks(ctx, f.Shard, from)
	})
	f.appendBlocks(blocks)
	return err
}

// fetchArchived downloads one segment after the other, until one is unavailable or has lastHeight.
func (f *Follower) fetchArchived(ctx context.Context, lastHeight protocol.Height) {
	for f.Height < lastHeight {
		segmentContext, cancel := context.WithTimeout(ctx, segmentTimeout)
		segment, err := f.Client.GetSegment(segmentContext, protocol.SegmentQuery{Shard: f.Shard, Height: f.Height + 1})
		if cancel(); err != nil {
			return
		}
		f.appendBlocks(segment.Blocks)
	}
}

func (f *Follower) appendBlocks(blocks []*protocol.ShardBlock) {
	for _, block := range blocks {
		if block.Header.Height > f.Height {
			f.Blocks, f.Height = append(f.Blocks, ConvertBlock(block)), block.Header.Height
		}
	}
}

// fetchWithHedging starts fetch once in each hedgeInterval, and returns the first result that is no timeout.
func fetchWithHedging(ctx context.Context, fetch func(context.Context) ([]*protocol.ShardBlock, error)) ([]*protocol.ShardBlock, error) {
	type result struct {
		blocks []*protocol.ShardBlock
		err    error
	}
	results := make(chan result)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		go func() {
			attemptContext, cancelAttempt := context.WithTimeout(ctx, attemptIntervals*hedgeInterval)
			defer cancelAttempt()
			blocks, err := fetch(attemptContext)
			if attemptContext.Err() == nil {
				select {
				case results <- result{blocks, err}:
				case <-ctx.Done():
				}
			}
		}()
		select {
		case first := <-results:
			return first.blocks, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(hedgeInterval):
		}
	}
}
