package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Rows of addHolds.
const (
	rowOpen = rowConflict + 1 + iota
	rowCapture
	rowAfterCapture
)

// addHolds lets localPayee, which has 49, open a hold of 20 with a reserve of 1. A capture pays 15 of it to itself, and a
// payment then takes all 42 that are spendable, as a self-payment of 41 and a fee.
func (f *fixture) addHolds() (open, capture, payment *Transfer) {
	block, self := f.getBlock(0, 5), deriveAddress(f.localPayee)
	f.Records = append(f.Records,
		Record{Type: TypeSend, Row: rowOpen, ID: "o", Kind: KindOpen, From: f.localPayee, ValidUntilMillis: fixtureValidUntil},
		Record{Type: TypeSend, Row: rowCapture, ID: "p", Kind: KindCapture, From: f.localPayee, To: f.localPayee, Amount: 15, ValidUntilMillis: fixtureValidUntil},
		Record{Type: TypeSend, Row: rowAfterCapture, ID: "q", From: f.localPayee, To: f.localPayee, Amount: 41, ValidUntilMillis: fixtureValidUntil},
	)
	for row := rowOpen; row <= rowAfterCapture; row++ {
		f.appendTransfer(5, row, true)
	}
	open, capture, payment = &block.Transfers[0], &block.Transfers[1], &block.Transfers[2]
	open.Payments, open.Hold = nil, &HoldAction{Kind: KindOpen, Hash: "h", Amount: 20, ChargeReserve: 1, ExpiryMillis: 6000, Payees: []Address{self}}
	capture.Hold = &HoldAction{Kind: KindCapture, Hash: "h", MaxCaptured: 20}
	block.Fees += 3
	for index := range f.Records {
		if record := &f.Records[index]; record.Type == TypeAccount && record.Account == f.localPayee {
			record.Balance -= 3
		}
	}
	return open, capture, payment
}

func TestCorrectHoldsPass(t *testing.T) {
	f := newFixture()
	f.addHolds()
	report, err := Check(f.Input)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Equal(t, 2, report.HoldTransferCount)
}

func TestHoldViolationsAreDetected(t *testing.T) {
	withHolds := func(mutate func(open, capture, payment *Transfer)) func(*fixture) {
		return func(f *fixture) { mutate(f.addHolds()) }
	}
	requireViolations(t, Conservation, []violationCase{
		{"capture above the hold", withHolds(func(open, _, _ *Transfer) { open.Hold.Amount = 14 }), "captured total to 15, above the limit of 14"},
		{"fee beyond the reserve", withHolds(func(open, _, _ *Transfer) { open.Hold.Amount, open.Hold.ChargeReserve = 15, 0 }), "captured total to 16"},
		{"capture above max_captured", withHolds(func(_, capture, _ *Transfer) { capture.Hold.MaxCaptured = 14 }), "above the limit of 14"},
		{"capture above its voucher", withHolds(func(open, capture, _ *Transfer) { open.Hold.HasVoucherKey, capture.Hold.VoucherAmount = true, 9 }), "above the limit of 9"},
		{"unlisted payee", withHolds(func(open, _, _ *Transfer) { open.Hold.Payees = nil }), "no payee of its hold"},
		{"capture of another hold", withHolds(func(_, capture, _ *Transfer) { capture.Hold.Hash = "other" }), "whose hold is not open"},
		{"capture of a rejected open", withHolds(func(open, _, _ *Transfer) { open.IsCommitted = false }), "whose hold is not open"},
		{"capture after a final one", withHolds(func(_, capture, payment *Transfer) { capture.Hold.IsFinal, payment.Hold = true, capture.Hold }), "whose hold is not open"},
		{"held funds spent", withHolds(func(open, _, _ *Transfer) { open.Hold.Amount++ }), "overdraws .* takes 42"},
		{"unfunded hold", withHolds(func(open, _, _ *Transfer) { open.Hold.Amount = 48 }), `overdraws .* "o"`},
	})
	requireViolations(t, Ordering, []violationCase{
		{"rest not released", withHolds(func(open, capture, payment *Transfer) {
			open.Hold.Amount, capture.Hold.IsFinal, payment.IsCommitted = 30, true, false
		}), `rejects transfer "q"`},
		{"funded hold rejected", withHolds(func(open, _, _ *Transfer) { open.IsCommitted = false }), `rejects transfer "o"`},
	})
}
