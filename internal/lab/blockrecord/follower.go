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
)

// Follower downloads one shard's final blocks before validators prune them.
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
		lastErr = f.fetchToHead(ctx)
	}
	return nil
}

func (f *Follower) fetchToHead(ctx context.Context) error {
	from := f.Height + 1
	blocks, err := fetchWithHedging(ctx, func(ctx context.Context) ([]*protocol.ShardBlock, error) {
		return f.Client.GetFinalBlocks(ctx, f.Shard, from)
	})
	for _, block := range blocks {
		f.Blocks, f.Height = append(f.Blocks, ConvertBlock(block)), block.Header.Height
	}
	return err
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
