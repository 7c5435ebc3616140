package compute

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto/edbatch"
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

	require.Equal(t, []int{2, 6}, engine.VerifyBlock(newCheckedBlock(t, mixed)))
}

// A forger finds a body with the index and tag of a cached one in 2^28 hashes.
func TestS1CacheAcceptsNoOtherBodyWithTheSameTag(t *testing.T) {
	var engine Cached
	transfers := newSignedTransfers(2)
	valid, forged := transfers[0], transfers[1]
	forged.Signature = valid.Signature
	set, tag := locateEntry(new(forged.BodyHash()))
	engine.tags[set][0], engine.entries[set][0] = tag, signedBody{bodyHash: valid.BodyHash(), signature: valid.Signature}
	require.Equal(t, []int{0}, engine.VerifyTransfers(transfers[1:]))
}

func newCheckedBlock(t *testing.T, transfers []*protocol.Transfer) *protocol.CheckedBlock {
	t.Helper()
	block := &protocol.ShardBlock{Body: protocol.ShardBody{Transfers: transfers, Debits: make([]protocol.Debit, len(transfers))}}
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	block.Header.TransferCount = uint32(len(transfers))
	checked, err := protocol.NewCheckedBlock(block)
	require.NoError(t, err)
	return checked
}

func computeHints(engine *Cached, transfers []*protocol.Transfer) protocol.SignatureHints {
	return engine.ComputeHints(transfers, func(index int) *protocol.Hash { return new(transfers[index].BodyHash()) })
}

func TestFalseHintsOfAForwardDoNotReachTheProposal(t *testing.T) {
	transfers := newSignedTransfers(81)
	hints := computeHints(new(Cached), transfers)
	// Other pairs need the sum of each transfer, which no hint states.
	expected := computeHints(new(Cached), transfers[1:])
	for _, forwarded := range []protocol.SignatureHints{hints, hints[:len(hints)/4], hints[len(hints)/4:], make(protocol.SignatureHints, 40)} {
		var engine Cached
		require.Empty(t, engine.VerifyHinted(transfers, forwarded))
		require.Equal(t, expected, computeHints(&engine, transfers[1:]))
	}
}

func TestHintsDoNotDependOnTheCache(t *testing.T) {
	var engine Cached
	transfers := newSignedTransfers(81)
	expected := computeHints(&engine, transfers)
	require.Equal(t, edbatch.IsSupported(), len(expected) == 41)
	require.Empty(t, engine.VerifyTransfers(transfers[7:50]))
	require.Equal(t, expected, computeHints(&engine, transfers))

	block := newCheckedBlock(t, transfers)
	block.Hints = expected
	uncached, _ := engine.selectUncached(block.GetSignatureBatch())
	require.Less(t, len(uncached.Transfers), len(transfers))
	require.Equal(t, computeHints(new(Cached), uncached.Transfers), uncached.Hints)
}

func TestS1HintsHideNoForgeryAndBlameNoValidTransfer(t *testing.T) {
	var engine Cached
	transfers := newSignedTransfers(81)
	hints := computeHints(&engine, transfers)
	require.Empty(t, engine.VerifyTransfers(transfers[7:50]))
	expected := []int{0, 6, 20, 23, 50, 80}
	for _, index := range expected {
		transfers[index].Signature[index%64]++
	}
	block := newCheckedBlock(t, transfers)
	for _, block.Hints = range []protocol.SignatureHints{hints, hints[:len(hints)/4], hints[len(hints)/4:], make(protocol.SignatureHints, 100)} {
		require.Equal(t, expected, engine.VerifyBlock(block))
		require.Equal(t, expected, engine.VerifyHinted(transfers, block.Hints))
	}
}

func TestCacheSkipsTheVerificationOfItsEntries(t *testing.T) {
	var engine Cached
	transfer := newSignedTransfers(1)[0]
	require.Empty(t, engine.VerifyTransfers([]*protocol.Transfer{transfer}))
	transfer.Signature[0]++
	set, _ := locateEntry(new(transfer.BodyHash()))
	engine.entries[set][0].signature[0]++
	require.Empty(t, engine.VerifyTransfers([]*protocol.Transfer{transfer}))
}

func TestCacheKeepsTheTransfersOfALargeBlock(t *testing.T) {
	var engine Cached
	transfers := newSignedTransfers(3000)
	require.Empty(t, engine.VerifyTransfers(transfers))
	uncached, _ := engine.selectUncached(protocol.SignatureBatch{Transfers: transfers, BodyHashes: protocol.ComputeBodyHashes(transfers)})
	require.Less(t, len(uncached.Transfers), len(transfers)/100)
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

func TestHintsOfALargeBlockDoNotDependOnTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	transfers := newSignedTransfers(3*minParallelBatch + 3)
	expected := computeHints(new(Cached), transfers)
	runtime.GOMAXPROCS(3)
	require.Equal(t, expected, computeHints(new(Cached), transfers))
}
