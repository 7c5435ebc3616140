package rootengine

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

var seedFactor = flag.Uint64("seed-factor", 1, "multiplies the number of seeds of each simulation test")

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, seed uint64)) {
	for seed := range seedCount * *seedFactor {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func (c *cluster) runRandomTime(limit time.Duration) {
	c.RunFor(time.Duration(c.Random().Int64N(int64(limit))))
}

func (c *cluster) partitionRandomly() {
	sides, isOneWay := c.Random().Uint64(), c.Random().IntN(3) == 0
	c.isBlocked = func(packet hosttest.Packet) bool {
		from, to := sides>>(packet.From%64)&1, sides>>(packet.To%64)&1
		return from > to || (from < to && !isOneWay)
	}
}

// runRandomFaults injects faults of every kind with the tolerated number of twins, then heals the
// cluster and requires progress.
func runRandomFaults(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, clusterOptions{
		seed: seed, memberCount: 4 + int(seed%7), spareCount: int(seed % 3), epochBlocks: protocol.RootHeight(seed % 5 * 4),
	})
	random, twinCount := c.Random(), int(seed%2)*(c.memberCount-protocol.RootQuorum(c.memberCount))
	for _, v := range c.validators[:twinCount] {
		v.startTwins()
	}
	c.startStopped()
	for range 40 {
		v := c.validators[twinCount+random.IntN(len(c.validators)-twinCount)]
		switch random.IntN(11) {
		case 0:
			c.partitionRandomly()
		case 1:
			c.setLink(hosttest.Link{Jitter: time.Duration(1+random.IntN(900)) * time.Millisecond, LossPercent: random.IntN(30), DuplicatePercent: 10})
		case 2:
			v.node.Crash()
		case 3:
			for _, v := range c.validators[twinCount:] {
				v.start()
			}
		case 4:
			v.node.Pause()
			c.After(time.Duration(random.IntN(3000))*time.Millisecond, v.node.Resume)
		case 5:
			v.node.SetClockOffset(time.Duration(random.IntN(7)-3) * time.Second)
		case 6:
			v.fs.CrashAtOperation(1 + random.IntN(10))
		case 7, 8:
			c.startStopped()
		default:
			c.healNetwork()
		}
		c.runRandomTime(2 * time.Second)
	}
	c.healNetwork()
	// Each restart clears a disk fault that was still pending.
	for range 30 {
		c.startStopped()
		for _, v := range c.validators {
			v.node.SetClockOffset(0)
		}
		c.RunFor(time.Second / 2)
	}
	c.requireProgress(10, 15*time.Second)
	for _, v := range c.validators[twinCount:] {
		require.True(t, v.engine.IsCaughtUp(), "validator %d", v.id)
	}
	return c
}

func TestS5RandomFaultsKeepOneChain(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 100, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		require.Equal(t, runRandomFaults(t, seed).GetTraceHash(), runRandomFaults(t, seed).GetTraceHash())
	})
}

func TestS6DoubleSigningByAccident(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, restoreDisk := range map[string]func(current, backup disk) disk{
		"unsynced writes lost": func(current, _ disk) disk { current.fs.Crash(nil); return current },
		"old backup":           func(_, backup disk) disk { return backup },
		"key only":             func(_, _ disk) disk { return disk{fs: storagetest.NewMemoryFS()} },
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 12, func(t *testing.T, seed uint64) {
				c := startCluster(t, clusterOptions{seed: seed, memberCount: 4 + int(seed%4), epochBlocks: protocol.RootHeight(seed % 3 * 15)})
				c.setLink(hosttest.Link{Jitter: 40 * time.Millisecond, DuplicatePercent: 10})
				for range 8 {
					v := c.validators[c.Random().IntN(c.memberCount)]
					backup := disk{v.fs.Clone(), v.height}
					// Loss on its own links makes the validator's votes differ from those of the rest.
					c.isBlocked = func(packet hosttest.Packet) bool {
						return (packet.From == v.id || packet.To == v.id) && c.Random().IntN(3) == 0
					}
					c.runRandomTime(4 * time.Second)
					c.isBlocked = func(hosttest.Packet) bool { return false }
					v.disk = restoreDisk(v.disk, backup)
					v.start()
					c.requireProgress(20, 10*time.Second)
					require.True(t, v.engine.IsCaughtUp())
					require.True(t, c.RunUntil(func() bool {
						return v.engine.instance.votes.notarizeVote != nil
					}, 2*time.Second), "validator %d does not vote again", v.id)
				}
			})
		})
	}
}

