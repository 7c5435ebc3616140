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
	require.Equal(t, 2, requirePass(t, f).HoldTransferCount)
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

// readHeldFunds continues addHolds until height, and reads localPayee there. Its hold has 5 left, and has expired at height 6.
func (f *fixture) readHeldFunds(height, held uint64) {
	f.addHolds()
	f.extendChains(height)
	f.Records = append(f.Records, Record{Type: TypeRead, StartMicros: 60, TimeMicros: 61, Row: rowOpen, Account: f.localPayee, Height: height, Balance: 46, Held: held})
}

// spendReleasedFunds continues addHolds until height, in which localPayee pays itself all that it has.
func (f *fixture) spendReleasedFunds(height uint64) {
	const row = rowAfterCapture + 1
	f.addHolds()
	f.extendChains(height)
	f.Records = append(f.Records, Record{Type: TypeSend, TimeMicros: 60, Row: row, ID: "r", From: f.localPayee, To: f.localPayee, Amount: 45, ValidUntilMillis: 60_000})
	f.appendTransfer(height, row, true)
	f.getBlock(0, height).Fees++
}

const releaseHeight = 6 + holdGraceBlockCount

func TestHoldMayEndAfterItsGrace(t *testing.T) {
	for name, mutate := range map[string]func(*fixture){
		"held before":   func(f *fixture) { f.readHeldFunds(releaseHeight-1, 5) },
		"held after":    func(f *fixture) { f.readHeldFunds(releaseHeight, 5) },
		"released":      func(f *fixture) { f.readHeldFunds(releaseHeight, 0) },
		"spent at once": func(f *fixture) { f.spendReleasedFunds(releaseHeight) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			mutate(f)
			requirePass(t, f)
		})
	}
}

func TestEarlyReleaseAndWrongHeldFundsAreDetected(t *testing.T) {
	requireViolations(t, Conservation, []violationCase{
		{"spent after a stall", func(f *fixture) { f.spendReleasedFunds(releaseHeight - 1) }, "overdraws .* takes 46"},
		{"spent after a burst of blocks", func(f *fixture) {
			f.spendReleasedFunds(releaseHeight)
			for height := uint64(20); height <= releaseHeight; height++ {
				f.getBlock(0, height).TimeMillis = 6000 + holdGraceMillis - 1
			}
		}, "overdraws .* takes 46"},
	})
	requireViolations(t, Ordering, []violationCase{
		{"read omits a hold", func(f *fixture) { f.readHeldFunds(5, 0) }, "returned 0 as held, expected 5"},
		{"released one block early", func(f *fixture) { f.readHeldFunds(releaseHeight-1, 0) }, "returned 0 as held, expected 5"},
		{"read ignores a capture", func(f *fixture) {
			f.readHeldFunds(5, 21)
			f.Records[0].AccountCount = f.localPayee // Only an account outside the genesis is known to have no earlier hold.
		}, "returned 21 as held, expected 5 to 5"},
	})
}
