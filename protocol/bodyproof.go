package protocol

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// FirstPayoutIndex is the index, in a TransferOffset, of a block's first payout from the treasury.
const FirstPayoutIndex = MaxBlockPayments

// BodyProof proves everything in a block but its transfers, such as its payouts.
type BodyProof struct {
	Body ShardBody // Without Transfers.
	Path merkle.Path
}

// Code implements codec.Value.
func (p *BodyProof) Code(c *codec.Codec) {
	p.Body.Code(c)
	p.Path.Code(c)
}

// VerifyInclusion checks the proof against header.PayloadRoot.
func (p *BodyProof) VerifyInclusion(header *ShardHeader) error {
	if err := p.Path.Verify(p.Body.ComputePayloadLeaves()[0], header.PayloadRoot); err != nil {
		return fmt.Errorf("%w of the body at height %d: %w", ErrInvalidProof, header.Height, err)
	}
	return nil
}
