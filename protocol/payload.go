package protocol

import (
	"slices"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/crypto"
	"github.com/salvora/salvora/internal/merkle"
)

// transferGroupSize is the number of transfers in one leaf of the payload tree. A group of the largest
// batches fits in an Operation.
const transferGroupSize = 8

// TransferGroup proves that a block holds some transfers, signatures included, without its whole body.
type TransferGroup struct {
	Transfers []*Transfer
	Path      merkle.Path
}

// Code implements codec.Value.
func (g *TransferGroup) Code(c *codec.Codec) {
	codec.PointerList(c, &g.Transfers, transferGroupSize)
	g.Path.Code(c)
}

// VerifyInclusion checks the group against header.PayloadRoot.
func (g *TransferGroup) VerifyInclusion(header *ShardHeader) error {
	return g.Path.Verify(hashTransferGroup(g.Transfers), header.PayloadRoot)
}

func hashTransferGroup(transfers []*Transfer) Hash {
	return crypto.SumEncoding(crypto.DomainTransferGroup, func(c *codec.Codec) { codec.PointerList(c, &transfers, transferGroupSize) })
}

// buildPayloadTree hashes the body without its transfers, and then each group of transfers.
func (b *ShardBody) buildPayloadTree() *merkle.Tree {
	remainder := *b
	remainder.Transfers = nil
	leaves := append(make([]Hash, 0, len(b.Transfers)/transferGroupSize+2), crypto.SumEncoding(crypto.DomainShardBody, remainder.Code))
	for group := range slices.Chunk(b.Transfers, transferGroupSize) {
		leaves = append(leaves, hashTransferGroup(group))
	}
	return merkle.NewTree(leaves)
}

// ProveTransfer returns the group that holds the transfer at index.
func (b *ShardBody) ProveTransfer(index int) TransferGroup {
	start := index - index%transferGroupSize
	return TransferGroup{
		Transfers: b.Transfers[start:min(start+transferGroupSize, len(b.Transfers))],
		Path:      b.buildPayloadTree().Prove(1 + index/transferGroupSize),
	}
}
