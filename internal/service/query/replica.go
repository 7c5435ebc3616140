package query

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// A download can start at minRetainedStates final states of a shard. Each retains the records that its
	// successor replaced, so the number grows to maxRetainedStates only for extensionBlocks after a late request.
	minRetainedStates = 3
	maxRetainedStates = 12
	extensionBlocks   = 64
	// Below minCostlyReplayEntries, a shard has so little load that old states cost almost nothing.
	minCostlyReplayEntries = 1 << 13
	// maxLeases bounds the older states that downloads keep in memory.
	maxLeases = 2
	// A lease ends after leaseIdleTimeout without use, and at the latest after maxLeaseDuration. After
	// leaseEvictionDelay without use, another download may replace it.
	leaseEvictionDelay = 3 * time.Second
	leaseIdleTimeout   = time.Minute
	maxLeaseDuration   = 30 * time.Minute
)

// replica is this node's view of one shard that it serves or learns.
type replica struct {
	// early holds the executions that overtook their root block on the way to this loop. That block is
	// already in the loop's queue, so the list stays short.
	early  []*ledger.Execution
	states []*ledger.State       // Final, oldest first.
	final  *protocol.HeaderProof // Of the newest state; nil if its root block is not retained.
	// extensionEnd is the height below which maxRetainedStates applies.
	extensionEnd protocol.Height
}

func (r *replica) addState(state *ledger.State) {
	limit := minRetainedStates
	if state.Header().Height < r.extensionEnd || state.CountRecords(protocol.TableReplay) < minCostlyReplayEntries {
		limit = maxRetainedStates
	}
	r.states = append(slices.Delete(r.states, 0, max(len(r.states)+1-limit, 0)), state)
}

func (r *replica) getState() *ledger.State { return r.states[len(r.states)-1] }

func (r *replica) findState(height protocol.Height) *ledger.State {
	for _, state := range r.states {
		if state.Header().Height == height {
			return state
		}
	}
	r.extensionEnd = max(r.extensionEnd, height+extensionBlocks)
	return nil
}

// lease keeps a state for a download. It outlives the node's move to another committee.
type lease struct {
	state              *ledger.State
	startTime, useTime time.Duration
}

// leaseTable holds the leases, least recently used first.
type leaseTable struct {
	leases []lease
}

// renewLease returns the leased state of shard at height, or nil.
func (t *leaseTable) renewLease(shard protocol.ShardID, height protocol.Height, now time.Duration) *ledger.State {
	for index, held := range t.leases {
		if header := held.state.Header(); header.Shard == shard && header.Height == height {
			held.useTime = now
			t.leases = append(slices.Delete(t.leases, index, index+1), held)
			return held.state
		}
	}
	return nil
}

// addLease leases state. It reports false if all leases are in use.
func (t *leaseTable) addLease(state *ledger.State, now time.Duration) bool {
	hasCapacity := len(t.leases) < maxLeases || now-t.leases[0].useTime >= leaseEvictionDelay
	if hasCapacity {
		t.leases = bounded.Append(t.leases, lease{state: state, startTime: now, useTime: now}, maxLeases)
	}
	return hasCapacity
}

func (t *leaseTable) expireLeases(now time.Duration) {
	t.leases = slices.DeleteFunc(t.leases, func(held lease) bool {
		return now-held.useTime >= leaseIdleTimeout || now-held.startTime >= maxLeaseDuration
	})
}
