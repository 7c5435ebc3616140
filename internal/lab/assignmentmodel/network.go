package assignmentmodel

import (
	"math/rand/v2"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/protocol"
)

// noCommittee is the committee of a validator whose cohort is about to be assigned.
const noCommittee = -1

// validator is one seat. A validator that exits and rejoins keeps its entry and loses its history.
type validator struct {
	machine           machine
	score             reputation.Score
	isAttacker        bool
	committee         int
	previousCommittee int
	registeredEpochs  int
}

// committeeTotals holds the sums over the members of one committee.
type committeeTotals struct {
	seatCount, attackerCount, trust, workShare, capacity int
}

func (t *committeeTotals) addMember(v *validator) {
	t.seatCount++
	t.trust += int(v.score.Trust)
	t.workShare += int(v.score.WorkShare)
	t.capacity += int(v.score.Capacity)
	if v.isAttacker {
		t.attackerCount++
	}
}

// network is the registry and the assignment of the current epoch.
type network struct {
	rule           rule
	strategy       strategy
	random         *rand.Rand
	scorer         scorer
	committeeCount int
	cohorts        [][]validator
	epoch          protocol.Epoch
}

// newNetwork returns a network in which every validator has a full window of evidence and a seat.
func newNetwork(options Options, rule rule, strategy strategy) *network {
	parameters, random := options.getParameters(), rand.New(rand.NewPCG(options.Seed, 0))
	n := &network{
		rule: rule, strategy: strategy, random: random, scorer: scorer{random, parameters.WindowEpochs},
		committeeCount: options.CommitteeCount, cohorts: make([][]validator, parameters.CohortCount),
	}
	attackerCount := protocol.CountAttackers(options.ValidatorCount, options.AttackerShare)
	for id, machine := range drawMachines(options, random) {
		cohort := &n.cohorts[id%len(n.cohorts)]
		*cohort = append(*cohort, validator{
			machine: machine, isAttacker: id < attackerCount,
			committee: noCommittee, registeredEpochs: parameters.WindowEpochs,
		})
	}
	if strategy.chooseCohorts != nil {
		strategy.chooseCohorts(n)
	}
	for _, cohort := range n.cohorts {
		// Equal scores are ranked by index, which must not reveal who is an attacker.
		random.Shuffle(len(cohort), func(a, b int) { cohort[a], cohort[b] = cohort[b], cohort[a] })
		n.updateScores(cohort)
	}
	for range n.cohorts {
		n.advanceEpoch()
	}
	return n
}

// advanceEpoch assigns the next moving cohort, and then scores it. As on the root chain, those scores
// select the strata of the cohort's next assignment, a full rotation later.
func (n *network) advanceEpoch() {
	n.epoch++
	for _, cohort := range n.cohorts {
		for index := range cohort {
			cohort[index].previousCommittee = cohort[index].committee
			cohort[index].registeredEpochs++
		}
	}
	if n.strategy.changeMembership != nil {
		n.strategy.changeMembership(n)
	}
	movers := n.cohorts[n.getMovingCohort()]
	for index := range movers {
		movers[index].committee = noCommittee
	}
	if n.rule.readsLatestScores {
		n.strategy.chooseScores(n, movers)
	}
	n.rule.assignCohort(n, movers)
	n.updateScores(movers)
}

func (n *network) updateScores(cohort []validator) {
	for index := range cohort {
		v := &cohort[index]
		v.score = n.scorer.drawScore(v.machine, v.registeredEpochs)
	}
	n.strategy.chooseScores(n, cohort)
}

func (n *network) getMovingCohort() int { return assignment.GetMovingCohort(n.epoch, len(n.cohorts)) }

// getSeatOffset returns the seatOffset of assignment.AssignCohort for the moving cohort.
func (n *network) getSeatOffset() (offset int) {
	for _, cohort := range n.cohorts[:n.getMovingCohort()] {
		offset += len(cohort)
	}
	return offset
}

// sumCommittees returns the totals of the validators that have a seat, by committee.
func (n *network) sumCommittees() []committeeTotals {
	totals := make([]committeeTotals, n.committeeCount)
	for _, cohort := range n.cohorts {
		for index := range cohort {
			if v := &cohort[index]; v.committee != noCommittee {
				totals[v.committee].addMember(v)
			}
		}
	}
	return totals
}

// countMoved returns the number of validators whose committee differs from the previous epoch's.
func (n *network) countMoved() (count int) {
	for _, cohort := range n.cohorts {
		for index := range cohort {
			if cohort[index].committee != cohort[index].previousCommittee {
				count++
			}
		}
	}
	return count
}
