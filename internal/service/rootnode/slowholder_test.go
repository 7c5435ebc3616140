package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

func (c *cluster) waitUntilHoldersHaveHead(holders []*testValidator) {
	c.waitUntil("the holders have the head", time.Second, func() bool {
		return !slices.ContainsFunc(holders, func(v *testValidator) bool { return v.last.State.Height < c.head.Height })
	})
}

// revertAllButHolders stops the other validators, and reverts their disks by 3 s.
func (c *cluster) revertAllButHolders(holders ...*testValidator) (reverted []*testValidator) {
	reverted = c.listOthers(holders...)
	revert := takeSnapshots(reverted)
	c.world.RunFor(3 * time.Second)
	c.waitUntilHoldersHaveHead(holders)
	revert()
	c.world.RunFor(time.Second) // The packets in flight expire.
	return reverted
}

// startClusterWithOneEpoch has a root of 7 among 20 validators, so a root quorum is far below two thirds of all.
func startClusterWithOneEpoch(t *testing.T) (c *cluster, followers []*testValidator) {
	const validatorCount = 20
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Hour)
	parameters.RootSize = testRootSize
	c = startClusterOf(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	c.world.RunFor(2 * time.Second)
	return c, slices.DeleteFunc(c.listOthers(), func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })
}

func TestS6RevertedQuorumWaitsForAConnectedHolder(t *testing.T) {
	t.Parallel()
	for _, isMember := range []bool{false, true} {
		for _, mode := range []string{"paused", "paused and outbound-only", "12 s away", "paused, with a faulty collector"} {
			t.Run(fmt.Sprintf("member %t, %s", isMember, mode), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 1)
				holder := c.findValidator(isMember)
				reverted := c.revertAllButHolders(holder)
				switch mode {
				case "12 s away":
					c.setHolderDelay(holder, 12*time.Second)
				case "paused and outbound-only":
					c.world.SetOutboundOnly([]protocol.ValidatorID{holder.id})
					holder.peerAddress = "unregistered:1"
					c.startValidators(holder)
					c.world.RunFor(3 * time.Second) // It dials the collectors of the stalled root.
					holder.process.Pause()
				case "paused, with a faulty collector":
					collectors := slices.DeleteFunc(slices.Clone(restart.ListCollectors(holder.node.store.opening.state)), func(id protocol.ValidatorID) bool { return id == holder.id })
					c.validators[collectors[0]].omitted = []protocol.ValidatorID{holder.id}
					fallthrough
				default:
					holder.process.Pause()
				}
				c.startValidators(reverted...)
				c.requireHalt(reverted)
				c.world.RunFor(5 * time.Second)
				c.world.SetLinkHook(nil)
				holder.process.Resume()
				c.waitUntilSynced(30 * time.Second)
			})
		}
	}
}

// A watchdog kills the paused holder, and starts it again within its answer timeout.
func TestS6RevertedQuorumWaitsForAHolderThatRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	holder := c.findValidator(false)
	reverted := c.revertAllButHolders(holder)
	holder.process.Pause()
	c.startValidators(reverted...)
	c.world.RunFor(5 * time.Second)
	holder.process.Crash()
	c.requireHalt(reverted)
	c.startValidators(holder)
	c.waitUntilSynced(30 * time.Second)
}

// The holders are a third of all validators, and are stopped for longer than any timeout.
func TestS6RevertedQuorumWaitsForTwoThirdsOfAllValidators(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithOneEpoch(t)
	holders := followers[:7]
	reverted := c.revertAllButHolders(holders...)
	c.crashValidators(holders[1:]...)
	holders[0].process.Crash()
	c.startValidators(reverted...)
	c.world.RunFor(3 * restart.AnswerTimeout)
	c.requireHalt(reverted)
	require.Contains(t, c.findValidator(true).wait, "over two thirds of the seated validators to confirm root height")
	require.Contains(t, c.findValidator(true).wait, "7 have not answered")
	c.startValidators(holders...)
	c.waitUntilSynced(30 * time.Second)
}

