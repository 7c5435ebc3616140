package protocol

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
)

const (
	// MaxBlockDeposits bounds the bond deposits of a shard block, and so the size of its header.
	MaxBlockDeposits = 4
	// MaxBlockPayouts bounds ShardBody.Payouts.
	MaxBlockPayouts = 1024

	bondAddress = "Salvora validator bond, format 1"
)

// GetBondAddress returns the payee of a bond deposit. The payment goes to the treasury, and no account
// with this address is ever credited.
func GetBondAddress() Address { return Address([]byte(bondAddress)) }

// IsDeposit reports whether the payee is GetBondAddress.
func (p *Payment) IsDeposit() bool { return string(p.Payee[:]) == bondAddress }

// TreasuryFlow is what a shard has exchanged with the treasury, apart from fees. The treasury holds the
// funds that the root chain controls: bonds, and fees that it has not yet paid out. The same funds can
// pass through it many times, so the sums wrap around at 2^64.
type TreasuryFlow struct {
	Depositors   []Address // The payers of this block's deposits, each of the bond in the header's Rules.
	Deposited    Amount    // Since genesis.
	PaidOut      Amount    // Since genesis.
	PayoutCursor Position  // Payouts applied since genesis.
}

// Code implements codec.Value.
func (f *TreasuryFlow) Code(c *codec.Codec) {
	codec.List(c, &f.Depositors, MaxBlockDeposits)
	codec.Uint(c, &f.Deposited)
	codec.Uint(c, &f.PaidOut)
	codec.Uint(c, &f.PayoutCursor)
}

// AddBlock returns the flow after a block in which each of depositors paid bond, and payouts were applied.
func (f *TreasuryFlow) AddBlock(depositors []Address, bond Amount, payouts []Payment) TreasuryFlow {
	next := TreasuryFlow{depositors, f.Deposited + Amount(len(depositors))*bond, f.PaidOut, f.PayoutCursor + Position(len(payouts))}
	for _, payout := range payouts {
		next.PaidOut += payout.Amount
	}
	return next
}

// CheckMatch returns an error unless f equals expected.
func (f *TreasuryFlow) CheckMatch(expected TreasuryFlow) error {
	if f.Deposited != expected.Deposited || f.PaidOut != expected.PaidOut || f.PayoutCursor != expected.PayoutCursor ||
		!slices.Equal(f.Depositors, expected.Depositors) {
		return fmt.Errorf("treasury flow is %+v, expected %+v", *f, expected)
	}
	return nil
}

// ComputeTreasury returns the part of the supply that is in no account and no credit, given every
// shard's head at one root height. The treasury starts with RewardPool and ListBonds.
func (g *Genesis) ComputeTreasury(heads []*ShardHeader) Amount {
	balance := g.RewardPool
	for _, bond := range g.ListBonds() {
		balance += bond
	}
	for _, head := range heads {
		balance += head.Fees + head.Treasury.Deposited - head.Treasury.PaidOut
	}
	return balance
}
