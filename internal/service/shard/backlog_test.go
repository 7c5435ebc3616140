package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/shard"
	"github.com/salvora/salvora/protocol"
)

func TestBlockSizeGrowsOnlyAfterLargeBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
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
	term, successor := n.getTerm(), n.root.Shards[0].Successors[0]
	n.nodes[term.Leader].Crash()
	n.world.RunFor(250 * time.Millisecond)
	n.world.SendMessage(successor.Leader, successor.Leader, &ingress.Forward{Origin: successor.Leader, Term: successor.Number, Transfers: []*protocol.Transfer{n.newTransfer()}})
	n.runUntil(n.isSettled, 2*time.Second)
}
