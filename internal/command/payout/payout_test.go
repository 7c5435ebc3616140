package payout

import (
	"context"
	"encoding/csv"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

var (
	alice = newRow(2, 1, 10, "0042")
	bob   = newRow(3, 2, 20, "b")
	carol = newRow(4, 3, 30, "c")
)

// The ids are part of the stored format: a release that changed them would pay every row again.
func TestRowIDsAreStable(t *testing.T) {
	id := rowID{payout: computePayoutTag("2027-03"), row: computeRowTag(alice.Order, 1), attempt: 2, isContinued: true}
	require.Equal(t, "4bbbceb5a36af1fae238250580498c82", id.encode().String())
	require.Equal(t, id, decodeRowID(id.encode()))
}

func TestS7FaultsAndStaleReadsPayEveryRowOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	for seed := range uint64(100) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.options.Name, f.options.JournalDirectories = []string{"", "march"}[seed%2], nil
		rows := make([]Row, 40)
		for index := range rows { // Many rows are equal, or differ only in their amounts.
			rows[index] = newRow(index+2, byte(random.IntN(3)), protocol.Amount(1+random.IntN(3)), strconv.Itoa(random.IntN(2)))
		}
		f.selectFault = func(client.Order) fault { return fault(random.IntN(int(faultReject) + 1)) }
		for range 8 {
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			f.hiddenCount = random.IntN(len(f.debits) + 1)
			_, err := f.runPayout(rows...)
			require.NotErrorIs(t, err, client.ErrConflict, "seed %d", seed)
			require.NotErrorIs(t, err, ErrChangedRow, "seed %d", seed)
		}
		f.hiddenCount = 0
		f.setFault(faultNone)
		f.requirePaid(rows...)
		f.requireReceived(rows...)
	}
}

func TestEditedRowIsAConflictWithoutAJournal(t *testing.T) {
	for _, edited := range []Row{newRow(2, 1, 11, "0042"), newRow(2, 1, 10, "42"), newRow(2, 1, 10, "")} {
		f := newFixture(t)
		f.requirePaid(alice, bob)
		f.deleteJournal()
		for _, f.options.IsResume = range []bool{false, true} {
			report := f.requireStopped(ErrChangedRow, edited, bob, carol)
			require.Equal(t, []int{1, 0, 2}, []int{report.PaidCount, report.UnpaidCount, report.UnknownCount})
		}
	}
}

func TestAmountEditedDuringAnotherRunIsAConflict(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice)
	f.hiddenCount, f.options.IsResume = 1, true
	require.Equal(t, 1, f.requireStopped(client.ErrConflict, newRow(2, 1, 11, "0042")).UnknownCount)
}

func TestRejectedRowIsPaidOnceLater(t *testing.T) {
	f := newFixture(t)
	f.setFault(faultReject, bob.Reference)
	for range 2 {
		report, err := f.runPayout(bob)
		require.ErrorIs(t, err, client.ErrRejected)
		require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
		require.Equal(t, 1, report.UnpaidCount)
	}
	f.setFault(faultNone)
	corrected := newRow(3, 2, 15, "b")
	for _, f.options.IsResume = range []bool{true, false} {
		f.requirePaid(corrected)
		f.deleteJournal()
	}
	f.requireReceived(corrected)
}

func TestChangedFileNeedsResume(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice, bob)
	report := f.requireStopped(ErrChangedFile, alice, bob, carol)
	require.Equal(t, 3, report.UnknownCount)
	f.options.FileName = "/copy.csv"
	f.requireStopped(ErrOtherFile, alice, bob)
	f.options.IsResume = true
	smaller := newRow(5, 2, 5, "b") // It must not take the occurrence of the paid row.
	require.Equal(t, 2, f.requirePaid(smaller, alice, bob, carol).EarlierCount)
	f.requireReceived(smaller, alice, bob, carol)
}

func TestUnrelatedFilesNeedNoName(t *testing.T) {
	f := newFixture(t)
	f.requirePaid(alice)
	f.options.FileName = "/other.csv"
	f.requirePaid(bob)
	f.options.FileName = "/rows.csv"
	require.Equal(t, 1, f.requirePaid(alice).EarlierCount)
}

