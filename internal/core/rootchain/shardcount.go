package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// retirementPercent of Parameters.CommitteeSize is the mean committee size below which the highest shard retires.
	retirementPercent = 90
	// minSizePercent of Parameters.CommitteeSize is the size of a committee at which exits wait for that retirement.
	minSizePercent = 75
	// riskMargin divides the risk that a changing network allows. The cohorts then have unequal parts in a committee, and attackers
	// can concentrate in those with the largest.
	riskMargin = 10
)

// ShardPhase is a step of a change of the number of active shards.
type ShardPhase uint8

// One shard changes at a time: the lowest inactive one, or the highest active one.
const (
	PhaseSteady ShardPhase = iota
	// PhaseFilling gives the next shard a part of each cohort. It stays inactive, because a partial committee could forge credits.
	PhaseFilling
	// PhaseEmptying moves all slots out of the highest shard.
	PhaseEmptying
	// PhaseClosing lasts from the deactivation of that shard until its last block is final.
	PhaseClosing
)

// ShardPlan is the state of the changes of the number of active shards.
type ShardPlan struct {
	Phase ShardPhase
	// IsBalancing is set from an activation until the active shards have even numbers of slots.
	IsBalancing bool
	// AbortCount is the number of aborted moves that no completed one has made up for. Each halves the next moves.
	AbortCount int

	fullEpoch     protocol.Epoch // The first one in which each cohort has members in the shard of PhaseFilling.
	assignedCount int            // The shards among which the next cohort is divided. It is fixed before the seed (S12).
}

// maxAbortCount leaves a move one slot.
const maxAbortCount = 8

// Code implements codec.Value.
func (p *ShardPlan) Code(c *codec.Codec) {
	codec.Enum(c, &p.Phase, PhaseClosing)
	c.Bool(&p.IsBalancing)
	codec.Enum(c, &p.AbortCount, maxAbortCount)
	codec.Uint(c, &p.fullEpoch)
	codec.Enum(c, &p.assignedCount, protocol.MaxShards)
}

// CountActiveShards returns the number of shards that may own slots.
func (s *State) CountActiveShards() int { return len(s.Shards) - s.Slots.InactiveCount }

// ListOpenShards returns the records of the shards whose blocks the root records: the active ones, and one in PhaseClosing.
func (s *State) ListOpenShards() []*ShardRecord {
	if count := s.CountActiveShards(); count == len(s.Shards) || s.Shards[count].IsClosed {
		return s.Shards[:count]
	}
	return s.Shards[:s.CountActiveShards()+1]
}

// CountDestinations returns the number of shards that may receive slots.
func (s *State) CountDestinations() int {
	if s.ShardPlan.Phase == PhaseEmptying {
		return s.CountActiveShards() - 1
	}
	return s.CountActiveShards()
}

// areSizesSafe reports whether committees with sizes, among seatCount seats, are within the forgery bound and minSizePercent.
func areSizesSafe(parameters *protocol.Parameters, seatCount int, sizes []int) bool {
	if len(sizes) > 1 && slices.Min(sizes) < parameters.CommitteeSize*minSizePercent/100 {
		return false
	}
	maxRisk := protocol.MaxEpochRisk
	if parameters.CommitteeSize > 0 {
		maxRisk /= riskMargin
	}
	return parameters.Development || protocol.ComputeForgeryRisk(seatCount, sizes, protocol.AssumedAttackerShare) <= maxRisk
}

// divideSeats returns sizes after an assignment of seatCount seats, which are divided evenly, with the remainder to the smallest.
// Among equal ones it prefers the last, so that a committee that is filling up never raises the result of another.
func divideSeats(sizes []int, seatCount int) []int {
	order, divided := make([]int, len(sizes)), slices.Clone(sizes)
	for index := range order {
		order[index] = len(sizes) - 1 - index
	}
	slices.SortStableFunc(order, func(a, b int) int { return sizes[a] - sizes[b] })
	for rank, index := range order {
		divided[index] += (seatCount + len(sizes) - 1 - rank) / len(sizes)
	}
	return divided
}

// canSustain reports whether seatCount seats need no retirement from shardCount committees. A further exit must be
// possible, or else leavers would wait for a retirement that never starts.
func canSustain(parameters *protocol.Parameters, seatCount, shardCount int) bool {
	return shardCount == 1 || seatCount*100 >= shardCount*parameters.CommitteeSize*retirementPercent &&
		areSizesSafe(parameters, seatCount-1, divideSeats(make([]int, shardCount), seatCount-1))
}

// canGrowTo leaves a margin to canSustain, so that a few joins and exits cannot alternate the count.
func canGrowTo(parameters *protocol.Parameters, seatCount, shardCount int) bool {
	return shardCount <= parameters.ShardCount && seatCount >= shardCount*parameters.CommitteeSize &&
		canSustain(parameters, seatCount-seatCount*(100-retirementPercent)/100, shardCount)
}

// planShardCount runs when s.Epoch has opened, on copies of all records, and before the seats change.
func planShardCount(s *State) {
	plan, parameters, seatCount := &s.ShardPlan, &s.Parameters, s.CountValidators(Seated)
	if parameters.CommitteeSize == 0 {
		return
	}
	switch activeCount := s.CountActiveShards(); {
	case plan.Phase == PhaseFilling && !canSustain(parameters, seatCount, activeCount+1):
		plan.Phase = PhaseSteady
	case plan.Phase == PhaseFilling && s.Epoch >= plan.fullEpoch && canActivateShard(s, seatCount):
		activateShard(s)
	case plan.Phase == PhaseEmptying && canGrowTo(parameters, seatCount, activeCount):
		plan.Phase, plan.IsBalancing = PhaseSteady, true
	}
	switch activeCount := s.CountActiveShards(); {
	case plan.Phase != PhaseSteady:
	case !canSustain(parameters, seatCount, activeCount):
		plan.Phase = PhaseEmptying
	case canGrowTo(parameters, seatCount, activeCount+1):
		plan.Phase, plan.fullEpoch = PhaseFilling, s.Epoch+protocol.Epoch(parameters.CohortCount)
	}
	if plan.assignedCount = len(s.ListOpenShards()); plan.Phase == PhaseFilling {
		plan.assignedCount++
	}
	assignArchives(s)
}

