package protocol

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// TransferGroupSize is the number of transfers in one leaf of the payload tree. A group of the largest
// batches fits in an Operation.
const TransferGroupSize = 8

// ErrInvalidPayload reports a body that is oversized or is not the one that its header commits to.
var ErrInvalidPayload = errors.New("invalid block payload")

// TransferGroup proves that a block holds some transfers, with their signatures and debits, without its whole body.
type TransferGroup struct {
	Transfers []*Transfer
	Debits    []Debit
	Path      merkle.Path
}

// Code implements codec.Value.
func (g *TransferGroup) Code(c *codec.Codec) {
	codec.PointerList(c, &g.Transfers, TransferGroupSize)
	codec.List(c, &g.Debits, TransferGroupSize)
	g.Path.Code(c)
}

// VerifyInclusion checks the group against header.PayloadRoot.
func (g *TransferGroup) VerifyInclusion(header *ShardHeader) error {
	leaf := crypto.SumEncoding(crypto.DomainTransferGroup, func(c *codec.Codec) { g.codeLeaf(c, ComputeBodyHashes(g.Transfers)) })
	return g.Path.Verify(leaf, header.PayloadRoot)
}

// codeLeaf uses the body hashes, which signature checks and outcomes need anyway.
func (g *TransferGroup) codeLeaf(c *codec.Codec, bodyHashes []Hash) {
	codec.List(c, &g.Debits, TransferGroupSize)
	for index, transfer := range g.Transfers {
		bodyHashes[index].Code(c)
		c.Fixed(transfer.Signature[:])
	}
}

// maxSlabTransfers bounds the transfers of a block that share one allocation.
const maxSlabTransfers = 64

// decodedTransfer is a transfer with the storage for a single payment, which is the common case.
type decodedTransfer struct {
	Transfer
	payments [1]Payment
}

// codeBlockTransfers omits the version and the network of each transfer after the first. A list with
// several networks is invalid, and decodes to one that does not match its PayloadRoot.
func codeBlockTransfers(c *codec.Codec, transfers *[]*Transfer) {
	var first *Transfer
	var slab []decodedTransfer
	codec.ListFunc(c, transfers, MaxBlockPayments, func(c *codec.Codec, transfer **Transfer) {
		if first == nil {
			codec.Required(c, transfer)
			first = *transfer
			return
		}
		var paymentStorage []Payment
		if c.IsDecoding() {
			if len(slab) == 0 {
				slab = make([]decodedTransfer, min(len(*transfers), maxSlabTransfers))
			}
			*transfer, paymentStorage, slab = &slab[0].Transfer, slab[0].payments[:], slab[1:]
			(*transfer).Network = first.Network
		}
		(*transfer).codeOwnFields(c, paymentStorage)
		c.Fixed((*transfer).Signature[:])
	})
}

// Hash returns the value of ShardHeader.PayloadRoot.
func (b *ShardBody) Hash() Hash { return merkle.NewTree(b.ComputePayloadLeaves()).Root() }

// ComputeHashAndSize returns ShardHeader.PayloadRoot and PayloadSize.
func (b *ShardBody) ComputeHashAndSize() (hash Hash, size uint32) {
	return b.DeriveHashAndSize(ComputeBodyHashes(b.Transfers))
}

// DeriveHashAndSize is ComputeHashAndSize for a caller that has the BodyHash of each transfer.
func (b *ShardBody) DeriveHashAndSize(bodyHashes []Hash) (hash Hash, size uint32) {
	size = uint32(codec.MeasureSize(b))
	return merkle.NewTree(b.derivePayloadLeaves(bodyHashes)).Root(), size
}

// ComputePayloadLeaves returns the leaves under PayloadRoot: the body without its transfers, and then each
// TransferGroup.
func (b *ShardBody) ComputePayloadLeaves() []Hash {
	return b.derivePayloadLeaves(ComputeBodyHashes(b.Transfers))
}

func (b *ShardBody) derivePayloadLeaves(bodyHashes []Hash) []Hash {
	remainder := *b
	remainder.Transfers = nil
	leaves := make([]Hash, 1+(len(b.Transfers)+TransferGroupSize-1)/TransferGroupSize)
	leaves[0] = crypto.SumEncoding(crypto.DomainShardBody, remainder.Code)
	crypto.SumEncodings(crypto.DomainTransferGroup, leaves[1:], func(c *codec.Codec, groupIndex int) {
		group := b.GetTransferGroup(groupIndex)
		group.codeLeaf(c, bodyHashes[groupIndex*TransferGroupSize:])
	})
	return leaves
}

