package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// The root aborts a move after this many root blocks in one phase.
const (
	copyTimeoutBlocks = 96
	// largeCopyTimeoutBlocks applies instead while the destination imports. It suffices for protocol.MaxMoveSize at one
	// block of the destination for each, and for a change of its leader.
	largeCopyTimeoutBlocks = 320
	// freezeTimeoutBlocks bounds the wait of an account, whichever committee stalls.
	freezeTimeoutBlocks = 12
)

// checkSlotVersion keeps the slot version and the deactivation of a shard within what the root has issued.
func checkSlotVersion(parent *State, head, header *protocol.ShardHeader) error {
	if version := header.Slots.Version; version < head.Slots.Version || version > parent.Slots.Version {
		return fmt.Errorf("slot version %d is outside the range [%d, %d]", version, head.Slots.Version, parent.Slots.Version)
	}
	if header.IsInactive() && int(header.Shard) < parent.CountActiveShards() {
		return fmt.Errorf("%d shards are inactive, expected at most %d", header.Slots.InactiveCount, parent.Slots.InactiveCount)
	}
	return nil
}

// recordUnfrozenCredits extends the positions that each move must drain, if header precedes its freeze.
func recordUnfrozenCredits(s *State, header *protocol.ShardHeader) {
	for index, move := range s.Slots.Moves {
		if header.RootHeight >= move.FreezeHeight {
			continue
		}
		move.Inbound = slices.Clone(move.Inbound)
		move.Inbound[header.Shard] = header.Sent[move.Source]
		if header.Shard == move.Source {
			move.Outbound = header.Sent
		}
		s.Slots.Moves = slices.Clone(s.Slots.Moves)
		s.Slots.Moves[index] = move
	}
}

// advanceMoves runs at the end of each block, after the treasury has queued its payouts.
//
// Ownership changes here and nowhere else, while the slots are frozen. So the source's blocks debit a
// slot only below FreezeHeight, and the destination's only from this height on (S17).
func advanceMoves(t *transition) {
	s := t.state
	var remaining []protocol.SlotMove
	for _, move := range s.Slots.Moves {
		isPinned := slices.ContainsFunc(s.Shards[move.Source].funds.listSlots(), move.HasSlot)
		if !move.IsFrozen() && !isPinned && move.GetImportStage(s.GetHead(move.Destination)) == protocol.ImportStaged &&
			isFreezeTimely(s, &move) && !s.IsAwaitingMovers(move.Destination) {
			freezeSlots(s, &move)
		}
		deadline := getCopyDeadline(s, &move)
		if move.IsFrozen() {
			deadline = move.FreezeHeight + freezeTimeoutBlocks
			move.IsFenced = !slices.ContainsFunc(s.ListOpenShards(), func(record *ShardRecord) bool { return record.Head.RootHeight < move.FreezeHeight })
		}
		switch {
		case !isPinned && areStreamsDrained(s, &move) && haveEqualDigests(s, &move):
			endMove(s, &move, move.Destination)
			moveDeposits(t, &move)
			s.ShardPlan.AbortCount = max(s.ShardPlan.AbortCount-1, 0)
			s.MoveCounts.Completed++
		case isPinned && move.IsFrozen() || s.Height >= deadline:
			endMove(s, &move, move.Source)
			s.MoveCounts.Aborted++
			s.ShardPlan.AbortCount = min(s.ShardPlan.AbortCount+1, maxAbortCount)
		default:
			remaining = append(remaining, move)
		}
	}
	s.Slots.Moves = remaining
}

// getCopyDeadline returns the height at which a move that is not frozen aborts.
func getCopyDeadline(s *State, move *protocol.SlotMove) protocol.RootHeight {
	if s.GetHead(move.Destination).Slots.Import.StartHeight == move.StartHeight && !s.IsStalled(move.Destination) {
		return move.StartHeight + largeCopyTimeoutBlocks
	}
	return move.StartHeight + copyTimeoutBlocks
}

