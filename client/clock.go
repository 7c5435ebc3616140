package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxClockLead is how far the local clock may be ahead of block time. Beyond it, validators refuse a
	// transfer for now, but anyone who has seen it could execute it later.
	maxClockLead = protocol.ExecutionWindow - DefaultValidity
	// clockCheckInterval is the time for which the result of a failed check is reused.
	clockCheckInterval = 10 * time.Second
	// clockCheckTimeout bounds a check, in answer timeouts.
	clockCheckTimeout = 2
)

// ErrClockAhead reports that no transfer was signed, because the local clock is far ahead of block time.
var ErrClockAhead = errors.New("the local clock is ahead of the network")

// networkClock estimates block time from verified root blocks. A node can withhold new blocks but cannot
// invent any, so the estimate is a lower bound. It is safe for concurrent use.
type networkClock struct {
	mutex       sync.Mutex
	blockTime   protocol.Timestamp
	receiveTime time.Time

	checkMutex sync.Mutex
	checkTime  time.Time
}

func (n *networkClock) observeBlock(blockTime protocol.Timestamp) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if blockTime > n.blockTime {
		n.blockTime, n.receiveTime = blockTime, time.Now()
	}
}

func (n *networkClock) getBlockTime() protocol.Timestamp {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.blockTime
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

// computeAge returns the age of the newest block. In case the local clock is behind, the time since its arrival also
// counts, and so does its lead over that clock.
func (n *networkClock) computeAge() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return max(time.Since(n.blockTime.Time()).Abs(), time.Since(n.receiveTime))
}

// getSigningTime returns the time from which a new transfer's validity counts. A block proves that a clock
// is behind, so that one is corrected. Nothing proves that one is ahead, so that is reported. While no node
// answers, the local clock counts.
func (c *Client) getSigningTime() (protocol.Timestamp, error) {
	clock := &c.verifier.clock
	clock.checkMutex.Lock()
	defer clock.checkMutex.Unlock()
	lead, isKnown := clock.computeLead()
	if (!isKnown || lead > maxClockLead) && time.Since(clock.checkTime) > clockCheckInterval {
		ctx, cancel := context.WithTimeout(c.directory.ctx, clockCheckTimeout*c.directory.answerTimeout)
		defer cancel()
		_ = c.directory.runRead(ctx, c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error { // lead is the result.
			_, err := c.fetchHeads(ctx, node, 0, nil)
			if lead, _ = clock.computeLead(); err == nil && lead > maxClockLead {
				return receipt.ErrBehind
			}
			return err
		}))
		clock.checkTime = time.Now()
	}
	if lead > maxClockLead {
		return 0, fmt.Errorf("%w by %v, so no transfer was signed: correct the clock or, if it is right, wait until the network finalizes blocks again",
			ErrClockAhead, lead.Round(time.Second))
	}
	return protocol.NewTimestamp(time.Now()).Add(max(-lead, 0)), nil
}
