package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/host/hosttest"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/internal/shard"
	"github.com/salvora/salvora/protocol"
)

func TestBlockSizeGrowsOnlyAfterLargeBlocks(t *testing.T) {
	n := startNetwork(t, longEpoch, func(parameters *protocol.Parameters) { parameters.MinCodedBlockSize = 0 })
	var firstSize, maxSize uint32
	filterMessages(n, func(_ hosttest.Packet, proposal *shard.Proposal) bool {
		maxSize = max(maxSize, proposal.Block.Header.TransferCount)
		if firstSize == 0 {
			firstSize = maxSize
		}
		return false
	})
	for range 4 {
		var backlog mempool.Forward
		for range mempool.MaxForwardTransfers {
			backlog.Transfers = append(backlog.Transfers, n.newTransfer())
		}
		n.world.SendMessage(n.getFollower(), n.getTerm().Leader, &backlog)
	}
	n.world.RunFor(2 * time.Second)
	require.LessOrEqual(t, firstSize, uint32(1024))
	require.Greater(t, maxSize, uint32(1024))
}
