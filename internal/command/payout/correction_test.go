package payout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// interruptCorrection loses the first marker of rows.
func (f *fixture) interruptCorrection(rows ...Row) {
	f.t.Helper()
	f.options.Payer = markerDroppingPayer{f.fakeLedger}
	f.requireStopped(client.ErrOutcomeUnknown, rows...)
	f.options.Payer = f.fakeLedger
}

func TestSuccessOfTheReplacedFileKeepsTheConflict(t *testing.T) {
	for _, name := range []string{"", "march"} {
		t.Run("name="+name, func(t *testing.T) {
			f := newFixture(t)
			f.options.Name = name
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
			f.options.IsResume = true
			f.interruptCorrection(alice, carol)
			f.options.IsResume = false
			f.requirePaid(alice, bob)
			f.options.IsResume = true
			f.requireStopped(ErrChangedRow, alice, carol)
			f.requireStopped(ErrChangedRow, alice, carol, unrelatedRow)
			f.requireReceived(alice, bob)

			// The abandoned correction blocks no other payout.
			f.options.Name, f.options.IsResume = "april", false
			f.requirePaid(alice, bob)
		})
	}
}

func TestSuccessOfTheReplacedFileKeepsTheConflictOfARevert(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, newRow(3, 5, 50, "first")}, "first")
	f.options.IsResume = true
	f.interruptPayout([]Row{alice, carol}, carol.Reference)
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.interruptCorrection(alice, carol)
	f.requirePaid(alice, bob)
	f.requireStopped(ErrChangedRow, alice, carol)
}

func TestCorrectionKeepsALineageThatALatePaymentFinishes(t *testing.T) {
	for name, isResume := range map[string]bool{"resume": true, "same path": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.interruptPayout([]Row{bob})
			f.options.IsResume = isResume
			f.interruptCorrection(carol)
			f.deliverAllPending(f.now)
			f.requireStopped(ErrChangedRow, carol)
			f.options.IsResume = true
			f.requirePaid(bob, carol)
			f.requireReceived(bob, carol)
		})
	}
}

func TestCorrectionThatIsRefusedForItsCostKeepsTheConflict(t *testing.T) {
	for cause, limitCost := range map[string]func(*fixture){
		"max charge": func(f *fixture) { f.options.MaxCharge = new(protocol.Amount(3)) },
		"balance":    func(f *fixture) { f.balance = 1 },
	} {
		for _, name := range []string{"", "march"} {
			t.Run(cause+",name="+name, func(t *testing.T) {
				f := newFixture(t)
				f.options.Name, f.parameters.Fee = name, 1
				f.interruptPayout([]Row{alice, bob}, bob.Reference)
				limitCost(f)
				f.options.IsResume, f.options.OnWait = true, func(time.Duration, string) { f.deliverAllPending(time.Now()) }
				f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
				f.options.MaxCharge, f.balance = nil, protocol.DevelopmentBalance
				f.requireStopped(ErrChangedRow, alice, carol)
				f.requirePaid(alice, bob, carol)
				f.requireReceived(alice, bob, carol)
			})
		}
	}
}

func TestRefusedCorrectionOfAnUnmarkedFileKeepsTheConflict(t *testing.T) {
	for _, name := range []string{"", "march"} {
		t.Run("name="+name, func(t *testing.T) {
			f := newFixture(t)
			f.options.Name = name
			f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
			f.options.IsResume, f.balance = true, 1
			_, err := f.runPayout(alice, carol)
			require.ErrorContains(t, err, "insufficient funds")
			f.payUnmarkedRow(bob, 0)
			f.options.IsResume, f.balance = false, protocol.DevelopmentBalance
			f.requireStopped(ErrChangedFile, alice, carol)
			f.options.IsResume = true
			f.requireStopped(ErrChangedRow, alice, carol)
		})
	}
}

func TestFileThatIsNoKnownCorrectionKeepsTheConflict(t *testing.T) {
	for name, runCorrection := range map[string]func(*fixture){
		"refused without resume": func(f *fixture) {
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
			f.requireStopped(ErrChangedFile, alice, carol)
			f.deliverAllPending(f.now)
			f.options.IsResume = true
			_, _ = f.runPayout(alice, carol)
		},
		"edited again without a paid row": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.options.IsResume = true
			f.interruptCorrection(carol)
			f.deliverAllPending(f.now)
			_, _ = f.runPayout(alice, carol)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runCorrection(f)
			knownbug.Expect(t, "unrecognized-correction", knownbug.Checks{
				Fixed: func(t testing.TB) { require.Zero(t, f.received[carol.Payee]) },
				Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[carol.Payee], carol.Amount) },
			})
		})
	}
}
