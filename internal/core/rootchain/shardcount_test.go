package rootchain_test

import (
	"cmp"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

var limitsAdmissions = flag.Bool("production-admissions", false, "grow at the rate of a production network, which takes 10 times as many epochs")

// seatModel runs the root's rules for seats and committees with production parameters, one epoch at a time.
type seatModel struct {
	t          *testing.T
	state      *rootchain.State
	joinerInfo protocol.ValidatorInfo
	// The highest risks of any epoch, with attackers spread over the cohorts evenly, or at their best.
	evenRisk, concentratedRisk float64
	minSize                    int
	tails                      map[forgeryCase]float64
	checkEpoch                 func() // By default checkRisk.
}

// forgeryCase holds, by cohort, the members of one committee and the attackers' share.
type forgeryCase struct {
	seatCounts [4]int
	shares     [4]float64
}

func newSeatModel(t *testing.T, admissionInterval time.Duration) *seatModel {
	shape := genesis.Shape{CommitteeCount: 1, CommitteeSize: genesis.ProductionCommitteeSize, HasProductionDefaults: true}
	network := rootchaintest.NewNetwork(1, protocol.MinProductionValidators, shape.GetParameters(protocol.MinProductionValidators))
	state := network.NewGenesisState()
	state.Parameters.Development, state.Parameters.AdmissionInterval = false, admissionInterval
	m := &seatModel{t: t, state: state, joinerInfo: state.Validators[0].ValidatorInfo, minSize: math.MaxInt, tails: map[forgeryCase]float64{}}
	m.checkEpoch = m.checkRisk
	return m
}

func (m *seatModel) addJoiners(count int) {
	s := m.state
	for range count {
		s.Validators = append(s.Validators, rootchain.Validator{
			ValidatorInfo: m.joinerInfo, ProbationEpochs: s.Parameters.WindowEpochs,
			Membership: rootchain.Membership{Status: rootchain.Waiting, JoinHeight: s.Height + 1, QueueEpoch: s.Epoch},
		})
	}
}

// advanceEpoch lets each retirement take two epochs.
func (m *seatModel) advanceEpoch() {
	rootchain.SkipEpoch(m.state, m.state.Parameters.EpochDuration, m.state.Epoch%2 == 0)
	m.checkEpoch()
}

func (m *seatModel) checkRisk() {
	s := m.state
	var sizes []int
	var cohortSizes [4]int
	seatCounts := make([][4]int, len(s.Shards))
	for shard, committee := range s.Assignment.Shards {
		for _, id := range committee.Members {
			seatCounts[shard][s.Validators[id].Cohort]++
			cohortSizes[s.Validators[id].Cohort]++
		}
		sizes = append(sizes, committee.Size())
	}
	seatCount, openCount := cohortSizes[0]+cohortSizes[1]+cohortSizes[2]+cohortSizes[3], len(s.ListOpenShards())
	forkRisk := s.Parameters.ComputeRisk(seatCount, protocol.AssumedAttackerShare).RootFork
	evenRisk := forkRisk + protocol.ComputeForgeryRisk(seatCount, sizes[:openCount], protocol.AssumedAttackerShare)
	concentratedRisk := forkRisk
	for _, counts := range seatCounts[:openCount] {
		concentratedRisk += m.computeWorstTail(counts, cohortSizes, protocol.CountAttackers(seatCount, protocol.AssumedAttackerShare))
	}
	require.LessOrEqual(m.t, max(evenRisk, concentratedRisk), protocol.MaxEpochRisk, "epoch %d has committees of %v", s.Epoch, sizes[:openCount])
	m.evenRisk, m.concentratedRisk = max(m.evenRisk, evenRisk), max(m.concentratedRisk, concentratedRisk)
	if openCount > 1 {
		m.minSize = min(m.minSize, slices.Min(sizes[:openCount]))
	}
}

// computeWorstTail lets attackers concentrate in the cohorts of which the committee has the largest parts. Within a cohort,
// no choice of scores has a larger tail than the binomial one (package assignment).
func (m *seatModel) computeWorstTail(seatCounts, cohortSizes [4]int, attackerCount int) (tail float64) {
	const stepCount, shareResolution = 8, 200
	order := []int{0, 1, 2, 3}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(seatCounts[b]*cohortSizes[a], seatCounts[a]*cohortSizes[b]) })
	for cohortCount := 1; cohortCount < len(order); cohortCount++ {
		preferredSize := 0
		for _, cohort := range order[:cohortCount] {
			preferredSize += cohortSizes[cohort]
		}
		for step := range stepCount + 1 {
			next, movedShare := forgeryCase{}, float64(step)/stepCount
			for rank, cohort := range order {
				share := protocol.AssumedAttackerShare * (1 - movedShare)
				if rank < cohortCount {
					share += movedShare * float64(attackerCount) / float64(max(preferredSize, 1))
				}
				next.seatCounts[rank], next.shares[rank] = seatCounts[cohort], min(math.Round(share*shareResolution)/shareResolution, 1)
			}
			if _, isKnown := m.tails[next]; !isKnown {
				m.tails[next] = next.computeTail(attackerCount)
			}
			tail = max(tail, m.tails[next])
		}
	}
	return tail
}