// GetTransferGroup returns the group at groupIndex without its Path. An unchecked body may lack debits.
func (b *ShardBody) GetTransferGroup(groupIndex int) TransferGroup {
	start, end := groupIndex*TransferGroupSize, (groupIndex+1)*TransferGroupSize
	return TransferGroup{
		Transfers: b.Transfers[start:min(end, len(b.Transfers))],
		Debits:    b.Debits[min(start, len(b.Debits)):min(end, len(b.Debits))],
	}
}

// ProveTransfer returns the group that holds the transfer at index.
func (b *ShardBody) ProveTransfer(index int) TransferGroup {
	group := b.GetTransferGroup(index / TransferGroupSize)
	group.Path = merkle.NewTree(b.ComputePayloadLeaves()).Prove(1 + index/TransferGroupSize)
	return group
}

// CheckedBlock is a block whose body matches its header. It keeps the hashes that this check computed,
// so that signature verification and execution do not repeat them. The block must not be modified.
type CheckedBlock struct {
	*ShardBlock
	Hints       SignatureHints // Optional; set before the first use.
	bodyHashes  []Hash
	encodedBody []byte
}

// NewCheckedBlock checks the body of b against the header's PayloadRoot, PayloadSize and TransferCount.
func NewCheckedBlock(b *ShardBlock) (*CheckedBlock, error) { return CheckDecodedBlock(b, nil) }

// CheckDecodedBlock is NewCheckedBlock for a block whose body was decoded from encodedBody, unless that is nil.
// Encodings are canonical, so nothing needs to encode the body again.
func CheckDecodedBlock(b *ShardBlock, encodedBody []byte) (*CheckedBlock, error) {
	bodyHashes := ComputeBodyHashes(b.Body.Transfers)
	hash, size := merkle.NewTree(b.Body.derivePayloadLeaves(bodyHashes)).Root(), uint32(len(encodedBody))
	if encodedBody == nil {
		size = uint32(codec.MeasureSize(&b.Body))
	}
	switch count := int(b.Header.TransferCount); {
	case size > MaxPayloadSize:
		return nil, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrInvalidPayload, size, MaxPayloadSize)
	case len(b.Body.Transfers) != count || len(b.Body.Debits) != count:
		return nil, fmt.Errorf("%w: %d transfers and %d debits, expected %d of each",
			ErrInvalidPayload, len(b.Body.Transfers), len(b.Body.Debits), count)
	case size != b.Header.PayloadSize:
		return nil, fmt.Errorf("%w: size is %d bytes, expected %d", ErrInvalidPayload, size, b.Header.PayloadSize)
	case hash != b.Header.PayloadRoot:
		return nil, fmt.Errorf("%w: hash is %s, expected %s", ErrInvalidPayload, hash, b.Header.PayloadRoot)
	case !reflect.DeepEqual(b.Body.WitnessHash, HashWitnesses(b.Body.Transfers)):
		return nil, fmt.Errorf("%w: the witnesses do not have the hash %v", ErrInvalidPayload, b.Body.WitnessHash)
	}
	return &CheckedBlock{ShardBlock: b, bodyHashes: bodyHashes, encodedBody: encodedBody}, nil
}

// CheckPayload returns the error of NewCheckedBlock.
func (b *ShardBlock) CheckPayload() error {
	_, err := NewCheckedBlock(b)
	return err
}

// GetEncodedBody returns the argument of CheckDecodedBlock, or nil.
func (b *CheckedBlock) GetEncodedBody() []byte { return b.encodedBody }

// GetBodyHashes returns the BodyHash of each transfer. The caller must not modify the result.
func (b *CheckedBlock) GetBodyHashes() []Hash { return b.bodyHashes }

// GetSignatureBatch returns the transfers of the block.
func (b *CheckedBlock) GetSignatureBatch() SignatureBatch {
	return SignatureBatch{Transfers: b.Body.Transfers, BodyHashes: b.bodyHashes, Hints: b.Hints}
}

// VerifySignatures returns, in ascending order, the indices of the transfers that fail VerifySignature.
func (b *CheckedBlock) VerifySignatures() (invalidIndices []int) {
	return b.GetSignatureBatch().Verify()
}
