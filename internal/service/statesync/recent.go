package statesync

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// recentRootBlocks is the distance between the root heights whose heads members serve from memory. It divides that of
	// the root's checkpoints, so a validator that installs one knows such a head at once.
	recentRootBlocks = 16
	// The newest keptRecentStates need no lease. A request keeps an older one for recentLeaseDuration, up to maxRecentAge,
	// and only the newest maxRecentStates stay.
	keptRecentStates, maxRecentStates = 2, 6
	recentLeaseDuration, maxRecentAge = 2 * downloadWindow, time.Minute
	// maxRecentSizeKiB excludes the states whose download could outlast a lease.
	maxRecentSizeKiB = 256 << 10
)

// recentStates holds the final states that peers can download instead of a checkpoint. Every member has
// them, whereas few write a checkpoint, and they leave only seconds of blocks to replay. They share most of their memory.
type recentStates struct {
	// header is the head at the latest multiple of recentRootBlocks, or nil if that state is not served.
	header *protocol.ShardHeader
	period protocol.RootHeight // The latest root height, divided by recentRootBlocks.
	states []*recentState      // By ascending height.
}

type recentState struct {
	*ledger.State
	addedTime, leaseExpiry time.Duration
}

func (r *recentStates) observeRoot(now time.Duration, root *rootchain.State, shard protocol.ShardID) {
	head, period := root.GetHead(shard), root.Height/recentRootBlocks
	if period != r.period {
		r.header, r.period = nil, period
		if root.Height%recentRootBlocks == 0 && !root.IsStalled(shard) && head.Slots.SizeKiB <= maxRecentSizeKiB {
			r.header = head
		}
	}
	newerCount := len(r.states)
	r.states = slices.DeleteFunc(r.states, func(state *recentState) bool {
		newerCount--
		isUnused := now >= state.leaseExpiry && (newerCount >= keptRecentStates || r.header == nil)
		return isUnused || newerCount >= maxRecentStates || now-state.addedTime > maxRecentAge
	})
}

// addState takes the final state of header.
func (r *recentStates) addState(now time.Duration, state *ledger.State) {
	if r.findState(state.Header().Height) == nil {
		r.states = append(r.states, &recentState{State: state, addedTime: now})
	}
}

func (r *recentStates) findState(height protocol.Height) *recentState {
	for _, state := range r.states {
		if state.Header().Height == height {
			return state
		}
	}
	return nil
}

// readChunk renews the lease. It returns nil if index is out of range, and otherwise data that may alias buffer.
func (s *recentState) readChunk(now time.Duration, index int, buffer []byte) []byte {
	if index >= s.ChunkCount() {
		return nil
	}
	s.leaseExpiry = now + recentLeaseDuration
	return s.AppendChunk(buffer[:0], index)
}
