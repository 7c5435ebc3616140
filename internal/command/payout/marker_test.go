package payout

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

// Markers are part of the stored format.
func TestMarkersAreStable(t *testing.T) {
	expected := &marker{rows: rowsTag{1, 2, 3}, lineageID: lineageID{4, 5}, checksum: 0x0607, paidCount: 100_000, seenCount: 100_000, isReplacement: true}
	expected.debit.Transfer = &protocol.Transfer{ID: computeMarkerID(computePayoutTag("2027-03"), 2), Reference: expected.encodeReference()}
	require.Equal(t, "7061796f75744bbbceb5a36a00000002", expected.debit.Transfer.ID.String())
	require.Equal(t, "payout AQIDAAAAAAQFAAAABgeAAYag", string(expected.debit.Transfer.Reference))
	actual, tag := decodeMarker(expected.debit)
	require.Equal(t, expected, actual)
	require.Equal(t, computePayoutTag("2027-03"), tag)
	expected.paidCount = 0
	require.Equal(t, "payout AQIDAAAAAAQFAAAABgfAAYag", string(expected.encodeReference()))
	require.Equal(t, lineageID{0x36, 0x86, 0xe0, 0xd5, 0x82}, computeLineageID(expected.debit.Transfer.ID))
}

// The first run's transfer is still in flight. The edited reference gives the row another id.
func TestReferenceEditedInFlightWithoutAJournalPaysOnce(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for _, isResume := range []bool{false, true} {
			f := newFixture(t)
			f.options.Name = name
			f.interruptPayout([]Row{alice})
			f.deleteJournal()
			f.options.IsResume = isResume
			f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
			_, err := f.runPayout(newRow(2, 1, 10, "42"))
			require.Error(t, err)
			f.deliverAllPending(f.now)
			f.requireReceived(alice)
		}
	}
}

// The wait uses block time alone, so the payer's clock does not shorten it.
func TestChangedFileWaitsUntilBlockTimePassesTheEarlierTransfers(t *testing.T) {
	f, edited := newFixture(t), newRow(2, 1, 10, "42")
	f.options.Name, f.options.IsResume = "march", true
	f.interruptPayout([]Row{alice})
	f.options.Timeout = 10 * time.Second
	require.Equal(t, 1, f.requireStopped(client.ErrOutcomeUnknown, edited).UnknownCount)
	f.options.Timeout, f.haltTime = time.Hour, protocol.NewTimestamp(f.now.Add(time.Second))
	f.requireStopped(client.ErrOutcomeUnknown, edited)
	f.options.IsResume, f.haltTime = false, 0
	f.requirePaid(edited)
	f.deliverAllPending(f.now)
	f.requireReceived(edited)
}

func TestSuspendedRunSignsNothingAfterItsFileIsReplaced(t *testing.T) {
	f, edited := newFixture(t), newRow(2, 1, 10, "42")
	f.options.Name = "march"
	other := f.options
	other.IsResume, other.JournalDirectories = true, nil
	f.options.BeforeSigning = func() error {
		_, err := Run(context.WithoutCancel(t.Context()), []Row{edited}, other)
		return err
	}
	_, err := f.runPayout(alice)
	require.ErrorIs(t, err, client.ErrOrderCanceled)
	f.requireReceived(edited)
}

func TestReplacedFilePaysNothingOnAnyMachine(t *testing.T) {
	for _, name := range []string{"", "march"} {
		for _, corrected := range [][]Row{{alice, carol}, {alice}} {
			f := newFixture(t)
			f.options.Name = name
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
			f.options.IsResume = true
			f.requirePaid(corrected...)
			f.options.IsResume = false
			for range 2 {
				f.requireStopped(ErrChangedFile, alice, bob)
				f.requirePaid(corrected...)
				f.deleteJournal()
			}
			f.requireReceived(corrected...)
		}
	}
}

func TestCorrectedPayeeIsNotPaidIfTheWrongOneIsPaidDuringTheWait(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now().Add(time.Second)) }
	for _, f.options.IsResume = range []bool{true, false, true} {
		f.requireStopped(ErrChangedRow, alice, carol)
	}
	f.requireReceived(alice, bob)
	f.options.OnWait = func(time.Duration, string) { require.Fail(t, "no transfer can be pending") }
	f.requirePaid(alice, bob, carol)
	f.requireReceived(alice, bob, carol)
}

