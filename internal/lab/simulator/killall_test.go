package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

// The faults and the limit are those of scenarios/kill-all.toml. The kill falls at any point of an epoch, and the starts spread over a second.
func TestEveryShardResumesAfterAllValidatorsAreKilled(t *testing.T) {
	const epochDuration, resumeLimit = 6 * time.Second, 5 * time.Second
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world := hosttest.NewWorld(seed)
			s := &simulation{
				configuration: configuration{shape: shape{21, 3, 13}, epochDuration: epochDuration, creditBacklog: 2, linkDelay: 10 * time.Millisecond},
				world:         world, random: world.Random(), logger: newLogger(world, nil), isHealing: true,
			}
			require.NoError(t, s.startNetwork(seed))
			runFor := func(duration time.Duration) { s.runUntil(func() bool { return false }, duration) }
			runFor(drawDuration(s.random, epochDuration, 2*epochDuration))
			s.workload.submitCanaries()
			runFor(drawDuration(s.random, 0, time.Second))
			var restarts []func()
			for _, m := range s.machines {
				restarts = append(restarts, m.stopProcess())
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
			t.Log("RESUME", (world.Elapsed() - startTime).Seconds())
			require.NoError(t, s.violation)
			require.Less(t, world.Elapsed()-startTime, resumeLimit)
		})
	}
}
