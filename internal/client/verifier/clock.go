package verifier

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	// clockCheckInterval is the time for which the result of a failed check is reused.
	clockCheckInterval = 10 * time.Second
	// clockCheckTimeout bounds a check, in answer timeouts.
	clockCheckTimeout = 2
)

// networkClock estimates block time from verified root blocks. A node can withhold new blocks but cannot
// invent any, so the estimate is a lower bound. It is safe for concurrent use.
type networkClock struct {
	mutex       sync.Mutex
	blockTime   protocol.Timestamp
	receiveTime time.Time

	checkMutex sync.Mutex
	checkTime  time.Time
}

// observeBlock lets only a block within maxAge lower the estimate, which corrects its drift.
func (n *networkClock) observeBlock(blockTime protocol.Timestamp, maxAge time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isRecent := receipt.CheckAge(blockTime, protocol.NewTimestamp(time.Now()), maxAge) == nil
	if blockTime > n.blockTime && (isRecent || n.blockTime == 0 || blockTime.Sub(n.blockTime) > time.Since(n.receiveTime)) {
		n.blockTime, n.receiveTime = blockTime, time.Now()
	}
}

// computeLead returns how far the local clock is ahead of the estimate, or false before the first block.
func (n *networkClock) computeLead() (time.Duration, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.blockTime == 0 {
		return 0, false
	}
	return protocol.NewTimestamp(time.Now()).Sub(n.blockTime) - time.Since(n.receiveTime), true
}

// GetSigningTime returns the block time from which a new transfer's validity counts. A local clock that is ahead would
// leave a transfer executable for longer than its signer expects, so it counts only while no node has ever answered.
func (v *Verifier) GetSigningTime() (protocol.Timestamp, error) {
	v.clock.checkMutex.Lock()
	defer v.clock.checkMutex.Unlock()
	lead, isKnown := v.clock.computeLead()
	if (!isKnown || v.arePricesStale() || lead.Abs() > min(v.maxAge, v.defaultMaxAge)) && time.Since(v.clock.checkTime) > clockCheckInterval {
		ctx, cancel := context.WithTimeout(v.nodes.Context, clockCheckTimeout*v.nodes.AnswerTimeout)
		defer cancel()
		_ = v.nodes.RunRead(ctx, v.nodes.NewEntryRead(v.fetchTip)) // lead is the result.
		lead, _ = v.clock.computeLead()
		v.clock.checkTime = time.Now()
	}
	now := protocol.NewTimestamp(time.Now())
	err := receipt.CheckAge(now.Add(-lead), now, v.maxAge)
	switch {
	case v.nodes.Context.Err() != nil:
		return 0, context.Cause(v.nodes.Context)
	case err == nil:
		return now.Add(-lead), nil
	case lead > 0:
		return 0, fmt.Errorf("%w, so no transfer was signed: %w", nodepool.ErrClockAhead, err)
	}
	return 0, fmt.Errorf("no transfer was signed: %w", err)
}

// NeedsRecentBlock reports whether GetSigningTime would have to read a block.
func (v *Verifier) NeedsRecentBlock() bool {
	_, isKnown := v.clock.computeLead()
	return !isKnown || v.arePricesStale()
}