// computeTail returns the probability that the attackers have a quorum.
func (c forgeryCase) computeTail(attackerCount int) float64 {
	quorum := protocol.ShardQuorum(c.seatCounts[0] + c.seatCounts[1] + c.seatCounts[2] + c.seatCounts[3])
	if attackerCount < quorum {
		return 0
	}
	return c.sumTail(quorum)
}

// sumTail returns the probability of at least minCount attackers.
func (c forgeryCase) sumTail(minCount int) (tail float64) {
	probabilities := []float64{1} // By the number of attackers.
	for cohort, share := range c.shares {
		for range c.seatCounts[cohort] {
			probabilities = append(probabilities, 0)
			for count := len(probabilities) - 1; count > 0; count-- {
				probabilities[count] = probabilities[count]*(1-share) + probabilities[count-1]*share
			}
			probabilities[0] *= 1 - share
		}
	}
	for _, probability := range probabilities[minCount:] {
		tail += probability
	}
	return tail
}

func (m *seatModel) advanceUntil(seatCount, shardCount int, beforeEpoch func()) {
	s, startTime := m.state, m.state.Timestamp
	for end := s.Epoch + 5000; s.CountValidators(rootchain.Seated) != seatCount || s.CountActiveShards() != shardCount; m.advanceEpoch() {
		require.Less(m.t, s.Epoch, end, "%d seats and %d committees", s.CountValidators(rootchain.Seated), s.CountActiveShards())
		beforeEpoch()
	}
	m.t.Logf("%d seats and %d committees after %v", seatCount, shardCount, s.Timestamp.Sub(startTime))
	if m.evenRisk > 0 {
		m.t.Logf("smallest committee %d; highest risk %.2g, or %.2g with concentrated attackers", m.minSize, m.evenRisk, m.concentratedRisk)
	}
}

func TestS27EveryEpochKeepsTheRiskBoundFrom64To4000To2000Seats(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	m := newSeatModel(t, 0)
	if *limitsAdmissions {
		m = newSeatModel(t, genesis.ProductionEpochDuration)
	}
	s := m.state
	m.advanceUntil(4000, 40, func() { m.addJoiners(min(50-s.CountValidators(rootchain.Waiting), 4000-len(s.Validators))) })
	for id := range 2000 {
		s.Validators[2*id].Membership.IsExitRequested = true
	}
	m.advanceUntil(2000, 22, func() {})
}

// Leavers of one cohort shrink it to a fraction of the others, which then make up most of each committee.
func TestS27ExitsOfWholeCohortsKeepTheRiskBound(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	m := newSeatModel(t, 0)
	s := m.state
	m.advanceUntil(600, 6, func() { m.addJoiners(600 - len(s.Validators)) })
	leaverCount := 0
	for id := range s.Validators {
		if s.Validators[id].Cohort > 0 {
			s.Validators[id].Membership.IsExitRequested = true
			leaverCount++
		}
	}
	m.advanceUntil(600-leaverCount, 1, func() {})
}

func TestS13AdmissionsFollowTimeAndNotEpochs(t *testing.T) {
	m := newSeatModel(t, time.Hour)
	s := m.state
	m.addJoiners(100)
	for range 100 {
		rootchain.SkipEpoch(s, 6*time.Minute, false)
	}
	require.InDelta(t, protocol.MinProductionValidators+10+3, s.CountValidators(rootchain.Seated), 1, "10 hours, and the credit of one rotation")
	require.ErrorContains(t, rootchain.CheckAdmission(s, 163), "admits one new validator every 1h0m0s")
}
