package archive

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// flipPayloadBit changes the payer in the stored block that query selects, on validator id.
func (f *fixture) flipPayloadBit(id protocol.ValidatorID, query protocol.SegmentQuery) {
	node, block := f.nodes[id], f.blocks[query.Shard][query.Height-1]
	name := node.service.env.store.findFile(query).getPath()
	file, err := node.fs.Open(name)
	require.NoError(f.t, err)
	size, err := file.Size()
	require.NoError(f.t, err)
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	require.NoError(f.t, err)
	changed, transfer := *block, *block.Body.Transfers[0]
	transfer.Payer[0] ^= 1
	changed.Body.Transfers = []*protocol.Transfer{&transfer}
	encoding, changedEncoding, payerOffset := codec.Encode(block), codec.Encode(&changed), 0
	for encoding[payerOffset] == changedEncoding[payerOffset] {
		payerOffset++
	}
	node.fs.FlipBit(name, 8*(bytes.Index(data, encoding)+payerOffset))
	_, err = storage.ReadFile(node.fs, name)
	require.ErrorIs(f.t, err, storage.ErrCorrupt)
}

func TestSegmentThatIsDamagedOnEveryHolderLosesOnlyTheBlocksWithoutAnIntactCopy(t *testing.T) {
	for name, isSameBlock := range map[string]bool{"other blocks": false, "one block": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10)
			f.transferCount = 1
			f.runRounds(100)
			damaged := protocol.SegmentQuery{Height: 10}
			holders := f.listValidatorsWithFile(damaged)
			for index, id := range holders {
				if query := damaged; isSameBlock {
					f.flipPayloadBit(id, query)
				} else {
					query.Height += protocol.Height(index)
					f.flipPayloadBit(id, query)
				}
			}
			for _, id := range holders { // The first read of each holder finds the damage.
				f.nodes[id].service.FetchSegment(Caller{ID: "reader"}, damaged, func([]byte, error) {})
			}
			f.runRounds(200)
			f.hasOtherCallers = true
			for _, block := range f.blocks[0][:2*writeBlocks] {
				if query := (protocol.SegmentQuery{Height: block.Header.Height}); !isSameBlock || query != damaged {
					require.NotNil(t, f.fetchSegment(query), query.String())
				}
			}
			require.Equal(t, !isSameBlock, slices.Equal(holders, f.listValidatorsWithFile(damaged)))
		})
	}
}
