package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// restoreWithoutNonMember wipes every validator but one member and absent, a non-member that stays stopped.
func (c *cluster) restoreWithoutNonMember() (restored []*testValidator, absent *testValidator) {
	c.runEpochs(1)
	c.world.RunFor(2 * time.Second) // The markers record the epoch.
	survivor, absent := c.findValidator(true), c.findValidator(false)
	c.stopAtHead(survivor)
	restored = c.listOthers(survivor, absent)
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(c.listOthers(absent)...)
	c.requireHalt(restored)
	return restored, absent
}

func TestS6CollectorCannotForgeOrReplayAVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	restored, absent := c.restoreWithoutNonMember()
	member := restored[slices.IndexFunc(restored, func(v *testValidator) bool { return c.head.Assignment.Root.HasMember(v.id) })]
	poller, collector := member.node.headPoller, c.listOthers(member, absent)[0]
	request, later := headRequest{poller.poll.nonce, member.node.engine.GetNotarizedPosition()}, simplex.Position{Epoch: c.head.Epoch + 1}
	signResult := func(signer protocol.ValidatorID, nonce protocol.Hash, position simplex.Position) *headResult {
		tree := merkle.NewTree([]protocol.Hash{nonce})
		votes := protocol.Certificate{Signers: protocol.NewBitmap(64), Signature: c.NewSigner(signer).SignHeadVote(tree.Root(), position.Epoch, position.View)}
		votes.Signers.Set(int(absent.id))
		return &headResult{NonceRoot: tree.Root(), Path: tree.Prove(0), Certificates: []headCertificate{{position, votes}}}
	}
	valid := signResult(absent.id, request.Nonce, request.Position)
	lowered := signResult(absent.id, request.Nonce, later)
	lowered.Certificates[0].Position = request.Position
	renewed := signResult(absent.id, protocol.Hash{1}, request.Position)
	renewed.NonceRoot = valid.NonceRoot
	extended := signResult(absent.id, request.Nonce, request.Position)
	extended.Certificates[0].Votes.Signers.Set(testValidatorCount)
	for name, test := range map[string]struct {
		result   *headResult
		isForged bool
	}{
		"other signer":        {signResult(collector.id, request.Nonce, request.Position), true},
		"other nonce":         {signResult(absent.id, protocol.Hash{1}, request.Position), false},
		"later position":      {signResult(absent.id, request.Nonce, later), false},
		"altered position":    {lowered, true},
		"altered nonce":       {renewed, true},
		"unregistered signer": {extended, false},
	} {
		require.Equal(t, test.isForged, poller.handleResult(collector.id, test.result) != nil, name)
		require.True(t, member.node.HasLostVotes(), name)
	}
	require.NoError(t, poller.handleResult(collector.id, valid))
	require.False(t, member.node.HasLostVotes())
}

// The block waits in a socket's buffer, and reaches the loop after the query.
func TestS6ResumedValidatorHandlesItsQueuedBlocksBeforeItVotes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paused, collector := c.findValidator(false), c.findValidator(true)
	var votes []headVote
	c.blockPackets(func(packet hosttest.Packet) bool {
		if vote := new(headVote); packet.From == paused.id && packet.Kind == kindHeadVote && codec.Decode(packet.Payload, vote) == nil {
			votes = append(votes, *vote)
		}
		return packet.To == paused.id && packet.Kind != kindHeadQuery
	})
	c.world.RunFor(dialTimeout)
	paused.process.Pause()
	height := paused.last.State.Height
	c.world.SendMessage(collector.id, paused.id, &headQuery{headSubject{Position: paused.node.headPoller.getKnownPosition()}})
	c.world.RunFor(time.Second)
	paused.process.Resume()
	c.world.RunFor(testRound / 5)
	c.replayBlock(height+1, collector, []*testValidator{paused})
	c.world.RunFor(time.Second)
	require.Equal(t, height+1, paused.node.store.head.state.Height)
	require.Len(t, votes, 1)
	require.Equal(t, paused.node.store.getHeadPosition(), votes[0].Subject.Position)
}

