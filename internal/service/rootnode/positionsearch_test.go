package rootnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// replayToPartitionedMembers keeps some members running in a partition, so they have a horizon but no lost block. Together
// with one faulty member, they sign a partial result for a replayed prefix. Only the reverted validators can reach holders.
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
			hasHolder && (isPartitioned(packet) || packet.Kind == KindLeaseRenewal || packet.Kind == kindSyncResponse):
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

// slowReplayInterval lets the reverted members answer each other's search between two blocks, so only a holder prolongs it.
const slowReplayInterval = 3 * testRound

func TestS6PartitionedMembersWaitForAPausedHolder(t *testing.T) {
	t.Parallel()
	c, holder := startLargeCluster(t, 0, 30*time.Second)
	quorum := c.replayToPartitionedMembers([]*testValidator{holder}, slowReplayInterval, func() {
		holder.process.Pause()
		c.world.After(answerTimeout, holder.process.Resume) // 25 s after the restart.
	})
	c.world.SetLinkHook(nil)
	c.startValidators(c.listOthers(append(quorum, holder)...)...)
	c.waitUntilSynced(30 * time.Second)
}

// The holders have a third of the seats, and are stopped. The head poll would wait for them.
func TestPartitionedMembersWaitForTwoThirdsOfAllValidators(t *testing.T) {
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
	c.world.RunFor(answerTimeout)
	knownbug.Expect(t, "K31", func(t testing.TB) { require.False(t, hasForked) })
}
