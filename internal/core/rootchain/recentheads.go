package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// headSnapshot holds what proofs of payees need of one root block. It is immutable.
type headSnapshot struct {
	timestamp protocol.Timestamp
	heads     []protocol.HeadState // By shard.
	// newOwners lists the shards to which the block gives slots. Their earlier heads prove nothing about those.
	newOwners []protocol.ShardID
}

// Code implements codec.Value.
func (h *headSnapshot) Code(c *codec.Codec) {
	codec.Uint(c, &h.timestamp)
	codec.ListFunc(c, &h.heads, protocol.MaxShards, func(c *codec.Codec, head *protocol.HeadState) {
		head.StateRoot.Code(c)
		codec.UintList(c, &head.Settled, protocol.MaxShards)
	})
	codec.UintList(c, &h.newOwners, protocol.MaxConcurrentMoves)
}

// recordHeads runs after every other change of a block. Without an account price, no transfer needs a proof.
func recordHeads(t *transition) {
	s := t.state
	if s.Parameters.AccountPrice == 0 {
		s.recentHeads = nil
		return
	}
	snapshot := &headSnapshot{timestamp: s.Timestamp, heads: make([]protocol.HeadState, len(s.Shards))}
	for shard, record := range s.Shards {
		snapshot.heads[shard] = protocol.HeadState{StateRoot: record.Head.StateRoot, Settled: record.inbox.confirmed}
	}
	for _, change := range s.Slots.GetChanges(t.parent.Slots.Version) {
		if change.Owner == change.Destination {
			snapshot.newOwners = append(snapshot.newOwners, change.Owner)
		}
	}
	s.recentHeads = appendBounded(s.recentHeads, snapshot, protocol.MaxPayeeProofAge)
}

// FindHeadState returns the head of shard at height and the time of that root block, if it is one of the last
// protocol.MaxPayeeProofAge and shard has gained no slot since. So that head has the records of every slot that shard
// owns now: a move completes only after the destination's head has sealed them (S17).
func (s *State) FindHeadState(shard protocol.ShardID, height protocol.RootHeight) (protocol.HeadState, protocol.Timestamp, bool) {
	if height > s.Height || s.Height-height >= protocol.RootHeight(len(s.recentHeads)) {
		return protocol.HeadState{}, 0, false
	}
	snapshots := s.recentHeads[len(s.recentHeads)-1-int(s.Height-height):]
	hasGained := slices.ContainsFunc(snapshots[1:], func(later *headSnapshot) bool { return slices.Contains(later.newOwners, shard) })
	return snapshots[0].heads[shard], snapshots[0].timestamp, !hasGained
}
