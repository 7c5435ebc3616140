package rootchain

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// GetHeight returns Height.
func (s *State) GetHeight() protocol.RootHeight { return s.Height }

// GetTimestamp returns Timestamp.
func (s *State) GetTimestamp() protocol.Timestamp { return s.Timestamp }

// GetHead returns the newest final header of shard, which must exist.
func (s *State) GetHead(shard protocol.ShardID) *protocol.ShardHeader { return s.Shards[shard].Head }

// IsStalled reports whether the root has run for 3 LeaderTimeouts without a header of shard.
func (s *State) IsStalled(shard protocol.ShardID) bool {
	return !s.Shards[shard].IsClosed && s.hasTimedOut(s.Shards[shard].progressed, stalledShardTimeouts)
}

// IsPaused reports whether shard has had no final block for half of the time that makes it stalled, which outlasts a takeover.
// It is no rule of validity.
func (s *State) IsPaused(shard protocol.ShardID) bool {
	return !s.Shards[shard].IsClosed && s.getElapsed(s.Shards[shard].progressed) >= stalledShardTimeouts*s.Parameters.LeaderTimeout/2
}

// IsSeated reports whether validator id is in shard's committee of this epoch, or in that of its current term,
// which can outlive its epoch. A closed shard has no seats.
func (s *State) IsSeated(id protocol.ValidatorID, shard protocol.ShardID) bool {
	return !s.Shards[shard].IsClosed && (s.Assignment.Shards[shard].HasMember(id) || s.Shards[shard].Term.Committee.HasMember(id))
}

// IsAssigned reports whether id is seated in shard, or has a seat of it in the next epoch.
func (s *State) IsAssigned(id protocol.ValidatorID, shard protocol.ShardID) bool {
	return s.IsSeated(id, shard) || !s.Shards[shard].IsClosed && s.NextAssignment != nil && s.NextAssignment.Shards[shard].HasMember(id)
}

// GetAssignmentHashes returns the hashes of the latest epochs, ending with Epoch. The caller must not
// modify the result.
func (s *State) GetAssignmentHashes() []AssignmentHash { return s.assignmentHashes }

// GetSlotMap returns Slots. The caller must not modify it.
func (s *State) GetSlotMap() *protocol.SlotMap { return &s.Slots }

// GetShardRate returns the rate of the transfers that shard committed in the previous load window.
func (s *State) GetShardRate(shard protocol.ShardID) Rate { return s.Shards[shard].traffic.rate }

// IsLoaded reports whether shard had at least transferCount transfers for each BlockInterval of the previous load window,
// and is not throttled.
func (s *State) IsLoaded(shard protocol.ShardID, transferCount int) bool {
	return time.Duration(s.GetShardRate(shard)/RateScale)*s.Parameters.BlockInterval >= time.Duration(transferCount)*time.Second && !s.IsThrottled(shard)
}

// ListHotSlots returns the slots of shard that its latest headers report, the highest rate first.
func (s *State) ListHotSlots(shard protocol.ShardID) (slots []HotSlot) {
	for _, report := range s.Shards[shard].traffic.reports {
		slots = append(slots, report.slots...)
	}
	slots = slices.DeleteFunc(slots, func(hot HotSlot) bool { return s.Slots.SlotTable[hot.Slot] != shard })
	slices.SortStableFunc(slots, func(a, b HotSlot) int { return cmp.Compare(b.Rate, a.Rate) })
	return slots
}

// GetPayouts returns the payouts to shard's accounts from position start, or nil if a final block has
// applied that position. The caller must not modify the result.
func (s *State) GetPayouts(shard protocol.ShardID, start protocol.Position) []protocol.Payment {
	record := s.Shards[shard]
	if offset := start - record.Head.Treasury.PayoutCursor; offset < protocol.Position(len(record.funds.payouts)) {
		return record.funds.payouts[offset:]
	}
	return nil
}

// SumTreasury adds up the funds that the root chain holds. It equals Genesis.ComputeTreasury of the heads.
func (s *State) SumTreasury() protocol.Amount {
	sum := s.RewardPool
	for id := range s.Validators {
		sum += s.Validators[id].Membership.Bond + s.Validators[id].Membership.Owed
	}
	for _, record := range s.Shards {
		for _, unclaimed := range record.funds.deposits {
			sum += unclaimed.amount
		}
		for _, payout := range record.funds.payouts {
			sum += payout.Amount
		}
	}
	return sum
}
