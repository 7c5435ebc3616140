package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// The faults and the limit are those of scenarios/kill-all.toml. The kill falls at any point of an epoch, and the starts spread over a second.
func TestEveryShardResumesAfterAllValidatorsAreKilled(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Less(t, measureResumeTime(t, seed, 10*time.Millisecond, (*machine).stopProcess), killAllResumeLimit)
			require.Less(t, measureResumeTime(t, seed, 10*time.Millisecond, injectPowerLoss), killAllResumeLimit)
		})
	}
}

// Round trips take 100 to 200 ms, at which about one seed in 30 misses the limit, and then twice as long.
func TestEveryShardResumesAfterAllValidatorsAreKilledOnAWideAreaNetwork(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	require.Less(t, measureResumeTime(t, 27, 50*time.Millisecond, injectPowerLoss), killAllResumeLimit)
	resumeTime := measureResumeTime(t, 27, 100*time.Millisecond, injectPowerLoss)
	knownbug.Expect(t, "K14", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, resumeTime, killAllResumeLimit) },
		Bound: func(t testing.TB) { require.Less(t, resumeTime, 2*killAllResumeLimit) },
	})
}

// The validator accepts connections and answers nothing, as a paused holder of a later block does.
func TestEveryShardResumesAfterAllValidatorsAreKilledBesideASilentValidator(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	resumeTime := measureResumeTime(t, 1, 10*time.Millisecond, injectPowerLoss, 0)
	knownbug.Expect(t, "K30", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, resumeTime, killAllResumeLimit) },
		Bound: func(t testing.TB) { require.Less(t, resumeTime, 30*time.Second+killAllResumeLimit) },
	})
}

// Three root members restart beside a silent one, while the block that ends the epoch is notarized but not final. One of the
// collectors that have timed out on the silent member then leaves the root. The restarts sweep the time before that block's finality.
func TestRestartAtTheEndOfAnEpochWaitsOnceForASilentValidator(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const linkDelay, oneWaitLimit = 50 * time.Millisecond, restart.AnswerTimeout + 2*killAllResumeLimit
	startSimulation := func() *simulation {
		return startWithoutFaults(t, 1, configuration{shape: shape{9, 3, 7}, epochDuration: 4 * time.Second, linkDelay: linkDelay})
	}
	reference := startSimulation()
	var staying, leaving []protocol.ValidatorID
	for len(leaving) == 0 {
		previous := reference.chain.GetLatest()
		require.True(t, reference.world.RunUntil(func() bool { return reference.chain.GetLatest().Epoch > previous.Epoch }, recoveryTimeout))
		isStaying := reference.chain.GetLatest().Assignment.Root.HasMember
		staying = slices.DeleteFunc(slices.Clone(previous.Assignment.Root.Members), func(id protocol.ValidatorID) bool { return !isStaying(id) })
		leaving = slices.DeleteFunc(slices.Clone(previous.Assignment.Root.Members), isStaying)
	}
	var maxResumeTime time.Duration
	for lead := linkDelay; lead <= 6*linkDelay; lead += linkDelay / 2 {
		s := startSimulation()
		s.world.RunFor(reference.world.Elapsed() - lead)
		s.machines[staying[0]].pauseProcess()
		for _, id := range []protocol.ValidatorID{staying[1], staying[2], leaving[0]} {
			injectPowerLoss(s.machines[id])()
		}
		startTime := s.world.Elapsed()
		s.runUntil(func() bool { return s.chain.GetLatest().Height > reference.chain.GetLatest().Height+1 }, 2*recoveryTimeout)
		require.NoError(t, s.violation)
		maxResumeTime = max(maxResumeTime, s.world.Elapsed()-startTime)
	}
	knownbug.Expect(t, "K30", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Less(t, maxResumeTime, oneWaitLimit) },
		Bound: func(t testing.TB) { require.Less(t, maxResumeTime, oneWaitLimit+restart.AnswerTimeout) },
	})
}

func startWithoutFaults(t *testing.T, seed uint64, c configuration) *simulation {
	world := hosttest.NewWorld(seed)
	c.creditBacklog = 2
	s := &simulation{configuration: c, world: world, random: world.Random(), logger: newLogger(world, nil), isHealing: true}
	require.NoError(t, s.startNetwork(seed))
	return s
}

const killAllResumeLimit = 5 * time.Second

// measureResumeTime kills and restarts all validators, and returns the time from the last start until every shard has a new final block.
func measureResumeTime(t *testing.T, seed uint64, linkDelay time.Duration, stopMachine func(*machine) (restart func()), pausedIDs ...protocol.ValidatorID) time.Duration {
	const epochDuration = 6 * time.Second
	s := startWithoutFaults(t, seed, configuration{shape: shape{21, 3, 13}, epochDuration: epochDuration, linkDelay: linkDelay})
	world := s.world
	runFor := func(duration time.Duration) { s.runUntil(func() bool { return false }, duration) }
	runFor(drawDuration(s.random, epochDuration, 2*epochDuration))
	s.workload.submitCanaries()
	runFor(drawDuration(s.random, 0, time.Second))
	var restarts []func()
	for _, m := range s.machines {
		restarts = append(restarts, stopMachine(m))
	}
	for _, id := range pausedIDs {
		s.machines[id].pauseProcess()
	}
	runFor(3 * time.Second)
	for _, restart := range restarts {
		world.RunFor(time.Second / time.Duration(len(restarts)))
		restart()
	}
	startTime, startTimestamp := world.Elapsed(), world.Now()
	s.runUntil(func() bool {
		return !slices.ContainsFunc(s.chain.GetLatest().Shards, func(record *rootchain.ShardRecord) bool { return record.Head.Timestamp < startTimestamp })
	}, recoveryTimeout)
	require.NoError(t, s.violation)
	return world.Elapsed() - startTime
}