// isFreezeTimely is false while a late shard, a change of leader or an epoch switch would add to the wait of the frozen accounts.
func isFreezeTimely(s *State, move *protocol.SlotMove) bool {
	if !hasStableLeader(s, s.Shards[move.Source]) || !hasStableLeader(s, s.Shards[move.Destination]) {
		return false
	}
	duration := GetEpochDuration(s)
	if remaining := duration - s.getElapsed(s.epochOpened); remaining > 0 && remaining < min(2*s.Parameters.LeaderTimeout, duration/5) {
		return false
	}
	return !slices.ContainsFunc(s.ListOpenShards(), func(record *ShardRecord) bool {
		return s.Timestamp.Sub(record.Head.Timestamp) >= s.Parameters.LeaderTimeout*3/4 || record.Head.Epoch != s.Epoch
	})
}

// hasStableLeader excludes the start of a term, in which its leader is unproven, and its last quarter of a TermDuration.
// Over half of a term remains, so the result is sometimes true for any two shards at once.
func hasStableLeader(s *State, record *ShardRecord) bool {
	duration := s.Parameters.TermDuration
	return !record.IsHandoverDue &&
		s.getElapsed(record.termStarted) >= min(duration/8, s.Parameters.LeaderTimeout) && s.getElapsed(record.termStarted) <= getMaxTermDuration(s, &record.Term)-(duration-duration*3/4)
}

func freezeSlots(s *State, move *protocol.SlotMove) {
	move.FreezeHeight, move.Outbound = s.Height, s.GetHead(move.Source).Sent
	for _, record := range s.Shards {
		move.Inbound = append(move.Inbound, record.Head.Sent[move.Source])
	}
}

// areStreamsDrained reports whether every credit to or from the source that precedes the freeze is applied
// in a final block. The inbound streams complete the balances. The outbound ones settle the outcomes in the
// replay table, whose tokens will name the destination's streams (S11).
func areStreamsDrained(s *State, move *protocol.SlotMove) bool {
	return move.IsCompleteAfter(s.GetHead(move.Source)) && slices.EqualFunc(s.Shards, move.Outbound, func(record *ShardRecord, sent protocol.Position) bool {
		return record.Head.Cursors[move.Source] >= sent
	})
}

// haveEqualDigests reports whether the destination has sealed exactly the records of the source's head.
func haveEqualDigests(s *State, move *protocol.SlotMove) bool {
	destination := s.GetHead(move.Destination)
	return move.GetImportStage(destination) == protocol.ImportSealed &&
		slices.Contains(s.GetHead(move.Source).Slots.Exports, protocol.ExportReport{Destination: move.Destination, Digest: destination.Slots.Import.Digest})
}

func endMove(s *State, move *protocol.SlotMove, owner protocol.ShardID) {
	change := protocol.SlotChange{Slots: move.Slots, Destination: move.Destination, Owner: owner}
	s.Slots.SlotTable, s.Slots.Changes = s.Slots.ApplyChange(change), append(slices.Clip(s.Slots.Changes), change)
	s.Slots.Version++
	s.planner.recordMoveEnd(s.Height, change)
}

// listSlots returns the slots of the queued payouts. A block that is not yet final may apply them, so these slots cannot move.
func (f *shardFunds) listSlots() (slots []protocol.Slot) {
	for _, payout := range f.payouts {
		slots = append(slots, payout.Payee.Slot())
	}
	return slots
}

func codeSlotMap(c *codec.Codec, slots *protocol.SlotMap) {
	codec.Required(c, &slots.SlotTable)
	codec.Uint(c, &slots.Version)
	codec.List(c, &slots.Changes, protocol.MaxConcurrentMoves)
	codec.List(c, &slots.Moves, protocol.MaxConcurrentMoves)
	codec.Enum(c, &slots.InactiveCount, protocol.MaxShards-1)
}
