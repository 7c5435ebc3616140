package protocol

import (
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// SignatureHints has one element for each two consecutive transfers, or is empty. It saves a quarter of the time to verify
// their signatures. Nobody signs it, because it cannot change the result.
type SignatureHints []crypto.SignatureHint

// Code implements codec.Value.
func (h *SignatureHints) Code(c *codec.Codec) {
	codec.ListFunc(c, h, MaxBlockPayments/2, func(c *codec.Codec, hint *crypto.SignatureHint) { c.Fixed(hint[:]) })
}

// SignatureBatch is a list of transfers with what is known about their signatures.
type SignatureBatch struct {
	Transfers  []*Transfer
	BodyHashes []Hash
	Hints      SignatureHints
	// XSums is nil, or has the crypto.SignedHash.XSum of each transfer, which is zero if unknown. Verify may set it.
	XSums [][32]byte
}

// signatureBuffers recycles buffers. It carries no state from one use to the next.
var signatureBuffers = sync.Pool{New: func() any { return new([]crypto.SignedHash) }}

// Verify returns, in ascending order, the indices of the transfers that fail VerifySignature.
func (b SignatureBatch) Verify() (invalidIndices []int) {
	entries := signatureBuffers.Get().(*[]crypto.SignedHash)
	defer signatureBuffers.Put(entries)
	*entries = slices.Grow((*entries)[:0], len(b.Transfers))
	for index, transfer := range b.Transfers {
		*entries = append(*entries, crypto.SignedHash{PublicKey: transfer.GetSigner(), Message: b.BodyHashes[index], Signature: transfer.Signature})
	}
	var voucherOwners []int
	*entries, voucherOwners = appendVoucherSignatures(*entries, b.Transfers)
	invalidIndices = crypto.VerifyBatch(*entries, b.Hints...)
	for index := range b.XSums {
		b.XSums[index] = (*entries)[index].XSum
	}
	for position, index := range invalidIndices {
		if index >= len(b.Transfers) {
			invalidIndices[position] = voucherOwners[index-len(b.Transfers)]
		}
	}
	slices.Sort(invalidIndices)
	return slices.Compact(invalidIndices)
}

// ComputeHints returns the hints of Transfers, or nil if they would not help. It needs XSums, but not BodyHashes.
func (b SignatureBatch) ComputeHints() SignatureHints {
	entries := signatureBuffers.Get().(*[]crypto.SignedHash)
	defer signatureBuffers.Put(entries)
	*entries = slices.Grow((*entries)[:0], len(b.Transfers))
	for index, transfer := range b.Transfers {
		*entries = append(*entries, crypto.SignedHash{PublicKey: transfer.GetSigner(), Signature: transfer.Signature, XSum: b.XSums[index]})
	}
	return crypto.ComputeHints(*entries)
}

// Slice returns the batch of the transfers from start, which must be even, to end. It shares the arrays of b.
func (b SignatureBatch) Slice(start, end int) SignatureBatch {
	b.Transfers, b.BodyHashes = b.Transfers[start:end], b.BodyHashes[start:end]
	b.Hints = b.Hints[min(start/2, len(b.Hints)):min((end+1)/2, len(b.Hints))]
	if b.XSums != nil {
		b.XSums = b.XSums[start:end]
	}
	return b
}
