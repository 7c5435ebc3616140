package protocol

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
)

// BlockProof proves that a shard block is final, as an ancestor of a final header or as that header itself.
type BlockProof struct {
	Ancestors []ShardHeader // Consecutive, from the proved block to the parent of Final.Header.
	Final     HeaderProof
}

// Code implements codec.Value.
func (p *BlockProof) Code(c *codec.Codec) {
	codec.List(c, &p.Ancestors, MaxProofDescendants)
	p.Final.Code(c)
}

// VerifyAncestry returns the header of the proved block. It does not verify Final.
func (p *BlockProof) VerifyAncestry() (*ShardHeader, error) {
	header := &p.Final.Header
	for index := range slices.Backward(p.Ancestors) {
		if p.Ancestors[index].Hash() != header.Parent {
			return nil, fmt.Errorf("%w: ancestor %d is not the parent of height %d", ErrInvalidProof, index, header.Height)
		}
		header = &p.Ancestors[index]
	}
	return header, nil
}

// VerifyTransfer returns the transfer at index in the block of header, and its Debit.
func (g *TransferGroup) VerifyTransfer(header *ShardHeader, index int) (*Transfer, Debit, error) {
	if err := g.VerifyInclusion(header); err != nil {
		return nil, Debit{}, fmt.Errorf("%w of transfer %d at height %d: %w", ErrInvalidProof, index, header.Height, err)
	}
	offset := index - (g.Path.Index-1)*TransferGroupSize
	if offset < 0 || offset >= min(len(g.Transfers), len(g.Debits)) {
		return nil, Debit{}, fmt.Errorf("%w: payload leaf %d does not hold transfer %d", ErrInvalidProof, g.Path.Index, index)
	}
	return g.Transfers[offset], g.Debits[offset], nil
}

// IsEventOf reports whether the transfer, with result, belongs to the history of address. A rejected
// transfer is not shown to its payees, who could mistake it for a payment.
func (t *Transfer) IsEventOf(address Address, result Result) bool {
	return t.Payer == address || result == ResultCommitted && t.SumPaymentsTo(address) > 0
}

// SumPaymentsTo returns the part of Total that goes to payee. The transfer must pass Validate.
func (t *Transfer) SumPaymentsTo(payee Address) (sum Amount) {
	for _, payment := range t.Payments {
		if payment.Payee == payee {
			sum += payment.Amount
		}
	}
	return sum
}
