package payout

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
)

var dave, erin = newRow(5, 4, 40, "d"), newRow(6, 5, 50, "e")

func TestFileOmitsPaidRowsOfACorrectionThatDroppedAnother(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for _, hasJournal := range []bool{true, false} {
			t.Run(fmt.Sprintf("name=%s,journal=%t", name, hasJournal), func(t *testing.T) {
				f := newFixture(t)
				f.options.Name = name
				f.interruptPayout([]Row{alice, dave, erin}, erin.Reference)
				f.options.IsResume, f.options.IgnoresOtherPayouts = true, true
				f.interruptPayout([]Row{dave, bob, carol}, carol.Reference)
				f.options.IgnoresOtherPayouts = false
				rows := []Row{carol}
				if !hasJournal {
					f.deleteJournal()
					rows = append(rows, dave)
				}
				f.requireStopped(ErrChangedRow, dave, carol, unrelatedRow)
				f.requireStopped(ErrChangedRow, dave, unrelatedRow)
				f.requirePaid(rows...)
				f.requireReceived(alice, bob, carol, dave)
			})
		}
	}
}

func TestCorrectionWithoutANameOmitsAPaidRowAndAllUnpaidRows(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, bob, carol}, carol.Reference)
	f.options.IsResume = true
	f.requirePaid(alice)
	f.requireStopped(ErrChangedRow, alice, dave)
	f.options.IsResume = false
	f.requirePaid(alice)
	f.requireStopped(ErrChangedFile, alice, bob, carol)
	f.requireReceived(alice, bob)
}

func TestUnpaidRowsOfAFileThatOmitsPaidRowsStopAnotherName(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for description, correction := range map[string][]Row{"all": {bob, carol}, "one": {dave, bob, carol}, "one, with equal rows": {dave, bob, bob, carol}} {
			t.Run(fmt.Sprintf("name=%s,omitted=%s", name, description), func(t *testing.T) {
				f := newFixture(t)
				f.options.Name, f.options.IsIdempotencyKey = name, name != ""
				original := []Row{alice, dave, bob, carol}
				if len(correction) == 4 {
					original = append(original, bob)
				}
				f.interruptPayout(original, bob.Reference, carol.Reference)
				f.options.IsResume = true
				f.interruptPayout(correction, carol.Reference)
				options := f.options
				f.options.Name, f.options.IsIdempotencyKey, f.options.IsResume, f.options.JournalDirectories = "rest", false, false, nil
				f.requireStopped(ErrOtherPayout, carol)
				f.requirePaid(unrelatedRow)
				f.options = options
				f.requirePaid(correction...)
				f.requireReceived(append(original, unrelatedRow)...)
			})
		}
	}
}

func TestNewPayeeBesideAnUnpaidRowNeedsResume(t *testing.T) {
	for _, hasMarker := range []bool{true, false} {
		for _, fileName := range []string{"/rows.csv", "/fixed.csv"} {
			t.Run(fmt.Sprintf("marker=%t,file=%s", hasMarker, fileName), func(t *testing.T) {
				f := newFixture(t)
				if hasMarker {
					f.interruptPayout([]Row{alice, bob}, bob.Reference)
				} else {
					f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
				}
				f.selectFile(fileName, false)
				f.requireStopped(ErrChangedFile, carol, bob)
				f.options.IsResume = true
				f.requireStopped(ErrChangedRow, carol, bob)
				f.options.IsResume, f.options.IgnoresOtherPayouts = false, true
				f.interruptPayout([]Row{carol, bob}, bob.Reference)
				f.options.IgnoresOtherPayouts = false
				f.requirePaid(carol, bob)
				f.requireReceived(alice, bob, carol)
			})
		}
	}
}

// The file has no row of the earlier one, so it equals an unrelated file at a reused path.
func TestNewPayeeWithoutACommonRowNeedsResume(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{bob})
	f.deliverAllPending(f.now)
	_, _ = f.runPayout(carol)
	knownbug.Expect(t, "correction-without-resume", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Zero(t, f.received[carol.Payee]) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[carol.Payee], carol.Amount) },
	})
}

// No hash shows that the file is a part of the earlier one, and no journal entry that it is of that lineage.
func TestFileThatOmitsPaidRowsOfAnUnknownFileContinues(t *testing.T) {
	for description, prepareRows := range map[string]func(*fixture) []Row{
		"no marker": func(f *fixture) []Row {
			f.options.Name = "march"
			f.interruptUnmarkedPayout([]Row{alice, bob}, 1)
			f.deleteJournal()
			return []Row{bob}
		},
		"no name and no unpaid row": func(f *fixture) []Row {
			f.interruptPayout([]Row{alice, bob, carol}, carol.Reference)
			f.deleteJournal()
			return []Row{alice}
		},
		"row from before a correction with --new": func(f *fixture) []Row {
			f.options.Name = "march"
			f.requirePaid(alice, dave)
			f.options.IsResume, f.options.IgnoresOtherPayouts = true, true
			f.interruptPayout([]Row{dave, bob})
			f.deleteJournal()
			return []Row{bob}
		},
		"correction of a release without markers": func(f *fixture) []Row {
			f.options.Name = "march"
			f.interruptUnmarkedPayout([]Row{alice}, 1)
			f.interruptUnmarkedPayout([]Row{bob, carol}, 1)
			return []Row{carol}
		},
	} {
		t.Run(description, func(t *testing.T) {
			f := newFixture(t)
			rows := prepareRows(f)
			f.options.IsResume, f.options.IgnoresOtherPayouts = true, false
			_, err := f.runPayout(rows...)
			f.options.IgnoresOtherPayouts = true
			f.requirePaid(rows...)
			knownbug.Expect(t, "omitted-row-refused", knownbug.Checks{
				Fixed: func(t testing.TB) { require.NoError(t, err) },
				Bound: func(t testing.TB) { require.Equal(t, alice.Amount, f.received[alice.Payee]) },
			})
		})
	}
}
