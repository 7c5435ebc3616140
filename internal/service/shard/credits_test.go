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
	// From its certificate on, the source's leader reaches the destination but not the root.
	isCertified, hasDependentBlock := false, false
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if submission := new(rootnode.Submission); packet.Kind == submission.Kind() {
			require.NoError(t, codec.Decode(packet.Payload, submission))
			headers := submission.Items.Headers
			isCertified = isCertified || slices.ContainsFunc(headers, func(h *protocol.CertifiedHeader) bool { return h.Header.TransferCount > 0 })
			hasDependentBlock = hasDependentBlock || slices.ContainsFunc(headers, func(h *protocol.CertifiedHeader) bool { return h.Header.Cursors[0] > 0 })
		}
		if isCertified && packet.From == source.Leader && packet.Kind != shard.KindCreditPush {
			return hosttest.BlockedLink()
		}
		return hosttest.DefaultLink()
	})
	transfer := n.newTransfer()
	n.forwardTransfer(transfer)
	n.runUntil(func() bool { return n.getTerm().Number > source.Number }, 5*time.Second)
	n.world.RunFor(2 * time.Second)
	require.False(t, hasDependentBlock)
	require.Zero(t, n.root.GetHead(1).Cursors[0])
	require.Equal(t, destination.Number, n.root.Shards[1].Term.Number, "the destination's term has ended")

	// The former leader is still cut off, so it must not be the sender.
	n.forwardFrom(destination.Leader, transfer)
	n.runUntil(n.isSettled, 5*time.Second)
}