// An inbox is fair by sender, so a flood that honest validators pass on would delay their own votes.
func TestL7FloodOfHeadMessagesCostsBoundedWork(t *testing.T) {
	t.Parallel()
	parameters := protocol.DefaultParameters(testValidatorCount, 2, time.Hour)
	parameters.RootSize = testRootSize
	c := startClusterOf(t, 1, rootchaintest.NewNetwork(1, testValidatorCount, parameters))
	members := c.head.Assignment.Root.Members
	faulty, target, follower := members[0], members[1], c.findValidator(false).id
	// countReactions returns the number of messages of kind that target sends in the two rounds after a flood.
	countReactions := func(kind host.Kind, from protocol.ValidatorID, newMessage func(nonce protocol.Hash) host.Message) int {
		previousCount := c.world.GetTraffic(target, kind).SentMessages
		for index := range byte(100) {
			c.world.SendMessage(from, target, newMessage(protocol.Hash{index}))
		}
		c.world.RunFor(2*testRound - time.Millisecond)
		return c.world.GetTraffic(target, kind).SentMessages - previousCount
	}
	newQuery := func(nonce protocol.Hash) host.Message {
		return &headQuery{headSubject{nonce, simplex.Position{Epoch: 9}}}
	}
	newRequest := func(nonce protocol.Hash) host.Message { return &headRequest{Nonce: nonce} }
	c.world.RunFor(dialTimeout)
	voteCount := c.world.GetTraffic(target, kindHeadVote).SentMessages
	require.Zero(t, countReactions(kindHeadVote, faulty, newQuery)+countReactions(kindHeadVote, follower, newQuery), "the chain runs")
	for range 10 {
		require.Zero(t, countReactions(kindHeadQuery, faulty, newRequest), "the chain runs")
	}
	require.Equal(t, voteCount+1, c.world.GetTraffic(target, kindHeadVote).SentMessages, "one for the collector")
	for _, id := range members[4:] {
		c.crashValidators(c.validators[id])
	}
	c.world.RunFor(4 * time.Second)
	for _, from := range []protocol.ValidatorID{faulty, follower} {
		require.Equal(t, maxVotesPerCollector, countReactions(kindHeadVote, from, newQuery))
	}
	require.Equal(t, testValidatorCount-1, countReactions(kindHeadQuery, faulty, newRequest), "one batch")
}

func TestL8RestoredOutboundOnlyMembersReachEachOther(t *testing.T) {
	t.Parallel()
	const validatorCount = 48
	parameters := protocol.DefaultParameters(validatorCount, 2, 10*time.Minute)
	parameters.RootSize = 34
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	for id := range validatorCount / 2 {
		network.Genesis.Validators[id].PeerAddress = ""
	}
	c := startClusterOf(t, 1, network)
	c.world.RunFor(2 * time.Second)
	restored := c.validators[validatorCount/8 : validatorCount*3/4]
	for _, v := range restored {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(restored...)
	c.waitUntilSynced(20 * time.Second)
}

// The absent validator's marker stands for that of a joiner which has run before.
func TestS6JoinerReportsOnlyWithoutRootDataAndCountsItsMarker(t *testing.T) {
	t.Parallel()
	for _, mode := range []string{"direct", "outbound-only", "later epoch"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			restored, absent := c.restoreWithoutNonMember()
			signer := c.NewSigner(absent.id)
			reporter, err := NewJoinerReporter(c.head.Network, signer, testRound, absent.fs, absent.keyFS)
			require.NoError(t, err)
			require.Nil(t, reporter)
			reporter, err = NewJoinerReporter(c.head.Network, signer, testRound, storagetest.NewMemoryFS(), absent.keyFS)
			require.NoError(t, err)
			require.Equal(t, c.head.Epoch, reporter.position.Epoch)

			loop := c.world.StartNode(absent.id).NewLoop()
			reporter.RegisterHandlers(loop)
			switch mode {
			case "outbound-only":
				c.world.SetOutboundOnly([]protocol.ValidatorID{absent.id})
				loop.KeepConnected("collector", []protocol.ValidatorID{c.findValidator(true).id})
			case "later epoch":
				reporter.ObserveEpoch(c.head.Epoch + 1)
				c.requireHalt(restored)
				return
			}
			c.waitUntilSynced(30 * time.Second)
		})
	}
}
