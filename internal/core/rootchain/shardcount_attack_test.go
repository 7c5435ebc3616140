package rootchain_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/assignmentmodel"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

var attackSeedCount = flag.Uint64("attack-seeds", 1, "runs from 64 to 4,000 to 2,000 seats under each strategy")

// attackTally holds the highest shares that attackers had in any epoch, and counts the epochs of all committees.
type attackTally struct {
	committeeShare, rootShare, seatShare float64
	committeeCount, overThirdCount       int
	overThirdBound                       float64 // The expected overThirdCount if each committee's attackers were binomial.
}

func (a *attackTally) addEpoch(t *testing.T, s *rootchain.State, attack *assignmentmodel.Attack) {
	var seatCount, attackerCount int
	for shard, committee := range s.Assignment.Shards {
		count, size := attack.CountAttackers(committee.Members), committee.Size()
		if seatCount, attackerCount = seatCount+size, attackerCount+count; shard >= len(s.ListOpenShards()) {
			continue
		}
		require.Less(t, count, protocol.ShardQuorum(size), "epoch %d, shard %d", s.Epoch, shard)
		a.committeeShare, a.committeeCount = max(a.committeeShare, float64(count)/float64(size)), a.committeeCount+1
		a.overThirdBound += forgeryCase{seatCounts: [4]int{size}, shares: [4]float64{protocol.AssumedAttackerShare}}.sumTail(protocol.CountOverThird(size))
		if count >= protocol.CountOverThird(size) {
			a.overThirdCount++
		}
	}
	root := s.Assignment.Root
	require.Less(t, attack.CountAttackers(root.Members), protocol.CountOverThird(root.Size()), "epoch %d", s.Epoch)
	a.rootShare = max(a.rootShare, float64(attack.CountAttackers(root.Members))/float64(root.Size()))
	a.seatShare = max(a.seatShare, float64(attackerCount)/float64(seatCount))
}

func (a *attackTally) runAttack(t *testing.T, strategy string, seed uint64) {
	attack, err := assignmentmodel.NewAttack(assignmentmodel.Options{
		Strategy: strategy, ValidatorCount: 4000, AttackerShare: protocol.AssumedAttackerShare, UnreliableShare: 0.1, Seed: seed,
	})
	require.NoError(t, err)
	m := newSeatModel(t, 0)
	s := m.state
	m.checkEpoch = func() {
		attack.ChooseScores(s)
		a.addEpoch(t, s, attack)
	}
	requestExits := func(ids []protocol.ValidatorID) {
		for _, id := range ids {
			s.Validators[id].Membership.IsExitRequested = true
		}
	}
	m.advanceUntil(4000, 40, func() {
		seatCount, waitingCount := s.CountValidators(rootchain.Seated), s.CountValidators(rootchain.Waiting)
		if seatCount < 3900 { // Rejoins take a part of the admissions, and end in time for the last seats.
			requestExits(attack.ListRejoiners(s, seatCount/200))
		}
		m.addJoiners(min(50-waitingCount, 4000-seatCount-waitingCount))
	})
	// The root takes exits by ID. If all were requested at once, the latest joiners would gain a share beyond the assumption.
	leavers := attack.ListLeavers(s)
	m.advanceUntil(2000, 22, func() {
		const maxPendingCount = 200
		requestExits(leavers[:min(4000-s.CountValidators(rootchain.Seated)+maxPendingCount, len(leavers))])
	})
}

// Samples cannot show a risk of 1e-9. They check the premise of its computation: that no strategy beats the binomial tail.
func TestS27NoStrategyGainsFromTheChangeFrom64To4000To2000Seats(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for _, strategy := range assignmentmodel.ListStrategies() {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			var tally attackTally
			for seed := range *attackSeedCount {
				tally.runAttack(t, strategy, seed)
			}
			t.Logf("%+v", tally)
			require.LessOrEqual(t, float64(tally.overThirdCount), 2*tally.overThirdBound+10)
		})
	}
}
