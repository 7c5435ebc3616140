package simulator

import (
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/lab/nextrules"
	"github.com/salvora/salvora/protocol"
)

var (
	changeSeedCount = flag.Uint64("change-seeds", 2, "number of seeds for holds, upgrades, new keys and changes of the committee count")
	tracedSeed      = flag.Uint64("trace-change", 0, "the only such seed to run, with a trace on stderr")
)

// runChangeSeeds applies random faults and one attacker to each simulation that edit configures.
func runChangeSeeds(t *testing.T, edit func(*configuration), check func(*testing.T, *simulation)) {
	t.Parallel()
	first, last, trace := uint64(1), *changeSeedCount, io.Writer(nil)
	if *tracedSeed > 0 {
		first, last, trace = *tracedSeed, *tracedSeed, os.Stderr
	}
	for seed := first; seed <= last; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(seed, trace)
			s.configuration = configuration{
				epochDuration: 4 * time.Second, loadWindow: time.Second, accountPrice: s.accountPrice, hasHolds: s.hasHolds,
				creditBacklog: s.creditBacklog, linkDelay: s.linkDelay, backgroundDelay: s.backgroundDelay,
			}
			if seed%2 == 0 {
				s.adversaries = append(s.adversaries, 0)
				s.behaviors = drawSubset(rand.New(rand.NewPCG(seed, 0)), adversary.ListBehaviors(), maxBehaviorCount)
			}
			edit(&s.configuration)
			result := s.runPhases(seed)
			require.NoError(t, result.Violation)
			check(t, s)
			require.NoError(t, s.violation)
			require.NoError(t, s.workload.checkAnswers())
			t.Logf("%v, moves %+v, faults %v", s.world.Elapsed(), s.chain.GetLatest().MoveCounts, result.FaultCounts)
		})
	}
}

// requireEventually runs the healed network until condition holds, and then requires payments between its accounts.
func requireEventually(t *testing.T, s *simulation, condition func() bool) {
	s.runUntil(condition, 10*recoveryTimeout)
	require.NoError(t, s.violation)
	require.True(t, condition(), "%v; %+v", rootSummary{s.chain.GetLatest()}.LogValue(), rootchain.RankShards(s.chain.GetLatest()))
	runHealingPhase(s)
}

func TestS26UpgradeUnderFaultsKeepsEveryPromise(t *testing.T) {
	longtest.SkipIfShort(t)
	runChangeSeeds(t, func(c *configuration) {
		c.shape, c.faultDuration, c.fee, c.hasUpgrade = shape{10, 2, 7}, 50*time.Second, 3, true
	}, func(t *testing.T, s *simulation) {
		requireEventually(t, s, func() bool { return s.chain.GetLatest().ProtocolVersion == nextrules.NewRelease().GetLatestVersion() })
		require.Equal(t, 2*s.fee, s.chain.GetLatest().Parameters.Fee)
	})
}

func TestS27ShardStartsRetiresAndStartsAgainUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runChangeSeeds(t, func(c *configuration) {
		c.shape, c.faultDuration = shape{12, 2, 7}, 150*time.Second
		c.changePlan = changePlan{committeeSize: 4, maxShardCount: 3, turnoverCount: 2}
	}, func(t *testing.T, s *simulation) {
		requireEventually(t, s, func() bool {
			state := s.chain.GetLatest()
			return len(state.Validators) == len(s.genesis.Keys) && state.CountActiveShards() == 3 && !state.ShardPlan.IsBalancing
		})
	})
}

func TestS28KeysChangeUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	const keyChangeCount = 4
	runChangeSeeds(t, func(c *configuration) {
		c.shape, c.faultDuration, c.fee, c.keyChangeCount = shape{10, 2, 7}, 50*time.Second, 3, keyChangeCount
	}, func(t *testing.T, s *simulation) {
		requireEventually(t, s, func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return m.isHonest() && m.nextKeys != nil && s.genesis.Keys[m.id] != m.nextKeys })
		})
	})
}

func TestS26NetworkOfTheFirstVersionActivatesTheLatestOne(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const seed = oldVersionSeedRatio - 1
	s := newSimulation(seed, nil)
	require.NoError(t, s.runPhases(seed).Violation)
	require.Equal(t, protocol.FirstProtocolVersion, s.genesis.Genesis.ProtocolVersion)
	requireEventually(t, s, func() bool { return s.chain.GetLatest().ProtocolVersion == protocol.Release{}.GetLatestVersion() })
}