func TestIdempotencyKeyNamesOneSetOfRowsInAnyFile(t *testing.T) {
	f := newFixture(t)
	f.options.Name, f.options.IsIdempotencyKey = "march", true
	f.requirePaid(alice, bob)
	f.options.FileName = "/copy.csv"
	f.requirePaid(bob, alice)
	f.requireStopped(ErrChangedFile, alice, bob, carol)
	f.deleteJournal()
	f.requireStopped(ErrChangedFile, alice, carol)
	f.options.Name = "april"
	f.requirePaid(alice, bob)
	f.requireReceived(alice, alice, bob, bob)
}

func TestOnlyAFinishedPayoutIsRepeatedUnderAnotherName(t *testing.T) {
	f := newFixture(t)
	f.interruptPayout([]Row{alice, carol}, carol.Reference)
	f.options.Name = "march"
	f.requireStopped(ErrOtherPayout, alice, bob)
	f.hiddenCount = 1 // The other payout has only started.
	f.requireStopped(ErrOtherPayout, alice)
	f.options.Name, f.hiddenCount = "", 0
	f.requirePaid(alice, carol)
	f.options.Name = "march"
	f.requirePaid(alice)
	f.requireReceived(alice, alice, carol)
}

func TestUnpaidRowOfAnUnfinishedPayoutStopsAnother(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.setFault(faultLoseRequest, bob.Reference)
	_, err := f.runPayout(alice, bob)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	f.setFault(faultNone)
	for _, f.options.Name = range []string{"", "rest"} {
		f.requireStopped(ErrOtherPayout, carol, bob)
	}
	f.requirePaid(carol)
}

func TestPayoutWithoutANameRepeatsNoOtherWithoutAJournal(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.requirePaid(alice, bob)
	f.deleteJournal()
	f.options.Name = ""
	require.Equal(t, 2, f.requireStopped(ErrOtherPayout, alice, carol).UnknownCount)
	f.options.IgnoresOtherPayouts = true
	f.requirePaid(alice, carol)
	f.requirePaid(alice, carol)
	f.requireReceived(alice, alice, bob, carol)
}

func TestRowInFlightIsNotReportedAsUnpaid(t *testing.T) {
	f := newFixture(t)
	f.setFault(faultLoseRequest)
	_, err := f.runPayout(alice)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	f.balance = 0
	f.deleteJournal()
	f.options.Timeout = 10 * time.Second
	require.Equal(t, 1, f.requireStopped(client.ErrOutcomeUnknown, alice).UnknownCount)
	f.options.Timeout = 90 * time.Second
	report, err := f.runPayout(alice)
	f.deliverAllPending(f.now)
	f.requireReceived()
	require.NotErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Equal(t, 1, report.UnpaidCount)
}

func TestCorrectedPayeeOfANamedPayoutNeedsResume(t *testing.T) {
	f := newFixture(t)
	f.options.Name = "march"
	f.requirePaid(alice)
	f.requireStopped(ErrChangedFile, bob)
	f.options.IsResume = true
	f.requireStopped(ErrChangedRow, bob)
	for _, f.options.IsResume = range []bool{true, false} {
		f.requirePaid(alice, bob)
	}
	f.requireReceived(alice, bob)
}

func TestMissingDebitsMakeEveryRowUnknown(t *testing.T) {
	f := newFixture(t)
	f.listErr = &client.UncheckedOrderError{FirstMissing: 1, LastMissing: 2, Cause: client.ErrPruned}
	report := f.requireStopped(f.listErr, alice, bob)
	require.Equal(t, 2, report.UnknownCount)
}

func TestNothingIsSignedWithoutFundsOrAfterCancellation(t *testing.T) {
	f := newFixture(t)
	f.parameters.Fee, f.balance = 1, 32
	report, err := f.runPayout(alice, bob)
	require.ErrorContains(t, err, "insufficient funds: 2 unpaid rows cost 33")
	require.Equal(t, 2, report.UnpaidCount)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.options.Timeout = time.Millisecond
	_, err = Run(ctx, []Row{alice}, f.options)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, f.signedCount)
}

