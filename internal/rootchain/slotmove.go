package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/protocol"
)

// moveTimeoutBlocks is the number of root blocks after which an unfinished move is aborted. It bounds
// the time for which a slot is frozen, whichever committee stalls.
const moveTimeoutBlocks = 12

// GetSlotMap returns Slots. The caller must not modify it.
func (s *State) GetSlotMap() *protocol.SlotMap { return &s.Slots }

// checkSlotReport keeps the slot version and the import marker of a shard within what the root has issued.
func checkSlotReport(parent *State, head, header *protocol.ShardHeader) error {
	if version := header.Slots.Version; version < head.Slots.Version || version > parent.Slots.Version {
		return fmt.Errorf("slot version %d is outside the range [%d, %d]", version, head.Slots.Version, parent.Slots.Version)
	}
	if height := header.Slots.LastImport; height < head.Slots.LastImport || height > header.RootHeight {
		return fmt.Errorf("last import %d is outside the range [%d, %d]", height, head.Slots.LastImport, header.RootHeight)
	}
	return nil
}

// recordSlotReport takes the load of record.Head, and its part in the moves in progress.
func recordSlotReport(s *State, record *ShardRecord) {
	header := record.Head
	record.traffic.addHeader(header)
	// All moves in progress have one StartHeight.
	if len(s.Slots.Moves) > 0 && header.RootHeight < s.Slots.Moves[0].StartHeight {
		record.unfrozenSent = header.Sent
	}
	for index, move := range s.Slots.Moves {
		if move.Source == header.Shard && move.IsDrained() {
			s.Slots.Moves = slices.Clone(s.Slots.Moves)
			s.Slots.Moves[index].SourceRoots = appendBounded(move.SourceRoots, header.StateRoot, protocol.MaxSourceRoots)
		}
	}
}

// advanceMoves runs at the end of each block, after the treasury has queued its payouts.
//
// Ownership changes here and nowhere else, while the slots are frozen. So the source's blocks debit a
// slot only below StartHeight, and the destination's only from this height on (S17).
func advanceMoves(s *State) {
	var remaining []protocol.SlotMove
	for _, move := range s.Slots.Moves {
		isPinned := slices.ContainsFunc(s.Shards[move.Source].funds.listSlots(), func(slot protocol.Slot) bool { return slices.Contains(move.Slots, slot) })
		switch {
		case !isPinned && move.IsDrained() && s.GetHead(move.Destination).Slots.LastImport == move.StartHeight:
			changeOwner(s, move.Slots, move.Destination)
			s.MoveCounts.Completed++
		case isPinned || s.Height >= move.StartHeight+moveTimeoutBlocks:
			if move.IsDrained() { // The destination may hold a copy, which the change deletes.
				changeOwner(s, move.Slots, move.Source)
			}
			s.MoveCounts.Aborted++
		default:
			if !move.IsDrained() && areStreamsDrained(s, &move) {
				move.SourceRoots = []protocol.Hash{s.GetHead(move.Source).StateRoot}
			}
			remaining = append(remaining, move)
		}
	}
	s.Slots.Moves = remaining
}

// areStreamsDrained reports whether every credit to or from the source that precedes the freeze is applied
// in a final block. The inbound streams complete the balances. The outbound ones settle the outcomes in the
// replay table, whose tokens will name the destination's streams (S11).
func areStreamsDrained(s *State, move *protocol.SlotMove) bool {
	source := s.Shards[move.Source]
	for peer, record := range s.Shards {
		if record.Head.RootHeight < move.StartHeight ||
			source.Head.Cursors[peer] < record.unfrozenSent[move.Source] || record.Head.Cursors[move.Source] < source.unfrozenSent[peer] {
			return false
		}
	}
	return true
}

func changeOwner(s *State, slots []protocol.Slot, owner protocol.ShardID) {
	change := protocol.SlotChange{Slots: slots, Owner: owner}
	s.Slots.SlotTable, s.Slots.Changes = s.Slots.ApplyChange(change), append(slices.Clip(s.Slots.Changes), change)
	s.Slots.Version++
}

// listSlots returns the slots of the queued payouts and unclaimed deposits. The treasury files both by
// shard, so these slots cannot move.
func (f *shardFunds) listSlots() (slots []protocol.Slot) {
	for _, payout := range f.payouts {
		slots = append(slots, payout.Payee.Slot())
	}
	for _, unclaimed := range f.deposits {
		slots = append(slots, unclaimed.payer.Slot())
	}
	return slots
}

func codeSlotMap(c *codec.Codec, slots *protocol.SlotMap) {
	codec.Required(c, &slots.SlotTable)
	codec.Uint(c, &slots.Version)
	codec.List(c, &slots.Changes, protocol.MaxConcurrentMoves)
	codec.List(c, &slots.Moves, protocol.MaxConcurrentMoves)
}
