package ingress_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

func TestL4BodiesWithOneIDDelayNoOtherPayerAndCostAtMostTwoBlocks(t *testing.T) {
	f := newQueueFixture(t)
	payers := f.listPayers(100)
	first := f.NewTransfer(payers[0], f.Payee, 1)
	var flood []*protocol.Transfer
	for index := range 8 * ingress.MaxBatchTransfers {
		body := *first
		body.Reference = []byte{byte(index), byte(index >> 8)}
		body.Sign(payers[0])
		flood = append(flood, &body)
	}
	for batch := range slices.Chunk(flood, ingress.MaxBatchTransfers) {
		require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
	}
	others := f.forwardTransfers(payers[1:]...)
	require.ElementsMatch(t, others, f.buildBlock(proposer.FullBlockPayments)[1:])
	require.LessOrEqual(t, f.signatureCount, 2*proposer.FullBlockPayments)
}

func TestL4OneBlockDoesNotVerifyAWholeFloodOfInadmissibleTransfers(t *testing.T) {
	longtest.SkipIfShort(t)
	const batchCount = 8
	f := newQueueFixture(t)
	payer := f.listPayers(1)[0]
	for range batchCount {
		batch := []*protocol.Transfer{f.NewTransfer(payer, f.Payee, 1)}
		for len(batch) < ingress.MaxBatchTransfers {
			transfer := f.NewTransfer(payer, f.Payee, 1)
			transfer.AnchorTime = transfer.AnchorTime.Add(time.Hour)
			transfer.Sign(payer)
			batch = append(batch, transfer)
		}
		require.NoError(t, f.queue.AddForward(1, &ingress.Forward{Transfers: batch}))
	}
	require.NotEmpty(t, f.buildBlock(proposer.FullBlockPayments))
	require.LessOrEqual(t, f.signatureCount, 2*proposer.FullBlockPayments)
}

// Keys without an account are free, and each has the lowest rank.
func TestL4SendersOfUnknownPayersTakeNothingFromABusyPayer(t *testing.T) {
	const senderCount, blockSize = 20, 512
	f := newQueueFixture(t)
	busy := f.forwardTransfers(slices.Repeat(f.listPayers(1), 2*blockSize)...)
	for sender := range protocol.ValidatorID(senderCount) {
		var forward ingress.Forward
		for index := range uint64(100) {
			forward.Transfers = append(forward.Transfers, f.NewTransfer(protocol.DeriveDevelopmentKey(uint64(sender+1)<<32|index), f.Payee, 1))
		}
		require.NoError(t, f.queue.AddForward(2+sender, &forward))
	}
	for expected := range slices.Chunk(busy, blockSize) {
		require.Equal(t, expected, f.buildBlock(blockSize))
	}
}
