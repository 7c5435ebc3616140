package rootchain

import (
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Labels of the seeds that are derived from Assignment.Seed. The values are part of the protocol.
const (
	labelCohorts = iota
	LabelRoot
	LabelTerms
	LabelRelays
	labelBeacon
	LabelCheckGroups
)

// Assignment names the committees of one epoch. Their members are sorted by ID.
type Assignment struct {
	Epoch  protocol.Epoch
	Seed   assignment.Seed
	Shards []*protocol.Committee // That of an inactive shard is empty, unless it is filling up or its members have yet to move.
	Root   *protocol.Committee
	// RootLeaders is the leader of each run of views, and repeats. RootRelays are the root members that may pass root
	// blocks on. Both are drawn with the seed, so that validators connect to them before the switch, and again
	// when the epoch opens, because the candidates may have changed.
	RootLeaders, RootRelays []protocol.ValidatorID
}

// AssignmentHash is the Assignment.Hash of an epoch.
type AssignmentHash struct {
	Epoch protocol.Epoch
	Hash  protocol.Hash
}

// Hash commits to all but RootLeaders and RootRelays, so it does not change when the epoch opens (P5).
func (a *Assignment) Hash() protocol.Hash {
	return crypto.SumEncoding(crypto.DomainAssignment, func(c *codec.Codec) { new(stateCoder).codeCommittees(c, a) })
}

// GetRootLeader returns the leader of run, which counts from 1.
func (a *Assignment) GetRootLeader(run uint64) protocol.ValidatorID {
	return a.RootLeaders[(run-1)%uint64(len(a.RootLeaders))]
}

// FindShard returns the shard whose committee includes id.
func (a *Assignment) FindShard(id protocol.ValidatorID) (protocol.ShardID, bool) {
	for shard, committee := range a.Shards {
		if committee.HasMember(id) {
			return protocol.ShardID(shard), true
		}
	}
	return 0, false
}

func deriveSeed(entropy []byte) assignment.Seed {
	return assignment.Seed(crypto.Sum(crypto.DomainEpochSeed, entropy))
}

// computeGenesisAssignment assigns every cohort. The network ID is its seed: the genesis is trusted anyway.
func computeGenesisAssignment(s *State) *Assignment {
	seed, shardByValidator := deriveSeed(s.Network[:]), make([]protocol.ShardID, len(s.Validators))
	for cohort := range s.Parameters.CohortCount {
		assignCohort(s, seed, cohort, make([]int, len(s.Shards)), shardByValidator)
	}
	spreadAddresses(s, shardByValidator, func(v *Validator) (isMover, hasAddress bool) { return true, v.PeerAddress != "" })
	return newAssignment(s, 0, seed, shardByValidator)
}

// computeNextAssignment assigns one cohort, by scores that were frozen before seed was known (S12).
func computeNextAssignment(s *State, seed assignment.Seed) *Assignment {
	shardByValidator := make([]protocol.ShardID, len(s.Validators))
	for shard, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			shardByValidator[id] = protocol.ShardID(shard)
		}
	}
	epoch := s.Epoch + 1
	cohort := assignment.GetMovingCohort(epoch, s.Parameters.CohortCount)
	assignCohort(s, seed, cohort, countStayers(s, cohort), shardByValidator)
	spreadAddresses(s, shardByValidator, func(v *Validator) (isMover, hasAddress bool) { return v.Cohort == cohort, !v.Membership.IsOutboundOnly })
	return newAssignment(s, epoch, seed, shardByValidator)
}

// spreadAddresses applies assignment.SpreadAddresses to the entries of shardByValidator that belong to movers.
func spreadAddresses(s *State, shardByValidator []protocol.ShardID, classify func(*Validator) (isMover, hasAddress bool)) {
	var movers []protocol.ValidatorID
	var shards []protocol.ShardID
	var moverAddresses []bool
	stayerAddressCounts := make([]int, len(s.Shards))
	for _, id := range listSeated(s) {
		if isMover, hasAddress := classify(&s.Validators[id]); isMover {
			movers, shards, moverAddresses = append(movers, id), append(shards, shardByValidator[id]), append(moverAddresses, hasAddress)
		} else if hasAddress {
			stayerAddressCounts[shardByValidator[id]]++
		}
	}
	assignment.SpreadAddresses(shards, moverAddresses, stayerAddressCounts)
	for index, id := range movers {
		shardByValidator[id] = shards[index]
	}
}

// assignCohort overwrites the entries of shardByValidator that belong to cohort.
func assignCohort(s *State, seed assignment.Seed, cohort int, stayerCounts []int, shardByValidator []protocol.ShardID) {
	var members []assignment.Candidate
	seatOffset := 0
	for _, id := range listSeated(s) {
		switch other := s.Validators[id].Cohort; {
		case other == cohort:
			members = append(members, assignment.Candidate{ID: id, Score: s.Validators[id].StratumScore})
		case other < cohort:
			seatOffset++
		}
	}
	seed = seed.Derive(labelCohorts).Derive(uint64(cohort))
	shards := assignment.AssignCohort(seed, members, s.ShardPlan.assignedCount, seatOffset)
	assignment.BalanceSizes(shards, stayerCounts[:s.ShardPlan.assignedCount], seatOffset)
	for index, shard := range shards {
		shardByValidator[members[index].ID] = shard
	}
}

func newAssignment(s *State, epoch protocol.Epoch, seed assignment.Seed, shardByValidator []protocol.ShardID) *Assignment {
	registry := listSeated(s)
	membersByShard := make([][]protocol.ValidatorID, s.Parameters.ShardCount)
	for _, id := range registry {
		shard := shardByValidator[id]
		membersByShard[shard] = append(membersByShard[shard], id)
	}
	rootSize := s.Parameters.GetRootSize(len(registry))
	registry = slices.DeleteFunc(registry, func(id protocol.ValidatorID) bool { return s.Validators[id].Membership.SkipsRoot })
	rootMembers := assignment.SampleRoot(seed.Derive(LabelRoot), listCandidates(s, registry), min(rootSize, len(registry)), s.absenteeCount)
	result := &Assignment{Epoch: epoch, Seed: seed, Root: newCommittee(s.Validators, rootMembers)}
	for _, members := range membersByShard {
		result.Shards = append(result.Shards, newCommittee(s.Validators, members))
	}
	return result
}

func newCommittee(registry []Validator, members []protocol.ValidatorID) *protocol.Committee {
	committee := &protocol.Committee{Members: members, Keys: make([]crypto.BLSPublicKey, len(members))}
	for seat, id := range members {
		committee.Keys[seat] = registry[id].VotingKey
	}
	return committee
}

// withRootRoles returns a copy of next whose root leaders and relays are drawn from the candidates of s.
func withRootRoles(s *State, next Assignment) *Assignment {
	next.RootLeaders, next.RootRelays = s.schedule.DrawRootLeaders(s, &next), s.schedule.DrawRootRelays(s, &next)
	return &next
}

func listCandidates(s *State, ids []protocol.ValidatorID) []assignment.Candidate {
	candidates := make([]assignment.Candidate, len(ids))
	for index, id := range ids {
		candidates[index] = assignment.Candidate{ID: id, Score: s.Validators[id].Score}
	}
	return candidates
}
