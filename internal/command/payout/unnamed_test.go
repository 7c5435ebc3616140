package payout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

var unrelatedRow = newRow(2, 9, 90, "unrelated")

func (f *fixture) selectFile(fileName string, isResume bool) {
	f.options.FileName, f.options.IsResume = fileName, isResume
}

func TestSeparateFileKeepsTheConflictOfACorrection(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now().Add(time.Second)) }
	f.selectFile("/fixed.csv", true)
	f.requireStopped(ErrChangedRow, alice, carol)
	f.selectFile("/other.csv", false)
	f.requirePaid(unrelatedRow)
	for range 2 {
		for _, isResume := range []bool{true, false} {
			f.selectFile("/fixed.csv", isResume)
			f.requireStopped(ErrChangedRow, alice, carol)
		}
		f.deleteJournal()
	}
	f.options.IsResume = true
	f.requireStopped(ErrChangedRow, alice, carol, newRow(5, 4, 40, "d"))
	f.requirePaid(alice, bob, carol)
	f.requireReceived(alice, bob, carol, unrelatedRow)
}

func TestReplacedUnmarkedFileWithoutANameStopsWithoutAJournal(t *testing.T) {
	f := newFixture(t)
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	f.selectFile("/fixed.csv", true)
	f.requirePaid(alice, carol)
	f.deleteJournal()
	f.selectFile("/rows.csv", false)
	f.requireStopped(ErrChangedFile, alice, bob)
	f.requireReceived(alice, carol)
}

func TestResumeOfASeparateFileFinishesNoOtherPayout(t *testing.T) {
	for name, startFile := range map[string]func(*fixture){
		"paid":        func(f *fixture) { f.requirePaid(unrelatedRow) },
		"interrupted": func(f *fixture) { f.interruptPayout([]Row{unrelatedRow}) },
		"paid without a marker": func(f *fixture) {
			f.interruptUnmarkedPayout([]Row{unrelatedRow}, 1)
			f.requirePaid(unrelatedRow)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
			f.selectFile("/other.csv", false)
			startFile(f)
			f.options.IsResume = true
			f.requirePaid(unrelatedRow)
			f.selectFile("/rows.csv", false)
			f.options.Name = "march"
			f.requireStopped(ErrOtherPayout, alice, bob)
			f.options.Name = ""
			f.requirePaid(alice, bob)
			f.requireReceived(alice, bob, unrelatedRow)
		})
	}
}

func TestPaidFileWithoutANameRepeatsWithTheJournalOfAnother(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice, bob)
	f.deleteJournal()
	f.selectFile("/other.csv", false)
	f.requirePaid(unrelatedRow)
	f.selectFile("/rows.csv", false)
	f.requirePaid(alice, bob)
	f.selectFile("/copy.csv", false)
	f.requireStopped(ErrOtherFile, alice, bob)
	f.requireReceived(alice, bob, unrelatedRow)
}

func TestCorrectionIgnoresALateRowOfAnotherFile(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice)
	f.selectFile("/other.csv", false)
	f.interruptPayout([]Row{unrelatedRow})
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now().Add(time.Second)) }
	f.selectFile("/rows.csv", true)
	_, _ = f.runPayout(alice, bob)
	_, err := f.runPayout(alice, bob)
	knownbug.Expect(t, "clients7-6", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, err) },
		Bound: func(t testing.TB) { require.ErrorIs(t, err, ErrChangedRow) },
	})
	f.requirePaid(alice, bob, unrelatedRow)
	f.requireReceived(alice, bob, unrelatedRow)
}

func TestMaxChargeOfACorrectionCountsNoOtherFile(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee = 1
	f.requirePaid(alice)
	f.selectFile("/other.csv", false)
	f.requirePaid(carol, unrelatedRow)
	f.selectFile("/rows.csv", true)
	f.options.MaxCharge = new(protocol.Amount(4))
	_, err := f.runPayout(alice, bob)
	knownbug.Expect(t, "clients7-7", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NoError(t, err) },
		Bound: func(t testing.TB) {
			require.ErrorContains(t, err, (&client.ChargeError{Required: 6, Limit: 4}).Error())
		},
	})
}
