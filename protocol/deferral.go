package protocol

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// MaxBlockDeferrals bounds DeferralUpdate.Transfers.
const MaxBlockDeferrals = 64

// DeferralUpdate records transfers whose account price depends on a staged credit. Once the recording block is
// final, every credit that had settled before they were sent is applied, and a block may charge the price (S23).
type DeferralUpdate struct {
	FinalHeight Height // Of the shard's head at the block's RootHeight.
	Transfers   []Hash // The ComputeSignedHash of each.
}

// Code implements codec.Value.
func (u *DeferralUpdate) Code(c *codec.Codec) {
	codec.Uint(c, &u.FinalHeight)
	codec.List(c, &u.Transfers, MaxBlockDeferrals)
}

// ComputeSignedHash returns a hash that covers Signature, so that a leader cannot compute it before t is sent.
func (t *Transfer) ComputeSignedHash() Hash {
	return crypto.SumEncoding(crypto.DomainSignedTransfer, t.Code)
}
