package payout

import (
	"os"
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
			f.requireStopped(ErrChangedRow, alice, carol)
		},
		"edited again without a paid row": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.options.IsResume = true
			f.interruptCorrection(carol)
			f.deliverAllPending(f.now)
			f.requireStopped(ErrChangedRow, alice, carol)
		},
		"edited again at the path without resume": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.interruptCorrection(unrelatedRow)
			f.deliverAllPending(f.now)
			f.requireStopped(ErrChangedRow, carol)
		},
		"edited again after the success of the replaced file": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.options.IsResume = true
			f.interruptCorrection(carol)
			f.requirePaid(bob)
			f.requireStopped(ErrChangedRow, alice, carol)
			for _, f.options.IsResume = range []bool{false, true} { // The path is free for other files.
				f.requirePaid(newRow(2, byte(10+len(f.debits)), 1, "unrelated"))
			}
		},
		"edited again at another path": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.selectFile("/fixed.csv", true)
			f.interruptCorrection(carol)
			f.deliverAllPending(f.now)
			f.selectFile("/final.csv", true)
			f.requireStopped(ErrChangedRow, alice, carol)
		},
		"first run after the payment, at another path": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.deliverAllPending(f.now)
			f.selectFile("/fixed.csv", true)
			f.requireStopped(ErrAmbiguousCorrection, carol)
		},
		"first run after the payment": func(f *fixture) {
			f.interruptPayout([]Row{bob})
			f.deliverAllPending(f.now)
			f.options.IsResume = true
			f.requireStopped(ErrChangedRow, carol)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			runCorrection(f)
			require.Zero(t, f.received[carol.Payee])
		})
	}
}

// Only the journal's rows show that bob is a row of the replaced file.
func TestRefusedFileKeepsTheConflictOfAnUnmarkedFile(t *testing.T) {
	for _, name := range []string{"", "march"} {
		f := newFixture(t)
		f.options.Name = name
		f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
		f.requireStopped(ErrChangedFile, alice, carol)
		f.payUnmarkedRow(bob, 0)
		f.options.IsResume = true
		f.requireStopped(ErrChangedRow, alice, carol)
		f.requirePaid(alice, bob, carol)
		f.requireReceived(alice, bob, carol)
	}
}

func TestFileWithoutItsPaidRowsContinuesThePayout(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for _, hasMarker := range []bool{true, false} {
			f := newFixture(t)
			if f.options.Name = name; hasMarker {
				f.interruptPayout([]Row{alice, bob, carol}, bob.Reference, carol.Reference)
			} else {
				f.interruptUnmarkedPayout([]Row{alice, bob, carol}, 1)
			}
			f.options.IsResume = true
			f.interruptPayout([]Row{bob, carol}, carol.Reference)
			f.requirePaid(carol)
			f.requireReceived(alice, bob, carol)
		}
	}
}

// The release without markers has accepted the file, although it lacks a paid row.
func TestUnmarkedCorrectionWithoutAPaidRowContinues(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for _, isResume := range []bool{false, true} {
			f := newFixture(t)
			f.options.Name, f.options.IsResume = name, isResume
			f.interruptUnmarkedPayout([]Row{alice, bob}, 2)
			replaced := versionStore{f.options.JournalDirectories, f.options.Networks}.listVersions()[0]
			require.NoError(t, os.Chtimes(replaced.path, f.now, f.now))
			f.interruptUnmarkedPayout([]Row{alice, carol}, 0)
			f.interruptPayout([]Row{alice, carol})
			f.requirePaid(alice, carol)
			f.requireReceived(alice, bob, carol)
		}
	}
}

func TestCorrectionOfAnUnmarkedFileNeedsNoRowOfAnotherFile(t *testing.T) {
	f := newFixture(t)
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	f.selectFile("/other.csv", false)
	f.interruptUnmarkedPayout([]Row{unrelatedRow}, 1)
	f.selectFile("/rows.csv", true)
	f.requirePaid(alice, carol)
	f.requireReceived(alice, carol, unrelatedRow)
}

// No name, row, path or journal entry connects the correction to the file that the late payment has finished.
func TestCorrectionWithoutAnyLinkToItsFileKeepsTheConflict(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{bob})
	f.options.IsResume = true
	f.interruptCorrection(carol)
	f.deliverAllPending(f.now)
	f.deleteJournal()
	_, _ = f.runPayout(carol)
	knownbug.Expect(t, "correction-before-its-marker", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Zero(t, f.received[carol.Payee]) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[carol.Payee], carol.Amount) },
	})
}