func TestResumeDoesNotReplaceANewerCorrection(t *testing.T) {
	f := newFixture(t)
	f.options.Name, f.options.IsResume = "march", true
	f.interruptPayout([]Row{alice})
	other := f.options
	f.options.OnWait = func(time.Duration, string) {
		_, err := Run(context.WithoutCancel(t.Context()), []Row{carol}, other)
		require.NoError(t, err)
	}
	_, err := f.runPayout(bob)
	require.ErrorIs(t, err, ErrChangedFile)
	f.requireReceived(carol)
}

func TestPayoutWithoutANameWaitsForAnother(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice})
	f.options.FileName = "/other.csv"
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
	f.requirePaid(bob)
	f.requireReceived(alice, bob)
}

func TestCreationTimeHidesNoMarkerAndNoRowWithoutAName(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice)
	f.options.CreatedAt = f.now.Add(time.Second)
	require.Zero(t, f.requireStopped(ErrChangedFile, alice, bob).PaidCount)
	f.options.Name = "march"
	f.requirePaid(alice, bob)
	f.options.CreatedAt = f.now.Add(time.Second)
	f.requireStopped(ErrChangedFile, alice, carol)
	f.prunedTime = f.options.CreatedAt
	f.requireStopped(client.ErrOutcomeUnknown, alice, carol)
	f.requireReceived(alice, alice, bob)
}

func TestLostOrRejectedMarkerIsRepeatedOnce(t *testing.T) {
	for _, selected := range []fault{faultLoseRequest, faultLoseAnswer, faultReject} {
		f := newFixture(t)
		f.markerFault = selected
		_, _ = f.runPayout(alice)
		f.markerFault = faultNone
		f.requirePaid(alice)
		f.deliverAllPending(f.now)
		require.Len(t, f.debits, 2)
	}
}

// requireUnfinishedPayoutStopsAnother interrupts the payout march, and calls damageJournal before each run under the name april.
func requireUnfinishedPayoutStopsAnother(f *fixture, damageJournal func()) {
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	damageJournal()
	f.options.Name = "april"
	for _, rows := range [][]Row{{alice, bob}, {alice, carol}} {
		f.requireStopped(ErrOtherPayout, rows...)
	}
	f.requireReceived(alice)

	f.options.Name = "march"
	f.requirePaid(alice, bob)
	damageJournal()
	f.options.Name = "april"
	f.requirePaid(alice, bob)
	f.requireReceived(alice, bob, alice, bob)
}

func TestUnreadableRecordStopsAPayoutOfAnotherName(t *testing.T) {
	f := newFixture(t)
	requireUnfinishedPayoutStopsAnother(f, func() {
		paths, err := filepath.Glob(filepath.Join(f.options.JournalDirectories[0], versionDirectory, "*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
	})
}

func TestLostRecordOfAnUnfinishedPayoutStopsAPayoutOfAnotherName(t *testing.T) {
	f := newFixture(t)
	requireUnfinishedPayoutStopsAnother(f, f.deleteJournal)
}

func TestOutdatedGenesisKeepsTheUnfinishedMarker(t *testing.T) {
	f := newFixture(t)
	f.options.Networks = []protocol.NetworkID{{1}, {2}}
	requireUnfinishedPayoutStopsAnother(f, func() {
		current := f.options.Networks
		f.options.Networks, f.listErr = current[:1], client.ErrStale
		f.requireStopped(client.ErrOutcomeUnknown, alice, bob)
		f.options.Networks, f.listErr = current, nil
		f.deleteJournal()
	})
}

func TestPayoutOfWhichNothingIsPaidStopsItsFileUnderAnotherName(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob})
	f.deleteJournal()
	f.options.Name = "april"
	f.requireStopped(ErrOtherPayout, bob, alice)
}

func TestPayoutWithoutANameRepeatsNoLaterOccurrenceOfAnother(t *testing.T) {
	f, larger := newFixture(t), newRow(3, 1, 11, alice.Reference)
	f.options.Name = "march"
	f.requirePaid(alice, larger)
	f.deleteJournal()
	f.options.Name = ""
	f.requireStopped(ErrOtherPayout, larger)
}

func TestJournalKeepsNamesThatAreNotUTF8(t *testing.T) {
	f := newFixture(t)
	f.options.Name, f.options.FileName = "m\xe4rz", "/m\xe4rz.csv"
	f.requirePaid(alice)
	f.requirePaid(alice)
	f.options.FileName = "/april.csv"
	f.requireStopped(ErrOtherFile, alice)
}

