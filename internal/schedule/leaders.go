package schedule

import (
	"slices"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// maxLeaderDraws bounds the draws in which a live leader is sought. Colluders that sign a timeout first can
// be nearly all of its signers, and must not lead every term.
const maxLeaderDraws = 3

// DrawSuccessor implements rootchain.Schedule. Members of the current term's committee come first: they receive
// the closing block, and can build on it before it is final.
func (Rules) DrawSuccessor(s *rootchain.State, shard protocol.ShardID, attempt int, minCapacity reputation.Capacity) protocol.ValidatorID {
	var stayers, movers []protocol.ValidatorID
	for _, id := range orderNextLeaders(s, shard) {
		if s.Shards[shard].Term.Committee.HasMember(id) {
			stayers = append(stayers, id)
		} else {
			movers = append(movers, id)
		}
	}
	order := slices.Concat(stayers, movers)
	isTooSlow := func(id protocol.ValidatorID) bool {
		return minCapacity > 0 && (s.Validators[id].Capacity < minCapacity || id == s.Shards[shard].Term.Leader)
	}
	if faster := slices.DeleteFunc(slices.Clone(order), isTooSlow); len(faster) > 0 {
		order = faster
	}
	return order[attempt%len(order)]
}

// DrawReplacement implements rootchain.Schedule. Payments already wait, so it returns to the newest live standby that is
// still a candidate: a new draw would be faulty or slow as often as the last one. The next regular term is drawn again.
func (Rules) DrawReplacement(s *rootchain.State, shard protocol.ShardID, isLive func(protocol.ValidatorID) bool) protocol.ValidatorID {
	order := orderNextLeaders(s, shard)
	standbys := slices.DeleteFunc(slices.Clone(s.Shards[shard].Standbys), func(id protocol.ValidatorID) bool { return !slices.Contains(order, id) })
	slices.Reverse(standbys)
	if index := slices.IndexFunc(standbys, isLive); index >= 0 {
		return standbys[index]
	}
	if successor := s.Shards[shard].Successor; successor != nil && isLive(successor.Leader) && slices.Contains(order[:len(order)-1], successor.Leader) {
		return successor.Leader // It already holds the forwarded transfers.
	}
	if index := slices.IndexFunc(order[:min(len(order)-1, maxLeaderDraws)], isLive); index >= 0 {
		return order[index]
	}
	return append(standbys, order...)[0] // A resignation shows no live member.
}

// orderNextLeaders returns the candidates for the next term of shard. The current leader comes last.
func orderNextLeaders(s *rootchain.State, shard protocol.ShardID) []protocol.ValidatorID {
	term := &s.Shards[shard].Term
	seed := s.Assignment.Seed.Derive(rootchain.LabelTerms).Derive(uint64(shard)).Derive(uint64(term.Number))
	order := shuffleCandidates(s, s.Assignment.Shards[shard], seed)
	if index := slices.Index(order, term.Leader); index >= 0 {
		order = append(slices.Delete(order, index, index+1), term.Leader)
	}
	return order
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
