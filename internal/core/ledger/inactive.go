package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Nobody holds the state of an inactive shard, so that state follows from its head. The root deactivates a shard only
// when it owns no slot and all its streams are drained. Both ends of each of those streams then restart its hash chain.

// NewInactiveState returns the state after header, which must satisfy IsInactive.
func NewInactiveState(config *Config, header *protocol.ShardHeader) *State {
	state := &State{config: config}
	state.clearRecords(header)
	state.computeRoots()
	state.setHeader(*header)
	return state
}

// clearRecords makes a State under construction the inactive one after header.
func (s *State) clearRecords(header *protocol.ShardHeader) {
	empty := newEmptyState(len(header.Sent))
	s.tables, s.streams, s.staged, s.exports = empty.tables, empty.streams, empty.staged, nil
	s.owners = new(protocol.SlotTable) // Shard 0 is never inactive.
	for peer := range s.streams {
		s.streams[peer].restartChains(header.Sent[peer], header.Cursors[peer])
	}
}

// restartChains takes the positions of a drained stream in each direction.
func (s *stream) restartChains(sent, cursor protocol.Position) {
	s.inbound.digest, s.prunedDigest, s.outboundDigest, s.batches = getStartDigest(cursor), getStartDigest(sent), getStartDigest(sent), nil
}

// getStartDigest depends on position, so that no header from before a restart proves a batch after it (S9).
func getStartDigest(position protocol.Position) protocol.Hash {
	if position == 0 {
		return protocol.Hash{}
	}
	return crypto.Sum(crypto.DomainStreamDigest, binary.BigEndian.AppendUint64(nil, uint64(position)))
}

// applyDeactivations runs on a State under construction, with the header of its parent and then its own.
func (s *State) applyDeactivations(parent, header *protocol.ShardHeader) {
	if header.IsInactive() {
		s.clearRecords(header)
		return
	}
	for peer := header.CountActiveShards(); peer < parent.CountActiveShards(); peer++ {
		s.streams[peer].restartChains(header.Sent[peer], header.Cursors[peer])
	}
}

// listSlotChanges returns ShardBody.SlotChanges for the block after s. An inactive shard has missed changes that the
// root no longer holds, so its first active block lists the whole table.
func (s *State) listSlotChanges(slots *protocol.SlotMap) []protocol.SlotChange {
	activeCount := len(s.streams) - slots.InactiveCount
	switch {
	case !s.header.IsInactive():
		return slices.Concat(slots.GetChanges(s.header.Slots.Version))
	case int(s.header.Shard) >= activeCount:
		return nil
	}
	changes := make([]protocol.SlotChange, activeCount)
	for slot, owner := range slots.SlotTable {
		changes[owner] = protocol.SlotChange{Slots: append(changes[owner].Slots, protocol.Slot(slot)), Owner: owner}
	}
	return slices.DeleteFunc(changes, func(change protocol.SlotChange) bool { return len(change.Slots) == 0 })
}

// checkInactiveCount keeps a block that Validate has not seen from indexing a stream that does not exist.
func checkInactiveCount(header *protocol.ShardHeader, shardCount int) error {
	if count := header.Slots.InactiveCount; count >= shardCount {
		return fmt.Errorf("%d of %d shards are inactive", count, shardCount)
	}
	return nil
}