// canActivateShard also requires that each active shard has restarted its streams with every inactive one.
func canActivateShard(s *State, seatCount int) bool {
	var sizes []int
	for _, committee := range s.Assignment.Shards[:s.CountActiveShards()+1] {
		sizes = append(sizes, committee.Size())
	}
	isOutdated := func(record *ShardRecord) bool { return record.Head.Slots.InactiveCount != s.Slots.InactiveCount }
	return slices.Min(sizes) > 0 && areSizesSafe(&s.Parameters, seatCount, sizes) && !slices.ContainsFunc(s.ListOpenShards(), isOutdated) &&
		(s.Slots.Version > 0 || len(s.Slots.Moves) == 0)
}

func activateShard(s *State) {
	record := s.Shards[s.CountActiveShards()]
	if s.Slots.InactiveCount--; s.Slots.Version == 0 { // A client derives the table of version 0 from a header's active count.
		s.Slots.Version, s.Slots.Changes = 1, []protocol.SlotChange{{}}
	}
	s.ShardPlan.Phase, s.ShardPlan.IsBalancing = PhaseSteady, true
	record.IsClosed, record.ProgressTime, record.progressed = false, s.Timestamp, s.now
	startFirstTerm(s, record)
}

// advanceShardPlan runs at the end of each block, after the moves.
func advanceShardPlan(s *State) {
	if plan := &s.ShardPlan; plan.Phase == PhaseEmptying && isHighestShardDrained(s) {
		plan.Phase = PhaseClosing
		s.Slots.InactiveCount++
	}
}

// isHighestShardDrained reports whether the highest active shard holds nothing, and can neither send nor receive a credit.
func isHighestShardDrained(s *State) bool {
	records := s.ListOpenShards()
	highest := records[len(records)-1]
	shard := highest.Head.Shard
	hasWork := func(record *ShardRecord) bool {
		head := record.Head
		return head.Slots.Version != s.Slots.Version || head.Slots.InactiveCount != s.Slots.InactiveCount ||
			head.Sent[shard] != highest.Head.Cursors[head.Shard] || head.Cursors[shard] != highest.Head.Sent[head.Shard]
	}
	return len(s.Slots.Moves)+len(highest.funds.payouts)+len(highest.funds.deposits) == 0 &&
		!slices.ContainsFunc(records, hasWork) && !slices.Contains(s.Slots.SlotTable[:], shard)
}

// closeShard takes the record of a shard whose head is inactive. It keeps the number of the last published term, so that
// none is used twice, and a committee for the archive of its blocks.
func closeShard(s *State, record *ShardRecord) {
	term := record.Term
	term.Number = record.getLastTerm().Number
	*record = ShardRecord{
		Head: record.Head, HeadHash: record.HeadHash, ProgressTime: record.ProgressTime, IsClosed: true, Term: term, Ready: record.Ready,
		Checkpoints: []*protocol.ShardHeader{record.Head}, outboxes: record.outboxes, evidence: record.evidence, funds: record.funds,
	}
	s.ShardPlan.Phase = PhaseSteady
}

// assignArchives lets an active committee replace the archive's holders of a closed shard, until its blocks have expired (S16).
func assignArchives(s *State) {
	openCount := len(s.ListOpenShards())
	for _, record := range s.Shards[openCount:] {
		if record.Head.Height > 0 && s.GetHistoryTime().Sub(record.ProgressTime) < protocol.HistoryRetention {
			committee := s.Assignment.Shards[int(record.Head.Shard)%openCount]
			record.Term.Epoch, record.Term.Committee, record.Term.Leader = s.Epoch, committee, committee.Members[0]
		}
	}
}

// hasIdleSeat reports whether validator id is assigned to a shard without blocks, and so has no votes that show it running.
func hasIdleSeat(s *State, id protocol.ValidatorID) bool {
	return slices.ContainsFunc(s.Assignment.Shards[len(s.ListOpenShards()):], func(committee *protocol.Committee) bool { return committee.HasMember(id) })
}

// DescribeShardPlan names the change of the number of committees that is in progress, or returns "".
func DescribeShardPlan(s *State) string {
	plan, activeCount := &s.ShardPlan, s.CountActiveShards()
	slotCounts := s.Slots.CountSlots(activeCount)
	switch {
	case plan.Phase == PhaseFilling:
		return fmt.Sprintf("committee %d has %d members, and starts no sooner than epoch %d", activeCount, s.Assignment.Shards[activeCount].Size(), plan.fullEpoch)
	case plan.Phase == PhaseEmptying:
		return fmt.Sprintf("committee %d retires, and has %d slots left", activeCount-1, slotCounts[activeCount-1])
	case plan.Phase == PhaseClosing:
		return fmt.Sprintf("committee %d finalizes its last block", activeCount)
	case plan.IsBalancing:
		return fmt.Sprintf("slots are moving until each committee has about %d; they have from %d to %d", protocol.SlotCount/activeCount, slices.Min(slotCounts), slices.Max(slotCounts))
	}
	return ""
}
