package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestS9CreditOfDroppedBlockIsNeverFinal(t *testing.T) {
	n := startNetwork(t, longEpoch)
	source, destination := n.getTerm(), n.root.Shards[1].Term
	// From its certificate on, the source's leader reaches the destination but not the root. No backup gets a vote.
	isCertified, isStaged := false, false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if submission := new(rootnode.Submission); packet.Kind == submission.Kind() {
			require.NoError(t, codec.Decode(packet.Payload, submission))
			headers := submission.Items.Headers
			isCertified = isCertified || slices.ContainsFunc(headers, func(h *protocol.CertifiedHeader) bool { return h.Header.TransferCount > 0 })
			isStaged = isStaged || slices.ContainsFunc(headers, func(h *protocol.CertifiedHeader) bool { return len(h.Claims.Listed) > 0 })
		}
		var vote shard.Vote
		isBackupVote := packet.Kind == shard.KindVote && codec.Decode(packet.Payload, &vote) == nil && vote.Block.Shard == 0 && vote.Block.Term == source.Number && packet.To != source.Leader
		if isBackupVote || isCertified && packet.From == source.Leader && packet.Kind != shard.KindCreditPush {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	transfer := n.newTransfer()
	n.forwardTransfer(transfer)
	n.runUntil(func() bool { return n.getTerm().Number > source.Number }, 5*time.Second)
	n.world.RunFor(2 * time.Second)
	require.True(t, isStaged)
	require.Zero(t, n.root.GetSettledPosition(1, 0))
	require.Equal(t, destination.Number, n.root.Shards[1].Term.Number, "the destination's term has ended")

	// The former leader is still cut off, so it must not be the sender.
	n.forwardFrom(n.getTerm().Leader, transfer)
	n.runUntil(n.isSettled, 5*time.Second)
}

func TestPaymentSettlesInOnePassThroughTheRoot(t *testing.T) {
	n := startNetwork(t, longEpoch)
	n.forwardTransfer(n.newTransfer())
	n.runUntil(func() bool { return n.root.GetSettledPosition(1, 0) > 0 }, 2*time.Second)
	require.Zero(t, n.root.GetHead(1).Cursors[0])
	n.runUntil(n.isSettled, 2*time.Second)
}

func TestSourcePushesAgainToANewDestinationLeader(t *testing.T) {
	n := startNetwork(t, longEpoch)
	filterMessages(n, func(hosttest.Packet, *shard.CreditPull) bool { return true })
	n.nodes[n.root.Shards[1].Term.Leader].Crash()
	n.forwardTransfer(n.newTransfer())
	n.runUntil(n.isSettled, 4*time.Second)
}

func TestCreditsArePulledWhileHalfOfTheSourceAcceptsNoConnections(t *testing.T) {
	n := startNetwork(t, longEpoch)
	term := n.getTerm()
	followers := slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == shard.KindCreditPush && packet.From == term.Leader ||
			packet.Kind == shard.KindCreditPull && slices.Contains(followers[:term.Committee.Size()/2], packet.To) {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	destination := n.root.Shards[1].Term.Number
	for range 8 {
		n.forwardTransfer(n.newTransfer())
		n.runUntil(n.isSettled, 3*time.Second)
	}
	require.Equal(t, destination, n.root.Shards[1].Term.Number, "a faulty source has ended the destination's term")
}
