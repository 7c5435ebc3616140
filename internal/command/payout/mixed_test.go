package payout

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

func TestUnrelatedFileReplacesNoFileWithUnmarkedPayments(t *testing.T) {
	for fileName, isResume := range map[string]bool{"/rows.csv": false, "/other.csv": true} {
		f := newFixture(t)
		f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
		f.interruptPayout([]Row{alice, bob})
		if f.selectFile(fileName, isResume); isResume {
			f.requireStopped(ErrAmbiguousCorrection, unrelatedRow)
			f.options.IsResume = false
		}
		f.requirePaid(unrelatedRow)
		f.requireUnfinished("/rows.csv", alice, bob)
		f.requireReceived(alice, bob, unrelatedRow)
	}
}

func TestEntryWithoutRowsSkipsNoWait(t *testing.T) {
	for name, prepareJournal := range map[string]func(*fixture){
		"finished under another name": func(f *fixture) {
			f.options.Name = "january"
			f.requirePaid(alice, bob, carol)
			other := f.options.JournalDirectories
			f.options.Name, f.options.JournalDirectories = "february", nil
			f.interruptWithTwoOpenRows()
			f.options.JournalDirectories = other
		},
		"lost rows": func(f *fixture) {
			f.options.Name = "february"
			f.interruptWithTwoOpenRows()
			require.NoError(t, os.Remove(versionStore{f.options.JournalDirectories, f.options.Networks}.listVersions()[0].path+rowsSuffix))
		},
		"only the correction": func(f *fixture) {
			f.options.Name = "february"
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
			f.deleteJournal()
			f.options.IsResume, f.options.Timeout = true, time.Second
			f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
			f.options.IsResume, f.options.Timeout = false, time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			prepareJournal(f)
			f.options.Name, f.options.OnWait = "rest", func(time.Duration, string) { f.deliverAllPending(time.Now()) }
			f.requireStopped(ErrOtherPayout, bob)
		})
	}
}

func TestUnmarkedPaymentFinishesNoOtherFile(t *testing.T) {
	for _, name := range []string{"", "march"} {
		f := newFixture(t)
		f.options.Name, f.options.JournalDirectories = name, nil
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.payUnmarkedRow(unrelatedRow, 0)
		f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now().Add(time.Second)) }
		f.selectFile("/fixed.csv", true)
		f.requireStopped(ErrChangedRow, alice, carol)
		f.requireStopped(ErrChangedRow, alice, carol, unrelatedRow)
		f.requireReceived(alice, bob, unrelatedRow)
	}
}

func TestRepetitionFinishesAFileWithAnUnmarkedPaymentAmongItsRows(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.payUnmarkedRow(unrelatedRow, 0)
	f.requireUnfinished("/rows.csv", alice, bob)
	f.requirePaid(alice, bob)
	f.options.Name = "april"
	f.requirePaid(alice, bob)
}

func TestUnmarkedFileJoinsNoFinishedLineage(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(carol)
	f.selectFile("/other.csv", false)
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	f.requireUnfinished("/other.csv", alice, bob)
	f.requireReceived(alice, bob, carol)
}

// A release without markers pays a row of other.csv while rows.csv is unfinished. Only its journal entry tells that row from those of rows.csv.
func TestUnmarkedFileReplacesNoUnfinishedLineage(t *testing.T) {
	for _, hasJournal := range []bool{true, false} {
		f := newFixture(t)
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.selectFile("/other.csv", true)
		if f.interruptUnmarkedPayout([]Row{unrelatedRow, carol}, 1); hasJournal {
			f.requireStopped(ErrAmbiguousCorrection, unrelatedRow, carol)
			f.options.IgnoresOtherPayouts = true
			f.requirePaid(unrelatedRow, carol)
			f.requireUnfinished("/rows.csv", alice, bob)
			f.requireReceived(alice, bob, carol, unrelatedRow)
			continue
		}
		f.deleteJournal()
		f.requireStopped(ErrChangedRow, unrelatedRow, carol)
		f.requireStopped(ErrChangedRow, unrelatedRow)
		f.options.IsResume = false
		f.requirePaid(carol)
		f.requireUnfinished("/rows.csv", alice, bob)
		f.requireReceived(alice, bob, carol, unrelatedRow)
	}
}

// Without the journal, other.csv equals a correction of rows.csv that removes its unpaid rows.
func TestPaidUnmarkedFileReplacesNoLineageWithoutPayments(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, bob})
	f.payUnmarkedRow(unrelatedRow, 0)
	f.deleteJournal()
	f.selectFile("/other.csv", true)
	_, _ = f.runPayout(unrelatedRow)
	f.deliverAllPending(f.now)
	f.selectFile("/rows.csv", false)
	f.options.Name = "march"
	_, _ = f.runPayout(alice, bob)
	knownbug.Expect(t, "two-releases-without-a-name", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, alice.Amount, f.received[alice.Payee]) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[alice.Payee], 2*alice.Amount) },
	})
}

// interruptWithOtherFile leaves bob in flight, and an unrelated file as the current one.
func (f *fixture) interruptWithOtherFile() {
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.now = f.now.Add(50 * time.Second)
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.now = f.now.Add(15 * time.Second)
	f.selectFile("/other.csv", false)
	f.options.Timeout = time.Second
	f.requireStopped(client.ErrOutcomeUnknown, unrelatedRow)
	f.selectFile("/fixed.csv", true)
	f.options.Timeout = time.Hour
}

func TestPaymentDuringTheWaitForAnotherFileStaysAConflict(t *testing.T) {
	f := newFixture(t)
	f.interruptWithOtherFile()
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
	for range 2 {
		f.requireStopped(ErrChangedRow, alice, carol)
		f.deleteJournal()
	}
	f.requirePaid(alice, bob, carol)
	f.requireReceived(alice, bob, carol)
}

func TestPaymentAfterACorrectionStopsBeforeItsMarkerIsAConflict(t *testing.T) {
	for name, interruptCorrection := range map[string]func(*fixture){
		"timeout": func(f *fixture) { f.interruptWithOtherFile(); f.options.Timeout = time.Second },
		"lost marker": func(f *fixture) {
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
			f.options.IsResume, f.options.Payer = true, markerDroppingPayer{f.fakeLedger}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			interruptCorrection(f)
			f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
			f.deliverAllPending(f.now)
			f.options.Timeout, f.options.Payer = time.Hour, f.fakeLedger
			f.requireStopped(ErrChangedRow, alice, carol)
			f.requirePaid(alice, bob, carol)
		})
	}
}

func TestPaymentAfterACorrectionStopsIsAConflictWithoutAJournal(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.options.IsResume, f.options.Payer = true, markerDroppingPayer{f.fakeLedger}
	f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
	f.deliverAllPending(f.now)
	f.deleteJournal()
	f.options.Payer = f.fakeLedger
	f.requireStopped(ErrChangedRow, alice, carol)
	f.requirePaid(alice, bob, carol)
	f.requireReceived(alice, bob, carol)
}

// markerDroppingPayer sends nothing.
type markerDroppingPayer struct{ *fakeLedger }

func (markerDroppingPayer) PayOrder(context.Context, client.Order, client.Status, ...protocol.Token) (client.OrderResult, error) {
	return client.OrderResult{}, client.ErrOutcomeUnknown
}
