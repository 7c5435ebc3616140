package ledger_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func encodeChunks(state *ledger.State) [][]byte {
	chunks := make([][]byte, state.ChunkCount())
	for index := range chunks {
		chunks[index] = state.EncodeChunk(index)
	}
	return chunks
}

func decodeChunk(t require.TestingT, header *protocol.ShardHeader, data []byte) *ledger.Chunk {
	chunk, err := ledger.DecodeChunk(header, data)
	require.NoError(t, err)
	return chunk
}

func importChunks(t require.TestingT, config *ledger.Config, header *protocol.ShardHeader, chunks [][]byte) *ledger.State {
	importer := ledger.NewImporter(config, header)
	for _, data := range chunks {
		importer.Add(decodeChunk(t, header, data))
	}
	state, err := importer.Finish()
	require.NoError(t, err)
	return state
}

// newActiveNetwork returns a network whose shard 0 has replay entries, applied credits, and both
// pruned and unacknowledged outbound batches.
func newActiveNetwork() *ledgertest.Network {
	n := ledgertest.NewNetwork(3, 2, 1)
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 5))
	n.CommitBlock(1, newTransferBetween(n, 1, 0, 6))
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 7), newTransferBetween(n, 0, 2, 8))
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 9))
	return n
}

func TestPartialStateEncodesRemainingChunks(t *testing.T) {
	n := newActiveNetwork()
	n.CommitBlock(0, newBatches(n, n.Accounts[0][1], newPayments(n, 0, 7000, 1))...)
	chunks := encodeChunks(n.States[0])
	partial := importChunks(t, n.Config, n.States[0].Header(), chunks)
	for index, expected := range chunks {
		partial = partial.OmitChunksBefore(index)
		require.Equal(t, expected, partial.EncodeChunk(index))
	}
}

func TestSnapshotImportsInAnyOrderWithRepeats(t *testing.T) {
	n := newActiveNetwork()
	n.CommitBlock(0, newBatches(n, n.Accounts[0][1], newPayments(n, 0, 7000, 1))...)
	original := n.States[0]
	importer := ledger.NewImporter(n.Config, original.Header())
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(original.ChunkCount()) {
		_, err := importer.Finish()
		require.ErrorContains(t, err, "incomplete")
		chunk := decodeChunk(t, original.Header(), original.EncodeChunk(index))
		require.Equal(t, []int{index, original.ChunkCount()}, []int{chunk.Index, chunk.Count})
		require.False(t, importer.Has(index))
		importer.Add(chunk)
		importer.Add(chunk)
		require.True(t, importer.Has(index))
	}
	imported, err := importer.Finish()
	require.NoError(t, err)
	require.Equal(t, encodeChunks(original), encodeChunks(imported))
	require.NoError(t, verifyBlock(imported, n.Root, n.BuildBlock(0, newTransferBetween(n, 0, 1, 1)).Block))
}

func TestForgedChunksAreRefused(t *testing.T) {
	n := newActiveNetwork()
	header := n.States[0].Header()
	for index, data := range encodeChunks(n.States[0]) {
		requireRefusal := func(header *protocol.ShardHeader, data []byte, forgery string, offset int) {
			_, err := ledger.DecodeChunk(header, data)
			require.ErrorIs(t, err, ledger.ErrInvalidChunk, "chunk %d: %s %d", index, forgery, offset)
		}
		requireRefusal(n.States[1].Header(), data, "shard", 1)
		requireRefusal(n.Root.Headers[0][2], data, "height", 2)
		for offset := 0; offset < len(data); offset += 1 + offset/256 {
			altered := slices.Clone(data)
			altered[offset] ^= 1 << (offset % 8)
			requireRefusal(header, altered, "bit flip at", offset)
			requireRefusal(header, data[:offset], "truncation at", offset)
		}
		for claimedIndex := range n.States[0].ChunkCount() + 1 {
			if claimedIndex != index {
				requireRefusal(header, slices.Concat(data[:1], []byte{byte(claimedIndex)}, data[2:]), "index", claimedIndex)
			}
		}
	}
}

func TestAccountChunkHasOneEncoding(t *testing.T) {
	n := ledgertest.NewNetwork(1, 1, 0)
	const packedSize = len(protocol.AccountKey{}) + 3 + 1 // With protocol.DevelopmentBalance and no debit.
	key, data := n.Accounts[0][0].Address.AccountKey(), n.States[0].EncodeChunk(decodeChunk(t, n.States[0].Header(), n.States[0].EncodeChunk(0)).SlotChunkCount)
	start := bytes.Index(data, key[:])
	require.EqualValues(t, packedSize, data[start-1])
	padded := slices.Concat(data[:start-1], []byte{byte(packedSize + 1)}, data[start:start+packedSize-1], []byte{0x80, 0}, data[start+packedSize:])
	_, err := ledger.DecodeChunk(n.States[0].Header(), padded)
	require.ErrorContains(t, err, "not minimally encoded")
}

func FuzzDecodeChunk(f *testing.F) {
	state := newActiveNetwork().States[0]
	chunks := encodeChunks(state)
	for _, data := range chunks {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		chunk, err := ledger.DecodeChunk(state.Header(), data)
		if err != nil {
			require.ErrorIs(t, err, ledger.ErrInvalidChunk)
			return
		}
		require.Equal(t, decodeChunk(t, state.Header(), chunks[chunk.Index]), chunk)
	})
}

// A faulty leader stages an invented credit from a shard that the root then deactivates. The entry outlasts the restart of its stream.
func TestSnapshotLoadsWithAStagedCreditFromADeactivatedShard(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	n.CommitBlock(1, newTransferBetween(n, 1, 0, 5))
	inbound, _ := n.CommitBlock(0).State.GetStreamEnds(1)
	n.CommitBlock(1)
	stageInventedCredit := func() {
		claim, invented := protocol.CreditClaim{Source: 1, Term: 1, Height: 20}, []protocol.Payment{{Payee: n.Accounts[0][0].Address, Amount: 9}}
		execution, _ := n.States[0].Build(n.Root, ledger.Draft{Staged: []*protocol.StagedDelivery{ledgertest.ForgeStagedDelivery(claim, 0, inbound, invented)}})
		require.Len(t, execution.Block.Body.Staged, 1)
		n.FinalizeBlock(execution)
		inbound, _ = n.States[0].GetStreamEnds(1)
	}
	restoreState := func() {
		n.States[0] = importChunks(t, n.Config, n.States[0].Header(), encodeChunks(n.States[0]))
	}
	stageInventedCredit()
	n.Root.Slots.InactiveCount = 1
	n.CommitBlock(0)
	restoreState()
	stageInventedCredit()
	restoreState()

	n.States[1] = ledger.NewInactiveState(n.Config, n.CommitBlock(1).State.Header())
	n.Root.Slots.InactiveCount = 0
	n.CommitBlock(0)
	restoreState()
	n.CommitBlock(1)
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 7))
	n.CommitBlock(1)
	n.CommitBlock(1, newTransferBetween(n, 1, 0, 3))
	n.CommitBlock(0)
	restoreState()
	requireBalance(t, n, n.Accounts[0][0].Address, initialBalance+5-7+3)
}
