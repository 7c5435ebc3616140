package simulator

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// startQuietSimulation starts a network with fees and bonds of 3,000, into which the injector brings no faults.
func startQuietSimulation(t *testing.T, seed uint64, c configuration) *simulation {
	world := hosttest.NewWorld(seed)
	s := &simulation{configuration: c, world: world, random: world.Random(), logger: newLogger(world, nil), isHealing: true}
	require.NoError(t, s.startNetwork(seed))
	return s
}

func newQuietConfiguration(networkShape shape) configuration {
	return configuration{shape: networkShape, epochDuration: 4 * time.Second, fee: 3, creditBacklog: protocol.MaxBlockCredits, linkDelay: time.Millisecond}
}

// startProvenTwins returns a run in which twinCount of one committee's 6 members have proofs against them within a window.
// A twin whose first term fails without a proof is excluded, and signs no conflict, so some seeds have fewer.
func startProvenTwins(t *testing.T, twinCount int) *simulation {
	for seed := uint64(1); ; seed++ {
		require.Less(t, seed, uint64(20))
		c := newQuietConfiguration(shape{12, 2, 12})
		initial, err := c.buildGenesis(seed)
		require.NoError(t, err)
		c.twins = schedule.NewGenesisState(initial.Genesis).Assignment.Shards[0].Members[:twinCount]
		s := startQuietSimulation(t, seed, c)
		areProven := func() bool {
			return !slices.ContainsFunc(c.twins, func(id protocol.ValidatorID) bool { return !s.chain.GetLatest().Validators[id].Penalty.HasEquivocated })
		}
		s.runUntil(areProven, 5*c.epochDuration)
		require.NoError(t, s.violation)
		if areProven() {
			return s
		}
	}
}

// The model of the ledger audits the supply at each root height. The twins are under a third of the root.
func TestS13TwinsForfeitByTheirShareOfACommittee(t *testing.T) {
	longtest.SkipIfShort(t)
	for twinCount, expectedForfeit := range map[int]protocol.Amount{1: 3, 3: 3000} {
		t.Run(strconv.Itoa(twinCount), func(t *testing.T) {
			t.Parallel()
			s := startProvenTwins(t, twinCount)
			refunds := map[protocol.ValidatorID]protocol.Amount{}
			s.runUntil(func() bool {
				state := s.chain.GetLatest()
				for _, id := range s.twins {
					if _, isKnown := refunds[id]; !isKnown && state.Validators[id].Membership.Bond == 0 {
						refunds[id] = sumPayouts(state, id)
					}
				}
				return len(refunds) == twinCount
			}, 5*time.Minute)
			rootHeight := s.chain.GetLatest().Height + 20
			s.runUntil(func() bool { return s.chain.GetLatest().Height > rootHeight && s.model.HasExecuted(rootHeight) }, time.Minute)
			require.NoError(t, s.violation)
			require.True(t, s.model.HasExecuted(rootHeight))
			require.Len(t, refunds, twinCount)
			for _, id := range s.twins {
				validator := s.chain.GetLatest().Validators[id]
				require.Equal(t, rootchain.Exited, validator.Membership.Status)
				require.False(t, validator.Penalty.IsBanned)
				require.Equal(t, s.genesis.Genesis.Parameters.Bond-expectedForfeit, refunds[id])
			}
		})
	}
}

// sumPayouts returns what state has queued for the account of validator id.
func sumPayouts(state *rootchain.State, id protocol.ValidatorID) (sum protocol.Amount) {
	for _, payout := range state.ListPendingPayouts() {
		if payout.Payee == state.Validators[id].Identity {
			sum += payout.Amount
		}
	}
	return sum
}

// The simulation checks in each root block that no honest validator's trust has fallen.
func TestS15DelaysPausesAndALyingFifthCostNoTrustOrBond(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			c := newQuietConfiguration(shape{10, 1, 10})
			c.adversaries, c.behaviors = []protocol.ValidatorID{0, 1}, []string{"false-timeouts", "false-delays", "omit-votes", "withhold-votes"}
			s := startQuietSimulation(t, seed, c)
			honest, minWorkShare := s.filterMachines((*machine).isHonest), reputation.MaxTrust
			for range 8 {
				paused, delayed := drawElement(s.random, honest), drawSubset(s.random, honest, len(honest))
				getEndpoint := drawElement(s.random, []func(hosttest.Packet) endpoint{
					func(packet hosttest.Packet) endpoint { return packet.From }, func(packet hosttest.Packet) endpoint { return packet.To },
				})
				link := hosttest.Link{Delay: drawDuration(s.random, 0, 3*time.Second) >> s.random.IntN(4), Jitter: 200 * time.Millisecond}
				removeRule := s.network.addRule(link, func(packet hosttest.Packet) bool { return slices.Contains(delayed, s.machines[getEndpoint(packet)]) })
				paused.process.Pause()
				s.runUntil(func() bool { return false }, 3*c.epochDuration)
				removeRule()
				s.runUntil(func() bool { return false }, 2*c.epochDuration)
				paused.process.Resume()
				minWorkShare = min(minWorkShare, s.chain.GetLatest().Validators[paused.id].WorkShare)
			}
			require.NoError(t, s.violation)
			require.Less(t, minWorkShare, reputation.Trust(9000), "the faults had no effect")
			for _, m := range honest {
				validator := s.chain.GetLatest().Validators[m.id]
				require.Equal(t, reputation.MaxTrust, validator.Trust)
				require.Equal(t, s.genesis.Genesis.Parameters.Bond, validator.Membership.Bond)
			}
		})
	}
}
