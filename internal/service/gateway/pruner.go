package gateway

import (
	"sync"
	"time"

	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

const (
	// pruneStepCount is the number of deletions in one retention period.
	pruneStepCount = 32
	// maxClockRate bounds the speed of a retentionClock. It exceeds 1, so that the clock catches up after a stall.
	maxClockRate = 2
)

// retentionClock is the time from which retention counts. It follows block time, but not beyond the wall
// clock, so a step of either deletes nothing. Both may have one source, so the monotonic clock limits its speed.
type retentionClock struct {
	time    protocol.Timestamp // 0 before the first block.
	elapsed time.Duration      // The monotonic clock at the latest block.
}

func (c *retentionClock) advanceTime(blockTime, wallTime protocol.Timestamp, elapsed time.Duration) protocol.Timestamp {
	if c.time > 0 {
		blockTime = min(blockTime, c.time.Add(maxClockRate*(elapsed-c.elapsed)))
	}
	c.time, c.elapsed = blockTime, elapsed
	return min(blockTime, wallTime)
}

// pruner deletes the blocks of one shard that are older than retention, not counting long halts. It is safe for concurrent use.
type pruner struct {
	store     *paymentstore.Store
	shard     protocol.ShardID
	retention time.Duration
	startTime time.Time

	mutex  sync.Mutex
	clock  retentionClock
	cutoff protocol.Timestamp // Of the latest deletion, before the exclusion of halts.
}

// observeHead takes the block time of the shard's newest stored block.
func (p *pruner) observeHead(blockTime protocol.Timestamp) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cutoff := p.clock.advanceTime(blockTime, protocol.NewTimestamp(time.Now()), time.Since(p.startTime)).Add(-p.retention)
	if cutoff.Sub(p.cutoff).Abs() < p.retention/pruneStepCount {
		return nil
	}
	p.cutoff = cutoff
	return p.deleteBlocks()
}

func (p *pruner) deleteBlocks() error {
	cutoff, err := p.store.ExcludeHalts(p.shard, p.cutoff)
	if err != nil {
		return err
	}
	return p.store.PruneBlocks(p.shard, cutoff)
}

// repeatDeletion applies the latest cutoff to old blocks that were added since.
func (p *pruner) repeatDeletion() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.deleteBlocks()
}
