package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// replayToPartitionedMembers keeps some members running in a partition, so they have a horizon but no lost block. Together
// with one faulty member, they sign polls for a replayed prefix. Only the reverted validators can reach holders.
// It returns the root quorum, which is all that runs of the other validators.
func (c *cluster) replayToPartitionedMembers(holders []*testValidator, replayInterval time.Duration, onRevert func()) (quorum []*testValidator) {
	root := c.head.Assignment.Root
	for _, id := range root.Members[:protocol.RootQuorum(root.Size())] {
		quorum = append(quorum, c.validators[id])
	}
	partialQuorum := protocol.CountRootForkSeats(root.Size())
	partitioned, faulty := quorum[:partialQuorum-1], quorum[partialQuorum-1]
	isPartitioned := func(packet hosttest.Packet) bool {
		return slices.ContainsFunc(partitioned, func(v *testValidator) bool { return v.id == packet.From || v.id == packet.To })
	}
	c.blockPackets(isPartitioned)
	firstHeight := c.head.Height - 2
	revert := takeSnapshots(c.listOthers(slices.Concat(partitioned, holders)...))
	c.world.RunFor(20 * time.Second)
	c.waitUntilHoldersHaveHead(holders)
	revert()
	onRevert()
	c.world.RunFor(5 * time.Second)

	lostHeight := c.head.Height
	c.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		hasHolder := slices.ContainsFunc(holders, func(v *testValidator) bool { return v.id == packet.From || v.id == packet.To })
		switch vote := new(simplex.PollVote); {
		case packet.From == faulty.id && packet.Kind == simplex.KindPollVote && codec.Decode(packet.Payload, vote) == nil && vote.IsBlocked:
			vote.IsBlocked, vote.Signature = false, c.NewSigner(faulty.id).SignRootPoll(vote.Subject.Epoch, vote.Subject.View, vote.Subject.NonceRoot, false)
			c.world.DeliverPacket(hosttest.Packet{From: faulty.id, To: packet.To, Kind: packet.Kind, Payload: codec.Encode(vote)})
			return hosttest.BlockedLink()
		case packet.From == faulty.id && packet.Kind == simplex.KindPoll,
			hasHolder && (isPartitioned(packet) || packet.Kind == restart.KindLeaseRenewal || packet.Kind == kindSyncResponse):
			return hosttest.BlockedLink() // No member fetches the holder's blocks by chance.
		case hasHolder:
			return hosttest.Link{Delay: 300 * time.Millisecond}
		}
		return hosttest.DefaultLink()
	})
	c.startValidators(quorum[len(partitioned):]...)
	for height := firstHeight; height <= lostHeight-3; height++ {
		c.world.RunFor(replayInterval)
		c.replayBlock(height, faulty, quorum)
	}
	c.world.RunFor(5 * time.Second)
	return quorum
}

func TestS6PartitionedMembersCannotConfirmAReplayedPrefix(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			c, holder := startLargeCluster(t, seed, 30*time.Second)
			var lostHeight protocol.RootHeight
			quorum := c.replayToPartitionedMembers([]*testValidator{holder}, testRound, func() { lostHeight = c.head.Height })
			c.world.SetLinkHook(nil)
			c.startValidators(c.listOthers(append(quorum, holder)...)...)
			c.waitUntilSynced(30 * time.Second)
			require.Greater(t, c.head.Height, lostHeight)
		})
	}
}

// slowReplayInterval lets the reverted members answer each other's head poll between two blocks, so only a holder prolongs it.
const slowReplayInterval = 3 * testRound

func TestS6PartitionedMembersWaitForAPausedHolder(t *testing.T) {
	t.Parallel()
	c, holder := startLargeCluster(t, 0, 30*time.Second)
	quorum := c.replayToPartitionedMembers([]*testValidator{holder}, slowReplayInterval, func() {
		holder.process.Pause()
		c.world.After(restart.AnswerTimeout, holder.process.Resume) // 25 s after the restart.
	})
	c.world.SetLinkHook(nil)
	c.startValidators(c.listOthers(append(quorum, holder)...)...)
	c.waitUntilSynced(30 * time.Second)
}

// The holders have a third of the seats, and are stopped.
func TestS6PartitionedMembersWaitForTwoThirdsOfAllValidators(t *testing.T) {
	t.Parallel()
	c, _ := startLargeCluster(t, 0, 30*time.Second)
	followers := slices.DeleteFunc(c.listOthers(), func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })
	holders, hasForked := followers[:len(c.validators)/3+1], false
	c.replayToPartitionedMembers(holders, slowReplayInterval, func() {
		c.crashValidators(holders...)
		c.interceptUpdate = func(update *rootchain.Update) {
			hasForked = hasForked || update.State.BlockHash != c.updates[update.State.Height].State.BlockHash
		}
	})
	c.world.RunFor(2 * restart.AnswerTimeout)
	require.False(t, hasForked)
}

// A fifth votes but signs no poll, so the chain runs, and a restarted fifth needs its own poll votes. The collectors can dial
// only half of the validators. With isSilent, the faulty fifth also answers no head query.
func TestL8RestartedFifthCatchesUpWhileAFifthSignsNoPoll(t *testing.T) {
	t.Parallel()
	const validatorCount, rootSize = 60, 30
	for _, epochDuration := range []time.Duration{time.Hour, testEpochDuration} {
		for isSilent, timeout := range map[bool]time.Duration{false: 12 * time.Second, true: restart.AnswerTimeout + 12*time.Second} {
			t.Run(fmt.Sprintf("epochs of %s, silent %t", epochDuration, isSilent), func(t *testing.T) {
				t.Parallel()
				parameters := protocol.DefaultParameters(validatorCount, 2, epochDuration)
				parameters.RootSize = rootSize
				network := rootchaintest.NewNetwork(1, validatorCount, parameters)
				for id := range validatorCount / 2 {
					network.Genesis.Validators[2*id].PeerAddress = ""
				}
				c := startClusterOf(t, 1, network)
				c.world.RunFor(2 * time.Second)
				members := c.head.Assignment.Root.Members
				faulty, restarted := members[:rootSize/5], members[rootSize/5:2*rootSize/5]
				c.blockPackets(func(packet hosttest.Packet) bool {
					return slices.Contains(faulty, packet.From) && (packet.Kind == simplex.KindPollVote || isSilent && packet.Kind == restart.KindHeadVote)
				})
				for _, id := range restarted {
					c.startValidators(c.validators[id])
				}
				height := c.head.Height
				c.world.RunFor(2 * time.Second)
				require.Greater(t, c.head.Height, height)
				require.Zero(t, c.validators[restarted[0]].last.SyncedHeight)
				c.waitUntilSynced(timeout)
			})
		}
	}
}