func TestMaxChargeBoundsTheSumOverAllRuns(t *testing.T) {
	f := newFixture(t)
	f.parameters = protocol.Parameters{Fee: 1, AccountPrice: 100}
	f.received[carol.Payee] = 1
	// Alice costs one price for three rows. Bob's large row creates his account, and Carol has one.
	rows := []Row{alice, alice, alice, bob, newRow(5, 2, 100, "large"), carol}
	requireRefusal := func(expected client.ChargeError) {
		signedCount := f.signedCount
		_, err := f.runPayout(rows...)
		actual, _ := errors.AsType[*client.ChargeError](err)
		require.Equal(t, &expected, actual)
		require.Equal(t, signedCount, f.signedCount)
	}
	requireRefusal(client.ChargeError{Required: 107, Limit: 7})
	f.options.MaxCharge = new(protocol.Amount(107))
	f.setFault(faultReject, carol.Reference)
	_, err := f.runPayout(rows...)
	require.ErrorIs(t, err, client.ErrRejected)
	f.setFault(faultNone)
	requireRefusal(client.ChargeError{Required: 108, Limit: 107})
	f.options.MaxCharge = nil
	require.Equal(t, protocol.Amount(108), f.requirePaid(rows...).MaxCharge)
	f.requireReceived(rows...)
}

func TestAllRunsSignAPayeesPriceInTheSameRow(t *testing.T) {
	f, other := newFixture(t), newRow(3, 1, alice.Amount, "other")
	f.parameters, f.options.MaxCharge = protocol.Parameters{Fee: 1, AccountPrice: 100}, new(protocol.Amount(103))
	pricedIDs := make(map[protocol.TransferID]bool)
	f.selectFault = func(order client.Order) fault {
		pricedIDs[order.ID] = true
		return faultLoseRequest
	}
	for _, rows := range [][]Row{{alice, other}, {other, alice}} {
		_, err := f.runPayout(rows...)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	}
	require.Len(t, pricedIDs, 1)

	f.setFault(faultLoseAnswer)
	_, err := f.runPayout(alice, other)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	f.setFault(faultNone)
	clear(f.received) // The first credit has not settled.
	require.Equal(t, protocol.Amount(103), f.requirePaid(alice, other).MaxCharge)
	f.requireReceived(alice, other)
}

func newRecorded(row Row, status client.Status, cause error) payerrecord.Transfer {
	return payerrecord.Transfer{Contents: row.Order, ID: protocol.TransferID{row.Payee[1]}, Status: status, Cause: cause, FileName: "/rows.csv"}
}

func TestPayoutContinuesItsRecordAfterAMigration(t *testing.T) {
	f := newFixture(t)
	f.recorded = []payerrecord.Transfer{newRecorded(alice, client.StatusCommitted, nil)}
	f.requireStopped(ErrChangedRow, newRow(2, 1, 10, "42"), bob)
	for range 2 {
		f.requirePaid(alice, alice, bob)
		f.deleteJournal()
	}
	f.recorded = nil
	_, err := f.runPayout(alice, alice, bob)
	require.ErrorIs(t, err, errMissingRecord)
	f.requireReceived(alice, bob)
}

func TestRecordedRowThatIsUnknownOrLostStopsThePayout(t *testing.T) {
	f, errLost := newFixture(t), errors.New("lost")
	f.recorded = []payerrecord.Transfer{newRecorded(alice, client.StatusUnknown, errors.New("no archive"))}
	report := f.requireStopped(client.ErrOutcomeUnknown, alice, bob)
	require.Equal(t, []int{1, 1}, []int{report.UnknownCount, report.UnpaidCount})
	f.recorded = []payerrecord.Transfer{newRecorded(alice, client.StatusExpired, errLost)}
	require.Equal(t, 2, f.requireStopped(errLost, alice, bob).UnpaidCount)
	f.requirePaid(bob)
}

func TestRowOfAnotherRecordStopsThePayout(t *testing.T) {
	f := newFixture(t)
	f.others = []payerrecord.OtherPayout{{Path: "/march", Transfers: []payerrecord.Transfer{newRecorded(alice, client.StatusCommitted, nil)}}}
	f.requireStopped(ErrOtherPayout, bob, alice)
	f.options.IgnoresOtherPayouts = true
	f.requirePaid(bob, alice)
}

func TestReferenceStaysTextInOutcomes(t *testing.T) {
	for _, reference := range []string{"=1+1", "a;=1+1", "\t@SUM(1)", "\x1b[2J\n", "0042", `a,"b`} {
		var output strings.Builder
		require.NoError(t, newFixture(t).requirePaid(newRow(2, 1, 5, reference)).WriteOutcomes(&output, nil))
		table, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		require.NoError(t, err)
		require.Regexp(t, `^"[ -:<-~]*"$`, table[1][5])
		unquoted, err := strconv.Unquote(table[1][5])
		require.NoError(t, err)
		require.Equal(t, reference, unquoted)
	}
}