func TestHaltedRootResumesWithTwoThirdsOfAllValidatorsOrAPermit(t *testing.T) {
	t.Parallel()
	for _, hasPermit := range []bool{false, true} {
		c, followers := startClusterWithOneEpoch(t)
		absent := followers[:7]
		c.stopAtHead(absent[0])
		running := c.listOthers(absent...)
		c.startValidators(running...)
		c.requireHalt(running)
		if !hasPermit {
			c.startValidators(absent[0])
		} else {
			for _, id := range c.head.Assignment.Root.Members {
				require.NoError(t, restart.PermitResume(c.validators[id].getData(), &restart.ResumePermit{Height: c.head.Height, Excluded: []protocol.ValidatorID{absent[0].id}}))
			}
		}
		c.waitUntilSynced(5 * time.Second)
	}
}

// The operator has excluded the only holder by mistake.
func TestS6ResumePermitDoesNotSkipAConnectedHolder(t *testing.T) {
	t.Parallel()
	c, followers := startClusterWithOneEpoch(t)
	holder := followers[0]
	reverted := c.revertAllButHolders(holder)
	holder.process.Pause()
	for _, v := range reverted {
		v.directoryID, v.isRestored = 1, true
	}
	c.startValidators(reverted...)
	c.world.RunFor(5 * time.Second)
	for _, v := range reverted {
		require.True(t, v.node.HasLostVotes())
		require.NoError(t, restart.PermitResume(v.getData(), &restart.ResumePermit{Height: v.last.State.Height, Excluded: []protocol.ValidatorID{holder.id}}))
	}
	c.requireHalt(reverted)
	holder.process.Resume()
	c.waitUntilSynced(30 * time.Second)
}

// A fifth of the validators, with two of the seven collectors, stays connected. It is silent, or claims a later block.
// During the poll it reveals a notarization that it has withheld.
func TestFaultyFifthDelaysARestartByAtMostTheAnswerTimeout(t *testing.T) {
	t.Parallel()
	for _, claimsLaterBlock := range []bool{false, true} {
		c, followers := startClusterWithOneEpoch(t)
		collectors := restart.ListCollectors(followers[0].node.store.opening.state)
		faulty := []*testValidator{followers[0], followers[1], c.validators[collectors[0]], c.validators[collectors[1]]}
		absent := followers[2:4]
		c.crashValidators(c.validators...)
		c.startValidators(c.listOthers(absent...)...)
		for _, v := range faulty {
			if claimsLaterBlock {
				v.node.follower.laterSources.epoch, v.node.proofs.laterTimestamp = 1, c.world.Now()
			} else {
				v.process.Pause()
			}
		}
		height := c.head.Height
		c.world.RunFor(restart.AnswerTimeout / 2)
		member := c.validators[collectors[2]].node
		view := member.engine.GetNotarizedPosition().View
		require.Equal(t, member.store.getHeadPosition().View, view)
		block, _ := member.store.head.state.Build(view+1, view, c.head.Timestamp+1, &protocol.RootBody{})
		c.replayNotarizedBlock(block, faulty[2], c.listOthers(followers...))
		c.world.RunFor(restart.AnswerTimeout / 2)
		require.Equal(t, view+1, member.engine.GetNotarizedPosition().View)
		c.waitUntil("the root resumes", 5*time.Second, func() bool { return c.head.Height > height+1 })
	}
}

// No regular collector answers, so only the spare one can end the poll.
func TestHaltedRootResumesWithoutTheRegularCollectors(t *testing.T) {
	t.Parallel()
	const validatorCount = 60
	parameters := protocol.DefaultParameters(validatorCount, 2, time.Hour)
	parameters.RootSize = validatorCount
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, validatorCount, parameters))
	c.crashValidators(c.validators...)
	for _, v := range c.validators {
		if !slices.Contains(restart.ListCollectors(v.node.store.opening.state), v.id) {
			c.startValidators(v)
		}
	}
	height := c.head.Height
	c.waitUntil("the root resumes", 10*time.Minute, func() bool { return c.head.Height > height+1 })
}

// With the first start permitted again, empty disks equal snapshots from before the first block.
func TestS6RepeatedFirstStartContinuesTheChainOfAReachableHolder(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 10 * time.Second} {
		c := startCluster(t, 1)
		c.runEpochs(1)
		holder := c.findValidator(false)
		wiped := c.revertAllButHolders(holder)
		for _, v := range wiped {
			v.fs, v.keyFS = storagetest.NewMemoryFS(), storagetest.NewMemoryFS()
		}
		holder.process.Pause()
		c.startValidators(wiped...)
		c.world.RunFor(pause)
		holder.process.Resume()
		c.waitUntilSynced(30 * time.Second)
	}
}
