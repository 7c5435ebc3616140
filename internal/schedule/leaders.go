package schedule

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// OrderLeaders implements rootchain.Schedule. The candidates take turns in one uniform order for each epoch. That order
// starts at a member of the previous committee, which receives the closing block and can build on it before it is final.
// Since version 5, findFallbackLeader selects its second member.
func (Rules) OrderLeaders(s *rootchain.State, shard protocol.ShardID, previous *rootchain.Term) []protocol.ValidatorID {
	committee, current := s.Assignment.Shards[shard], &s.Shards[shard].Term
	order := assignment.ShuffleMembers(s.Assignment.Seed.Derive(rootchain.LabelTerms).Derive(uint64(shard)), committee.Members)
	if previous.Epoch == s.Epoch {
		return keepCandidates(s, committee, rotateLeft(order, slices.Index(order, previous.Leader)+1))
	}
	order = keepCandidates(s, committee, order)
	start := slices.IndexFunc(order, func(id protocol.ValidatorID) bool { return id != current.Leader && current.Committee.HasMember(id) })
	if start < 0 {
		start = max(slices.Index(order, current.Leader), 0)
	}
	if order = rotateLeft(order, start); s.ProtocolVersion >= protocol.Version5 {
		if index := findFallbackLeader(s, shard, order[1:]) + 1; index > 0 {
			fallback := order[index]
			order = slices.Insert(slices.Delete(order, index, index+1), 1, fallback)
		}
	}
	return order
}

// findFallbackLeader returns the index in ids of the leader that takes over if an epoch's first one fails, or -1. It is the
// outgoing leader, or else one that has completed a term and failed none, so that faulty leaders seldom follow each other.
func findFallbackLeader(s *rootchain.State, shard protocol.ShardID, ids []protocol.ValidatorID) int {
	record, committee := s.Shards[shard], s.Assignment.Shards[shard]
	if index := slices.Index(ids, record.Term.Leader); index >= 0 && record.Head.Height > 0 && record.Head.Term == record.Term.Number {
		return index
	}
	counts := s.CountTerms(committee)
	return slices.IndexFunc(ids, func(id protocol.ValidatorID) bool {
		seat, _ := committee.FindSeat(id)
		return counts[seat].LedTerms > 0 && counts[seat].FailedTerms == 0
	})
}

func rotateLeft(ids []protocol.ValidatorID, count int) []protocol.ValidatorID {
	return slices.Concat(ids[count:], ids[:count])
}

// DrawRootLeaders implements rootchain.Schedule. While half of the root is reachable, every root quorum
// includes one of the leaders. The first one that is a member of the current root leads first: it learns of the
// closing block's finality a hop before any follower, and all payments wait for its proposal.
func (Rules) DrawRootLeaders(s *rootchain.State, next *rootchain.Assignment) []protocol.ValidatorID {
	leaders := shuffleCandidates(s, next.Root, next.Seed.Derive(rootchain.LabelRoot))
	isCurrentMember := func(id protocol.ValidatorID) bool { return s.Assignment != nil && s.Assignment.Root.HasMember(id) }
	if index := slices.IndexFunc(leaders, isCurrentMember); index > 0 {
		leaders[0], leaders[index] = leaders[index], leaders[0]
	}
	return leaders
}

// DrawRootRelays implements rootchain.Schedule. The second draw, when the epoch opens, keeps the indices of the first:
// validators have connected to their relays by index.
func (Rules) DrawRootRelays(s *rootchain.State, next *rootchain.Assignment) []protocol.ValidatorID {
	return keepIndices(next.RootRelays, shuffleCandidates(s, next.Root, next.Seed.Derive(rootchain.LabelRelays)))
}

// keepIndices returns a permutation of ids in which each has its index in previous, where that is possible.
func keepIndices(previous, ids []protocol.ValidatorID) []protocol.ValidatorID {
	result := slices.Clone(previous[:min(len(previous), len(ids))])
	unplaced := slices.DeleteFunc(slices.Clone(ids), func(id protocol.ValidatorID) bool { return slices.Contains(result, id) })
	for index, id := range result {
		if !slices.Contains(ids, id) {
			result[index], unplaced = unplaced[0], unplaced[1:]
		}
	}
	return append(result, unplaced...)
}
