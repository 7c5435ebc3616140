package rootchain

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// An epoch waits for a served shard whose next committee has no quorum of holders. These bounds of that wait are in
// ShortEpochDurations. Faulty leaders can cause a repair epoch, but no stall that long. So before the end of a full
// epoch, the wait counts only while another shard has no block.
const (
	// throttleWaitEpochs is the wait after which the shard's leaders lower its rate, so that slow members catch up.
	throttleWaitEpochs = 4
	// maxWaitEpochs is the wait after which the epoch closes, and the shard pauses until a quorum holds its state.
	maxWaitEpochs = 8
)

// countNextHolders returns the members of the next committee of shard that hold its state. Members that stay count by
// their votes, so attackers cannot both keep the shard running and pose as unready. s.NextAssignment is not nil.
func countNextHolders(s *State, shard protocol.ShardID) (holderCount int) {
	record := s.Shards[shard]
	for seat, member := range s.NextAssignment.Shards[shard].Members {
		if record.Ready.Has(seat) && !slices.Contains(record.unready, member) && !slices.Contains(record.Absent, member) {
			holderCount++
		}
	}
	return holderCount
}

// listUnreadyMembers returns record.unready for the epoch in which next takes its seats.
func listUnreadyMembers(record *ShardRecord, next *protocol.Committee) (ids []protocol.ValidatorID) {
	for seat, member := range next.Members {
		if !record.Ready.Has(seat) || slices.Contains(record.unready, member) {
			ids = append(ids, member)
		}
	}
	return ids
}

// recordHolders removes from r.unready the members of committee whose votes are in signers.
func (r *ShardRecord) recordHolders(committee *protocol.Committee, signers protocol.Bitmap) {
	if r.unready = slices.DeleteFunc(slices.Clone(r.unready), matchSeats(committee, signers)); len(r.unready) == 0 {
		r.unready = nil
	}
}

// LacksNextQuorum reports whether shard is not stalled, and has too few holders of its state in its next committee.
// Attackers can cause that only with enough seats to stall that committee by withholding their votes.
func (s *State) LacksNextQuorum(shard protocol.ShardID) bool {
	return s.NextAssignment != nil && !s.Shards[shard].IsClosed && !s.IsStalled(shard) && countNextHolders(s, shard) < protocol.ShardQuorum(s.NextAssignment.Shards[shard].Size())
}

// IsAwaitingMovers reports whether shard keeps an overdue epoch open. It may be throttled and then paused, so it takes no slots.
func (s *State) IsAwaitingMovers(shard protocol.ShardID) bool {
	return s.getElapsed(s.epochDue) > 0 && s.LacksNextQuorum(shard)
}

// getRemainingWait returns the time until the epoch has been overdue for epochCount ShortEpochDurations.
func getRemainingWait(s *State, epochCount int) time.Duration {
	overdueTime := s.getElapsed(s.epochOpened) - getFullEpochDuration(s)
	for shard, record := range s.Shards {
		if s.IsStalled(protocol.ShardID(shard)) {
			overdueTime = max(overdueTime, s.getElapsed(record.progressed))
		}
	}
	return time.Duration(epochCount)*s.Parameters.ShortEpochDuration - min(overdueTime, s.getElapsed(s.epochDue))
}

// IsThrottled reports whether the leaders of shard must lower its rate for its next committee. It is no rule of validity.
func (s *State) IsThrottled(shard protocol.ShardID) bool {
	return getRemainingWait(s, throttleWaitEpochs) <= 0 && s.LacksNextQuorum(shard)
}

// describeMoverWaits names each shard that keeps an overdue epoch open.
func describeMoverWaits(s *State) (waits []string) {
	for shard := range protocol.ShardID(len(s.Shards)) {
		if !s.IsAwaitingMovers(shard) {
			continue
		}
		wait := fmt.Sprintf("the reshuffle waits up to %v for committee %d: %d of its next members hold the shard, and %d are needed",
			max(getRemainingWait(s, maxWaitEpochs), 0).Round(time.Second), shard, countNextHolders(s, shard), protocol.ShardQuorum(s.NextAssignment.Shards[shard].Size()))
		if s.IsThrottled(shard) {
			wait += ", so its rate is limited until they catch up"
		}
		waits = append(waits, wait)
	}
	return waits
}
