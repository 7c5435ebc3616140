package payout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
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
	f.requirePaid(alice, bob)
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
	require.EqualValues(t, 4, f.requirePaid(alice, bob).MaxCharge)
}

func TestCorrectionFinishesNoOtherFile(t *testing.T) {
	for _, hasJournal := range []bool{true, false} {
		f := newFixture(t)
		if !hasJournal {
			f.options.JournalDirectories = nil
		}
		f.requirePaid(carol)
		f.selectFile("/other.csv", false)
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.selectFile("/rows.csv", true)
		f.requirePaid(carol, unrelatedRow)
		f.selectFile("/other.csv", false)
		f.options.Name = "march"
		_, err := f.runPayout(alice, bob)
		require.Equal(t, alice.Amount, f.received[alice.Payee])
		require.ErrorIs(t, err, ErrOtherPayout)
		f.options.Name = ""
		f.requirePaid(alice, bob)
		f.requireReceived(alice, bob, carol, unrelatedRow)
	}
}

// requireUnfinished requires that the file without a name at fileName stops another name, and continues without a flag.
func (f *fixture) requireUnfinished(fileName string, rows ...Row) {
	f.t.Helper()
	f.selectFile(fileName, false)
	f.options.Name, f.options.IgnoresOtherPayouts = "march", false
	f.requireStopped(ErrOtherPayout, rows...)
	f.options.Name = ""
	f.requirePaid(rows...)
}

func TestAmbiguousCorrectionIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		otherFile, correction []Row
		hasPaidRows           bool
	}{
		"no row in common with a partly paid file": {correction: []Row{dave}, hasPaidRows: true},
		"two files without a paid row":             {otherFile: []Row{carol}, correction: []Row{dave}},
		"paid rows of two files":                   {otherFile: []Row{unrelatedRow, carol}, correction: []Row{alice, unrelatedRow, dave}, hasPaidRows: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, lostReferences := newFixture(t), []string{bob.Reference, carol.Reference}
			if !test.hasPaidRows {
				lostReferences = nil
			}
			f.interruptPayout([]Row{alice, bob}, lostReferences...)
			if f.selectFile("/other.csv", false); test.otherFile != nil {
				f.interruptPayout(test.otherFile, lostReferences...)
			}
			f.selectFile("/fixed.csv", true)
			require.Equal(t, len(test.correction), f.requireStopped(ErrAmbiguousCorrection, test.correction...).UnknownCount)
			f.options.IgnoresOtherPayouts = true
			f.requirePaid(test.correction...)
			f.requireUnfinished("/rows.csv", alice, bob)
		})
	}
}

func TestJournalIdentifiesTheCorrectedFile(t *testing.T) {
	for fileName, correction := range map[string][]Row{"/rows.csv": {carol}, "/fixed.csv": {alice, carol}} {
		f := newFixture(t)
		f.interruptPayout([]Row{alice, bob})
		f.selectFile("/other.csv", false)
		f.interruptPayout([]Row{unrelatedRow})
		f.selectFile(fileName, true)
		f.requirePaid(correction...)
		f.deleteJournal()
		f.selectFile("/rows.csv", false)
		f.requireStopped(ErrChangedFile, alice, bob)
		f.requireUnfinished("/other.csv", unrelatedRow)
		f.requireReceived(append(correction, unrelatedRow)...)
	}
}

func TestReusedPathFinishesNoPartlyPaidFile(t *testing.T) {
	for _, hasMarker := range []bool{true, false} {
		f := newFixture(t)
		if hasMarker {
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
		} else {
			f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
		}
		f.requirePaid(carol)
		f.requireUnfinished("/rows.csv", alice, bob)
		f.requireReceived(alice, bob, carol)
	}
}

func TestReplacedUnmarkedFileWithoutAPaidRowStops(t *testing.T) {
	f := newFixture(t)
	f.interruptUnmarkedPayout([]Row{bob}, 0)
	f.selectFile("/rows.csv", true)
	f.requirePaid(carol)
	f.selectFile("/rows.csv", false)
	f.requireStopped(ErrChangedFile, bob)
}

func TestFinishedUnmarkedFileIsNotReplacedForALaggingNode(t *testing.T) {
	f := newFixture(t)
	f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
	haltTime := protocol.NewTimestamp(f.now)
	f.requirePaid(alice, bob)
	f.haltTime = haltTime
	f.requireStopped(client.ErrOutcomeUnknown, alice, bob)
}

func TestCorrectionAtAReusedPathReplacesOnlyItsOwnFile(t *testing.T) {
	for _, hasMarker := range []bool{true, false} {
		for _, correction := range [][]Row{{unrelatedRow, dave}, {dave}} {
			f := newFixture(t)
			if hasMarker {
				f.interruptPayout([]Row{alice, bob}, bob.Reference)
			} else {
				f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
			}
			f.interruptPayout([]Row{unrelatedRow, carol}, carol.Reference)
			if f.options.IsResume = true; len(correction) == 1 {
				f.requireStopped(ErrChangedRow, correction...)
				correction = append(correction, unrelatedRow)
			}
			f.requirePaid(correction...)
			f.options.IsResume = false
			f.requireStopped(ErrChangedFile, unrelatedRow, carol)
			f.requireUnfinished("/rows.csv", alice, bob)
			f.requireReceived(alice, bob, unrelatedRow, dave)
		}
	}
}
