package blockrecord

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	fetchInterval = 500 * time.Millisecond
	// fetchTimeout is short, so that a paused validator cannot delay a request until its blocks are pruned.
	fetchTimeout = 4 * time.Second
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
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	blocks, err := f.Client.GetFinalBlocks(ctx, f.Shard, f.Height+1)
	for _, block := range blocks {
		f.Blocks, f.Height = append(f.Blocks, ConvertBlock(block)), block.Header.Height
	}
	return err
}
