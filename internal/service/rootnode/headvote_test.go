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
	"github.com/salvora/salvora/internal/service/restart"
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
	var request restart.HeadRequest
	c.blockPackets(func(packet hosttest.Packet) bool {
		return packet.From == member.id && packet.Kind == request.Kind() && codec.Decode(packet.Payload, &request) != nil
	})
	c.world.RunFor(time.Second)
	collector, later := c.listOthers(member, absent)[0], simplex.Position{Epoch: c.head.Epoch + 1}
	deliverResult := func(result *restart.HeadResult) (isRefused bool) {
		errorCount := len(c.world.GetHandlerErrors())
		c.world.DeliverPacket(hosttest.Packet{From: collector.id, To: member.id, Kind: result.Kind(), Payload: codec.Encode(result)})
		c.world.RunFor(testRound / 5)
		return len(c.world.GetHandlerErrors()) > errorCount
	}
	signResult := func(signer protocol.ValidatorID, nonce protocol.Hash, position simplex.Position) *restart.HeadResult {
		tree := merkle.NewTree([]protocol.Hash{nonce})
		votes := protocol.Certificate{Signers: protocol.NewBitmap(64), Signature: c.NewSigner(signer).SignHeadVote(tree.Root(), position.Epoch, position.View)}
		votes.Signers.Set(int(absent.id))
		return &restart.HeadResult{NonceRoot: tree.Root(), Path: tree.Prove(0), Certificates: []restart.HeadCertificate{{Position: position, Votes: votes}}}
	}
	valid := signResult(absent.id, request.Nonce, request.Position)
	lowered := signResult(absent.id, request.Nonce, later)
	lowered.Certificates[0].Position = request.Position
	renewed := signResult(absent.id, protocol.Hash{1}, request.Position)
	renewed.NonceRoot = valid.NonceRoot
	extended := signResult(absent.id, request.Nonce, request.Position)
	extended.Certificates[0].Votes.Signers.Set(testValidatorCount)
	for name, test := range map[string]struct {
		result   *restart.HeadResult
		isForged bool
	}{
		"other signer":        {signResult(collector.id, request.Nonce, request.Position), true},
		"other nonce":         {signResult(absent.id, protocol.Hash{1}, request.Position), false},
		"later position":      {signResult(absent.id, request.Nonce, later), false},
		"altered position":    {lowered, true},
		"altered nonce":       {renewed, true},
		"unregistered signer": {extended, false},
	} {
		require.Equal(t, test.isForged, deliverResult(test.result), name)
		require.True(t, member.node.HasLostVotes(), name)
	}
	require.False(t, deliverResult(valid))
	require.False(t, member.node.HasLostVotes())
}

// The block waits in a socket's buffer, and reaches the loop after the query.
func TestS6ResumedValidatorHandlesItsQueuedBlocksBeforeItVotes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paused, collector := c.findValidator(false), c.findValidator(true)
	var votes []restart.HeadVote
	c.blockPackets(func(packet hosttest.Packet) bool {
		if vote := new(restart.HeadVote); packet.From == paused.id && packet.Kind == restart.KindHeadVote && codec.Decode(packet.Payload, vote) == nil &&
			vote.Subject.NonceRoot == (protocol.Hash{}) {
			votes = append(votes, *vote)
		}
		return packet.To == paused.id && packet.Kind != restart.KindHeadQuery
	})
	c.world.RunFor(restart.DialTimeout)
	paused.process.Pause()
	height := paused.last.State.Height
	c.world.SendMessage(collector.id, paused.id, &restart.HeadQuery{HeadSubject: restart.HeadSubject{Position: paused.node.engine.GetNotarizedPosition()}})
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
		return &restart.HeadQuery{HeadSubject: restart.HeadSubject{NonceRoot: nonce, Position: simplex.Position{Epoch: 9}}}
	}
	newRequest := func(nonce protocol.Hash) host.Message { return &restart.HeadRequest{Nonce: nonce} }
	c.world.RunFor(restart.DialTimeout)
	voteCount := c.world.GetTraffic(target, restart.KindHeadVote).SentMessages
	require.Zero(t, countReactions(restart.KindHeadVote, faulty, newQuery)+countReactions(restart.KindHeadVote, follower, newQuery), "the chain runs")
	for range 10 {
		require.Zero(t, countReactions(restart.KindHeadQuery, faulty, newRequest), "the chain runs")
	}
	require.Equal(t, voteCount+1, c.world.GetTraffic(target, restart.KindHeadVote).SentMessages, "one for the collector")
	for _, id := range members[4:] {
		c.crashValidators(c.validators[id])
	}
	c.world.RunFor(4 * time.Second)
	for _, from := range []protocol.ValidatorID{faulty, follower} {
		require.Equal(t, 8, countReactions(restart.KindHeadVote, from, newQuery))
	}
	require.Equal(t, testValidatorCount-1, countReactions(restart.KindHeadQuery, faulty, newRequest), "one batch")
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
			reporter, err := restart.NewJoinerReporter(c.head.Network, signer, testRound, absent.fs, absent.keyFS)
			require.NoError(t, err)
			require.Nil(t, reporter)
			reporter, err = restart.NewJoinerReporter(c.head.Network, signer, testRound, storagetest.NewMemoryFS(), absent.keyFS)
			require.NoError(t, err)

			loop := c.world.StartNode(absent.id).NewLoop()
			reporter.RegisterHandlers(loop)
			var vote restart.HeadVote
			c.blockPackets(func(packet hosttest.Packet) bool {
				if sent := new(restart.HeadVote); packet.From == absent.id && codec.Decode(packet.Payload, sent) == nil && sent.Subject.NonceRoot == (protocol.Hash{}) {
					vote = *sent
				}
				return packet.From == absent.id
			})
			c.world.SendMessage(restored[0].id, absent.id, &restart.HeadQuery{})
			c.world.RunFor(restart.DialTimeout + 2*testRound)
			require.Equal(t, c.head.Epoch, vote.Subject.Position.Epoch)
			c.world.SetLinkHook(nil)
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