func TestS6AllMembersRestartTogether(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 4 + int(seed%10), epochBlocks: protocol.RootHeight(seed % 2 * 7)})
		c.useWideAreaNetwork()
		for range 5 {
			c.runRandomTime(2 * time.Second)
			for _, v := range c.validators {
				v.node.Crash()
			}
			c.RunFor(time.Second)
			c.startStopped()
			c.requireProgress(1, 2*time.Second)
		}
	})
}

func TestS6NotarizedBlocksSurviveRestartOfAll(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 7})
	c.withholdFinalizeVotes()
	c.RunFor(3 * time.Second)
	notarized := c.validators[0].verified[c.validators[0].engine.instance.chain.GetNotarizedHash()]
	require.Greater(t, notarized.Height, c.getHeight()+8)
	for _, v := range c.validators {
		v.interceptSend = nil
		v.fs.Crash(nil)
		v.start()
	}
	c.requireProgress(notarized.Height-c.getHeight()+1, 2*time.Second)
	require.Equal(t, notarized, c.chain[notarized.Height-1].Header)
}

func TestS6RestartResumesWhenOthersLackQuorum(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 4})
		c.validators[0].node.Crash()
		c.runRandomTime(5 * time.Second)
		c.validators[1].start()
		c.requireProgress(2, 5*time.Second)
	})
}

func TestS6GenesisWithStaggeredStarts(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := newCluster(t, clusterOptions{seed: seed, memberCount: 1 + int(seed%20)})
		for _, index := range c.Random().Perm(c.memberCount) {
			c.runRandomTime(300 * time.Millisecond)
			c.validators[index].start()
		}
		c.requireProgress(1, 2*time.Second)
	})
}

func TestS6IsolatedValidatorNeitherVotesNorCatchesUp(t *testing.T) {
	for name, id := range map[string]protocol.ValidatorID{"member": 0, "non-member": 7} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{memberCount: 7, spareCount: 1})
			// With its own vote, a collector is one short of a quorum.
			c.isBlocked = func(packet hosttest.Packet) bool { return packet.Kind == simplex.KindPollVote && packet.From > 2 }
			v := c.validators[id]
			clear(v.votes)
			v.start()
			c.requireProgress(30, 12*time.Second)
			require.Empty(t, v.votes)
			require.False(t, v.engine.IsCaughtUp())
			c.healNetwork()
			require.True(t, c.RunUntil(v.engine.IsCaughtUp, 2*time.Second))
		})
	}
}

func TestClockJumpOfMinority(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 5, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 7, epochBlocks: 25})
		order := c.Random().Perm(7)
		c.validators[order[0]].node.SetClockOffset(5 * time.Hour)
		c.validators[order[1]].node.SetClockOffset(-5 * time.Hour)
		c.requireProgress(80, 30*time.Second)
		for index, proof := range c.chain[1:] {
			require.Greater(t, proof.Header.Timestamp, c.chain[index].Header.Timestamp)
			require.LessOrEqual(t, proof.Header.Timestamp, c.finalTimes[index+1].Add(simplex.MaxTimestampLead))
		}
	})
}

func TestPartitionHealsWithinTwoSeconds(t *testing.T) {
	longtest.SkipIfShort(t)
	runSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterOptions{seed: seed, memberCount: 4 + int(seed%16), epochBlocks: protocol.RootHeight(seed % 2 * 9)})
		c.useWideAreaNetwork()
		for range 3 {
			c.runRandomTime(3 * time.Second)
			c.partitionRandomly()
			c.runRandomTime(40 * time.Second)
			c.isBlocked = func(hosttest.Packet) bool { return false }
			c.requireProgress(1, 2*time.Second)
		}
	})
}
