package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/mempool"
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
		var backlog mempool.Forward
		for range mempool.MaxForwardTransfers {
			backlog.Transfers = append(backlog.Transfers, n.newTransfer())
		}
		n.world.SendMessage(n.getFollower(), n.getTerm().Leader, &backlog)
		n.world.RunFor(100 * time.Millisecond)
	}
	n.world.RunFor(2 * time.Second)
	require.LessOrEqual(t, firstSize, uint32(512))
	require.Greater(t, maxSize, uint32(1024))
}

func TestRefusedTransfersDoNotFillTheCreditWindow(t *testing.T) {
	n := startNetwork(t, longEpoch)
	reasons := make(map[mempool.Reason]int)
	filterMessages(n, func(_ hosttest.Packet, message *mempool.Refuse) bool {
		for _, refusal := range message.Refusals {
			reasons[refusal.Reason]++
		}
		return false
	})
	payer := n.findAccount(0)
	payments := slices.Repeat([]protocol.Payment{{Payee: n.findAccount(1).Public(), Amount: 1}}, protocol.MaxPayees)
	for n.transferCount*protocol.MaxPayees < 8*uint64(n.root.GetCreditWindow(1)) {
		var flood mempool.Forward
		for range 128 {
			n.transferCount++
			flood.Transfers = append(flood.Transfers, ledgertest.SignTransfer(n.root.Network, payer, n.transferCount, n.world.Now().Add(time.Minute), payments...))
		}
		n.world.SendMessage(protocol.ValidatorID(n.world.Random().IntN(validatorCount)), n.getTerm().Leader, &flood)
		n.world.RunFor(10 * time.Millisecond)
	}
	n.world.RunFor(100 * time.Millisecond)
	require.Positive(t, reasons[mempool.ReasonPayerOverShare])
	require.Zero(t, reasons[mempool.ReasonBusy])
}
