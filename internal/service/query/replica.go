package query

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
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
	// maxLeases bounds the older states that downloads keep in memory, and maxOwnerLeases those of one client.
	maxLeases, maxOwnerLeases = 3, 2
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
	owner              leaseOwner
	startTime, useTime time.Duration
}

// leaseOwner is a client of this node, or a client of peer if isRouted is set.
type leaseOwner struct {
	isRouted bool
	peer     protocol.ValidatorID
	client   ClientID
}

// leaseTable holds the leases, oldest first.
type leaseTable struct {
	leases []lease
}

// renewLease returns the leased state of shard at height, or nil.
func (t *leaseTable) renewLease(shard protocol.ShardID, height protocol.Height, now time.Duration) *ledger.State {
	held := t.findLease(shard, height)
	if held == nil {
		return nil
	}
	held.useTime = now
	return held.state
}

func (t *leaseTable) findLease(shard protocol.ShardID, height protocol.Height) *lease {
	for index := range t.leases {
		if header := t.leases[index].state.Header(); header.Shard == shard && header.Height == height {
			return &t.leases[index]
		}
	}
	return nil
}

// countLeases returns the leases of owner. If isMerged is set, all routed clients count as one.
func (t *leaseTable) countLeases(owner leaseOwner, isMerged bool) (count int) {
	for _, held := range t.leases {
		if held.owner == owner || isMerged && held.owner.isRouted && owner.isRouted {
			count++
		}
	}
	return count
}

// isDisplaceable reports whether owner has no lease, and the owner of held has another. Against a direct client, all
// routed ones count as one, because one address has another ClientID at each peer.
func (t *leaseTable) isDisplaceable(held *lease, owner leaseOwner) bool {
	return t.countLeases(owner, false) == 0 && t.countLeases(held.owner, !owner.isRouted) > 1
}

// acquireLease leases state for owner, or renews its lease. It reports false if no lease is free, idle or displaceable.
func (t *leaseTable) acquireLease(state *ledger.State, owner leaseOwner, now time.Duration) bool {
	if held := t.findLease(state.Header().Shard, state.Header().Height); held != nil {
		if held.useTime = now; t.isDisplaceable(held, owner) {
			held.owner = owner // Otherwise the surplus of its first user would let a third client end it.
		}
		return true
	}
	if hasShare := t.countLeases(owner, false) >= maxOwnerLeases; hasShare || len(t.leases) == maxLeases {
		index := slices.IndexFunc(t.leases, func(held lease) bool {
			return now-held.useTime >= leaseEvictionDelay && (!hasShare || held.owner == owner)
		})
		for newest := len(t.leases) - 1; index < 0 && newest >= 0; newest-- {
			if t.isDisplaceable(&t.leases[newest], owner) {
				index = newest
			}
		}
		if index < 0 {
			return false
		}
		t.leases = slices.Delete(t.leases, index, index+1)
	}
	t.leases = append(t.leases, lease{state: state, owner: owner, startTime: now, useTime: now})
	return true
}

func (t *leaseTable) expireLeases(now time.Duration) {
	t.leases = slices.DeleteFunc(t.leases, func(held lease) bool {
		return now-held.useTime >= leaseIdleTimeout || now-held.startTime >= maxLeaseDuration
	})
}
