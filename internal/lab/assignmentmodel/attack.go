package assignmentmodel

import (
	"math/rand/v2"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// Attack plays a strategy against a root state whose seats and committees change. Attackers take each new seat that
// their share allows.
type Attack struct {
	options    Options
	strategy   strategy
	random     *rand.Rand
	machines   []machine // By validator ID, modulo their number.
	isAttacker map[protocol.ValidatorID]bool
}

// NewAttack reads the Strategy, the shares, the Seed and the ValidatorCount of options.
func NewAttack(options Options) (*Attack, error) {
	strategy, err := findByName("strategy", options.Strategy, getStrategies())
	random := rand.New(rand.NewPCG(options.Seed, 0))
	return &Attack{options, strategy, random, drawMachines(options, random), map[protocol.ValidatorID]bool{}}, err
}

// CountAttackers returns the attackers among ids.
func (a *Attack) CountAttackers(ids []protocol.ValidatorID) (count int) {
	for _, id := range ids {
		if a.isAttacker[id] {
			count++
		}
	}
	return count
}

// ChooseScores takes the state with which an epoch has opened. It replaces the stratum scores that were frozen then.
func (a *Attack) ChooseScores(s *rootchain.State) {
	n := &network{random: a.random, scorer: scorer{a.random, s.Parameters.WindowEpochs}, epoch: s.Epoch, cohorts: make([][]validator, s.Parameters.CohortCount)}
	idsByCohort := make([][]protocol.ValidatorID, len(n.cohorts))
	committees := map[protocol.ValidatorID]int{}
	for shard, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			cohort := s.Validators[id].Cohort
			idsByCohort[cohort], committees[id], n.committeeCount = append(idsByCohort[cohort], id), shard, shard+1
		}
	}
	for cohort, ids := range idsByCohort {
		a.takeNewSeats(ids, a.getCohortShare(cohort, len(idsByCohort)))
		for _, id := range ids {
			n.cohorts[cohort] = append(n.cohorts[cohort], validator{
				machine: a.machines[int(id)%len(a.machines)], isAttacker: a.isAttacker[id], committee: committees[id],
				registeredEpochs: s.Parameters.WindowEpochs - s.Validators[id].ProbationEpochs,
			})
		}
	}
	n.strategy = a.strategy
	moving := n.getMovingCohort()
	n.updateScores(n.cohorts[moving])
	for index, id := range idsByCohort[moving] {
		s.Validators[id].StratumScore = n.cohorts[moving][index].score
	}
}

// getCohortShare lets a strategy with chooseCohorts time its joins as shiftAttackers places them.
func (a *Attack) getCohortShare(cohort, cohortCount int) float64 {
	switch shifted := a.options.AttackerShare * shiftedAttackerPercent / 100; {
	case a.strategy.chooseCohorts == nil:
		return a.options.AttackerShare
	case cohort == 0:
		return a.options.AttackerShare + shifted*float64(cohortCount-1)
	default:
		return a.options.AttackerShare - shifted
	}
}

func (a *Attack) takeNewSeats(cohort []protocol.ValidatorID, share float64) {
	vacancyCount := int(share*float64(len(cohort))) - a.CountAttackers(cohort)
	for _, index := range a.random.Perm(len(cohort)) {
		if _, isKnown := a.isAttacker[cohort[index]]; !isKnown {
			a.isAttacker[cohort[index]], vacancyCount = vacancyCount > 0, vacancyCount-1
		}
	}
}

// ListRejoiners returns at most maxCount attackers that exit to take a new draw: those of the next cohort to move that are outside the target.
func (a *Attack) ListRejoiners(s *rootchain.State, maxCount int) (ids []protocol.ValidatorID) {
	for shard, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			isNext := s.Validators[id].Cohort == assignment.GetMovingCohort(s.Epoch+2, s.Parameters.CohortCount)
			if a.strategy.changeMembership != nil && shard != targetCommittee && isNext && a.isAttacker[id] && len(ids) < maxCount {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// ListLeavers returns half of the seated attackers and half of the others, in random order. The attackers in the target stay.
func (a *Attack) ListLeavers(s *rootchain.State) []protocol.ValidatorID {
	byClass := map[bool][]protocol.ValidatorID{}
	seatCount := s.CountValidators(rootchain.Seated)
	for _, index := range a.random.Perm(len(s.Validators)) {
		id := protocol.ValidatorID(index)
		if s.Validators[id].Membership.Status == rootchain.Seated && (!a.isAttacker[id] || !s.Assignment.Shards[targetCommittee].HasMember(id)) {
			byClass[a.isAttacker[id]] = append(byClass[a.isAttacker[id]], id)
		}
	}
	attackerCount := (seatCount - len(byClass[false]) + 1) / 2
	leavers := slices.Concat(byClass[true][:attackerCount], byClass[false][:seatCount/2-attackerCount])
	a.random.Shuffle(len(leavers), func(first, second int) { leavers[first], leavers[second] = leavers[second], leavers[first] })
	return leavers
}
