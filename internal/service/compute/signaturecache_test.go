package compute

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func newSignedTransfers(count int) (transfers []*protocol.Transfer) {
	key := protocol.DeriveDevelopmentKey(0)
	for index := range count {
		transfer := &protocol.Transfer{Payer: key.Public(), Payments: []protocol.Payment{{Amount: protocol.Amount(index + 1)}}}
		transfer.Sign(key)
		transfers = append(transfers, transfer)
	}
	return transfers
}

func TestS1CacheAcceptsNoAlteredCopyOfAVerifiedTransfer(t *testing.T) {
	var engine Cached
	transfers := newSignedTransfers(6)
	require.Empty(t, engine.VerifyTransfers(transfers[:4]))
	otherSignature, otherBody := *transfers[1], *transfers[2]
	otherSignature.Signature[0]++
	otherBody.MaxCharge++
	mixed := slices.Insert(slices.Insert(transfers, 5, &otherBody), 2, &otherSignature)
	for range 2 { // The cache must not keep an invalid one.
		require.Equal(t, []int{2, 6}, engine.VerifyTransfers(mixed))
	}

	block := &protocol.ShardBlock{Body: protocol.ShardBody{Transfers: mixed, Debits: make([]protocol.Debit, len(mixed))}}
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	block.Header.TransferCount = uint32(len(mixed))
	checked, err := protocol.NewCheckedBlock(block)
	require.NoError(t, err)
	require.Equal(t, []int{2, 6}, engine.VerifyBlock(checked))
}

func TestCacheSkipsTheVerificationOfItsEntries(t *testing.T) {
	var engine Cached
	transfer := newSignedTransfers(1)[0]
	require.Empty(t, engine.VerifyTransfers([]*protocol.Transfer{transfer}))
	transfer.Signature[0]++
	engine.getEntry(new(transfer.BodyHash())).signature[0]++
	require.Empty(t, engine.VerifyTransfers([]*protocol.Transfer{transfer}))
}

func TestS1EachPartOfAParallelVerificationReportsItsForgeries(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	transfers := newSignedTransfers(3*minParallelBatch + 2)
	expected := []int{0, minParallelBatch - 1, minParallelBatch, 2 * minParallelBatch, 2*minParallelBatch + 1, len(transfers) - 1}
	for _, index := range expected {
		transfers[index].Signature[0]++
	}
	require.Equal(t, expected, new(Cached).VerifyTransfers(transfers))
}
