package scenario

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

const (
	fetchInterval = 500 * time.Millisecond
	// fetchTimeout is short, so that a paused validator cannot delay a request until its blocks are pruned.
	fetchTimeout = 4 * time.Second
)

// follower downloads one shard's final blocks before validators prune them.
type follower struct {
	observer *client.Client
	shard    protocol.ShardID
	blocks   []*protocol.ShardBlock // from height 1
}

// fetchBlocks downloads blocks until it has the one at lastHeight, or ctx ends.
func (f *follower) fetchBlocks(ctx context.Context, lastHeight protocol.Height) error {
	var lastErr error
	for delay := time.Duration(0); protocol.Height(len(f.blocks)) < lastHeight; delay = fetchInterval {
		if !waitFor(ctx, delay) {
			return fmt.Errorf("shard %d: downloaded %d of %d final blocks: %w", f.shard, len(f.blocks), lastHeight, cmp.Or(lastErr, ctx.Err()))
		}
		fetchCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
		blocks, err := f.observer.GetFinalBlocks(fetchCtx, f.shard, protocol.Height(len(f.blocks)+1))
		cancel()
		f.blocks, lastErr = append(f.blocks, blocks...), err
	}
	return nil
}
