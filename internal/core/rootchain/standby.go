package rootchain

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// maxStandbys bounds ShardRecord.Standbys. A reshuffle moves a quarter of them, and a fault can stop others.
const maxStandbys = 4

// fasterLeaderFactor is the least ratio of two capacities that shows a faster class of machine, and not noise.
const fasterLeaderFactor = 2

// hasServedMinimumTerm reports whether the term may end with a new draw. Half a TermDuration lets a replacement drain
// the backlog of a failed term before the next one can fail, and qualifies a standby however short the epochs are (L2).
func hasServedMinimumTerm(s *State, record *ShardRecord) bool {
	return s.getElapsed(record.termStarted) >= s.Parameters.TermDuration/2
}

// canReturnToStandby reports whether the leader is no standby, and a forced end by signers would replace it with one.
func canReturnToStandby(s *State, record *ShardRecord, signers protocol.Bitmap) bool {
	return !slices.Contains(record.Standbys, record.Term.Leader) &&
		slices.Contains(record.Standbys, s.schedule.DrawReplacement(s, record.Head.Shard, matchSeats(record.Term.Committee, signers)))
}

// drawFasterLeader follows a standby that has failed at once, probably because the load has outgrown it. The other standbys
// served the same former load. It returns a live candidate with twice its capacity, and prefers replacement, the default.
func drawFasterLeader(s *State, record *ShardRecord, replacement protocol.ValidatorID, liveSeats protocol.Bitmap) protocol.ValidatorID {
	minCapacity, isLive := fasterLeaderFactor*s.Validators[record.Term.Leader].Capacity, matchSeats(record.Term.Committee, liveSeats)
	for attempt := 0; attempt <= maxNominations && s.Validators[replacement].Capacity < minCapacity; attempt++ {
		if id := s.schedule.DrawSuccessor(s, record.Head.Shard, attempt, minCapacity); isLive(id) && s.Validators[id].Capacity >= minCapacity {
			return id
		}
	}
	return replacement
}

func (r *ShardRecord) addLeaderToStandbys() {
	if r.hasBlockInTerm() {
		r.removeStandby(r.Term.Leader)
		r.Standbys = appendBounded(r.Standbys, r.Term.Leader, maxStandbys)
	}
}

func (r *ShardRecord) removeStandby(leader protocol.ValidatorID) {
	if index := slices.Index(r.Standbys, leader); index >= 0 {
		r.Standbys = slices.Concat(r.Standbys[:index], r.Standbys[index+1:])
	}
}

// ListPossibleLeaders returns the validators that lead the shard or may lead it next, possibly with repeats. They open
// their connections ahead of use, because a handshake would add three round trips to a term's first block.
func (s *State) ListPossibleLeaders(record *ShardRecord) []protocol.ValidatorID {
	ids := []protocol.ValidatorID{record.Term.Leader, record.GetNewestTerm().Leader}
	if record.Nominee != nil {
		ids = append(ids, record.Nominee.ID)
	}
	for _, id := range slices.Backward(record.Standbys) {
		if id != record.Term.Leader && s.Assignment.Shards[record.Head.Shard].HasMember(id) {
			return append(ids, id)
		}
	}
	return ids
}