func TestJournalThatRefusesWritesStopsNoPayout(t *testing.T) {
	f := newFixture(t)
	f.options.JournalDirectories = append([]string{os.DevNull}, f.options.JournalDirectories...)
	f.requirePaid(alice)
	f.options.FileName = "/copy.csv"
	f.requireStopped(ErrOtherFile, alice)

	warningCount := 0
	f.options.JournalDirectories, f.options.OnWarning = []string{os.DevNull}, func(error) { warningCount++ }
	f.requirePaid(bob)
	require.Positive(t, warningCount)
}

func TestRowThatIsRemovedAndThenCorrectedIsPaidOnce(t *testing.T) {
	f := newFixture(t)
	f.options.Name, f.options.IsResume = "march", true
	f.interruptPayout([]Row{alice, bob}, bob.Reference)
	f.requirePaid(alice)
	f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
	f.requireStopped(ErrChangedRow, alice, carol)
	f.requireReceived(alice, bob)
}

func TestPayoutStopsAtARowThatAnotherHasPaidSinceItsMarker(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.interruptPayout([]Row{alice, bob, carol}, bob.Reference, carol.Reference)
	f.deleteJournal()
	f.options.Name = "rest"
	f.requirePaid(bob)
	f.options.Name = "march"
	f.requireStopped(ErrOtherPayout, alice, bob, carol)
	f.requireReceived(alice, bob)
}

// interruptWithTwoOpenRows pays alice, and leaves bob in flight and carol unsent. So bob alone does not complete the file.
func (f *fixture) interruptWithTwoOpenRows() {
	f.t.Helper()
	f.interruptPayout([]Row{alice, bob, carol}, bob.Reference, carol.Reference)
	f.pending = slices.DeleteFunc(f.pending, func(transfer pendingTransfer) bool { return transfer.order.Payments[0] == carol.Payment })
}

// Neither the ledger nor a journal lists the unpaid row of march, whose transfer is in flight.
func TestPendingRowOfAnotherNameIsPaidOnceWithoutAJournal(t *testing.T) {
	for _, name := range []string{"", "rest"} {
		for _, arrivesInTime := range []bool{false, true} {
			f := newFixture(t)
			f.options.Name = "march"
			f.interruptWithTwoOpenRows()
			f.deleteJournal()
			if f.options.Name = name; arrivesInTime {
				f.options.OnWait = func(time.Duration, string) { f.deliverAllPending(time.Now()) }
				f.requireStopped(ErrOtherPayout, bob)
			} else {
				f.requirePaid(bob)
			}
			f.deliverAllPending(f.now)
			f.requireReceived(alice, bob)
		}
	}
}

func TestRowOfAStalledPayoutIsPaidOnceWithoutAJournal(t *testing.T) {
	for _, name := range []string{"", "rest"} {
		f := newFixture(t)
		f.options.Name = "march"
		for range 2 {
			f.now = f.now.Add(2 * protocol.ExecutionWindow)
			f.interruptPayout([]Row{alice, bob}, bob.Reference)
		}
		f.deleteJournal()
		f.options.Name = name
		f.requireStopped(ErrOtherPayout, bob)
		f.deliverAllPending(f.now)
		f.requireReceived(alice, bob)
	}
}

// A payout that signs its rows again after a minute without a debit looks like an abandoned one, and its marker shows no single row.
func TestSomeRowsOfAStalledPayoutArePaidOnceWithoutAJournal(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	for range 2 {
		f.now = f.now.Add(2 * protocol.ExecutionWindow)
		f.interruptWithTwoOpenRows()
	}
	f.deleteJournal()
	f.options.Name = "rest"
	_, _ = f.runPayout(bob)
	f.deliverAllPending(f.now)
	knownbug.Expect(t, "other-payout-name", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, bob.Amount, f.received[bob.Payee]) },
		Bound: func(t testing.TB) { require.LessOrEqual(t, f.received[bob.Payee], 2*bob.Amount) },
	})
}

// The wrong payee is paid after the correction has read the ledger, and before its marker.
func TestPaymentJustBeforeACorrectionsMarkerStaysAConflict(t *testing.T) {
	for _, name := range []string{"", "march"} {
		f := newFixture(t)
		f.options.Name = name
		f.interruptPayout([]Row{alice, bob}, bob.Reference)
		f.options.Ledger = lookupHookLedger{f.fakeLedger, func() { f.deliverAllPending(time.Now()) }}
		for _, f.options.IsResume = range []bool{true, false, true} {
			f.requireStopped(ErrChangedRow, alice, carol)
		}
		f.requirePaid(alice, bob, carol)
		f.requireReceived(alice, bob, carol)
	}
}
