package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestBlockSizeGrowsOnlyAfterLargeBlocks(t *testing.T) {
	n := startNetwork(t, longEpoch, func(parameters *protocol.Parameters) { parameters.FragmentSize = protocol.MaxPayloadSize })
	var firstSize, maxSize uint32
	filterMessages(n, func(_ hosttest.Packet, proposal *shard.Proposal) bool {
		maxSize = max(maxSize, proposal.Block.Header.TransferCount)
		if firstSize == 0 {
			firstSize = maxSize
		}
		return false
	})
	for range 8 {
		var backlog ingress.Forward
		for range ingress.MaxBatchTransfers {
			backlog.Transfers = append(backlog.Transfers, n.newTransfer())
		}
		n.forwardTransfer(backlog.Transfers...)
		n.world.RunFor(100 * time.Millisecond)
	}
	n.world.RunFor(2 * time.Second)
	require.LessOrEqual(t, firstSize, uint32(1024), "one round of the initial rate")
	require.Greater(t, maxSize, uint32(1024))
}

func TestForwardThatOvertakesTheStartOfItsTermIsKept(t *testing.T) {
	n := startNetwork(t, longEpoch)
	// The forced end of a term gives its announced successor a fresh term number.
	n.runUntil(func() bool { return n.root.Shards[0].Successor != nil }, longEpoch)
	successor := *n.root.Shards[0].Successor
	n.nodes[n.getTerm().Leader].Crash()
	n.world.SetLinkHook(func(packet hosttest.Packet) hosttest.Link {
		if packet.Kind == ingress.KindForward {
			return hosttest.Link{}
		}
		return hosttest.DefaultLink()
	})
	n.runUntil(func() bool { return n.getTerm().Number >= successor.Number }, 10*time.Second)
	require.Greater(t, n.getTerm().Number, successor.Number)
	n.forwardFrom(n.getTerm().Leader, n.newTransfer())
	n.runUntil(n.isSettled, 2*time.Second)
}
