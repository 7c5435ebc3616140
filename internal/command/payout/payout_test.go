package payout

import (
	"context"
	"encoding/csv"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

func buildRows(count int) (rows []Row) {
	for index := range count {
		rows = append(rows, newRow(index+2, byte(index%7), protocol.Amount(1+index%5), ""))
	}
	return rows
}

func TestS7PowerLossAtEachOperationPaysEveryRowOnce(t *testing.T) {
	random, rows := rand.New(rand.NewPCG(1, 2)), buildRows(2*groupSize+5)
	for _, isLate := range []bool{false, true} {
		for operation := 1; ; operation++ {
			f := newFixture(t)
			f.filesystem.CrashAtOperation(operation)
			if f.payRows(rows...) == nil {
				require.Greater(t, operation, 20)
				break
			}
			f.filesystem.Crash(random)
			if isLate {
				f.ledger.expirePending()
			}
			random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			require.NoError(t, f.payRows(rows...), "operation %d", operation)
			f.requirePayments(rows...)
		}
	}
}

func TestEditedFilePaysNobodyTwice(t *testing.T) {
	first, second, added := newRow(2, 1, 10, "0042"), newRow(3, 2, 20, ""), newRow(4, 3, 30, "")
	for name, test := range map[string]struct {
		rows, expectedNew []Row
		expectedError     string
	}{
		"reordered":         {rows: []Row{second, first}},
		"removed and added": {rows: []Row{second, added}, expectedNew: []Row{added}},
		"equal row added":   {rows: []Row{first, second, second}, expectedNew: []Row{second}},
		"changed reference": {rows: []Row{added, newRow(5, 1, 10, "42")}, expectedError: "line 5: the row may be an edit"},
		"changed amount":    {rows: []Row{first, newRow(3, 2, 21, "")}, expectedError: "line 3: the row may be an edit"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, f.payRows(first, second))
			f.AllowChangedFile = true
			if err := f.payRows(test.rows...); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			f.requirePayments(append(test.expectedNew, first, second)...)
		})
	}
}

func TestOverwrittenFileNeedsAnExplicitChoice(t *testing.T) {
	f, rows := newFixture(t), buildRows(4)
	require.NoError(t, f.payRows(rows[:3]...))
	require.ErrorIs(t, f.payRows(rows...), ErrChangedFile)
	require.ErrorIs(t, f.payRows(rows[:2]...), ErrChangedFile)
	f.requirePayments(rows[:3]...)
	for _, f.AllowChangedFile = range []bool{true, false} {
		require.NoError(t, f.payRows(rows...))
		f.requirePayments(rows...)
	}
}

func TestRecordOutlivesAMigration(t *testing.T) {
	f, rows := newFixture(t), buildRows(groupSize+1)
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(rows...), client.ErrOutcomeUnknown)
	f.ledger.dropsAnswers, f.Networks = false, append(f.Networks, protocol.NetworkID{2})
	for range 2 {
		require.NoError(t, f.payRows(rows...))
		f.requirePayments(rows...)
	}
}

func TestInterruptedPayoutIsNotRepeatedUnderAnotherName(t *testing.T) {
	f, rows := newFixture(t), buildRows(2)
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(rows...), client.ErrOutcomeUnknown)
	f.OtherRecords = []OtherRecord{{FS: f.Record, GroupCounts: []GroupCounts{f.GroupCounts}, IsDistinct: true}}
	empty := newFixture(t)
	f.Record, f.GroupCounts = empty.Record, empty.GroupCounts
	require.ErrorIs(t, f.payRows(rows...), ErrOtherRecord)
	f.requirePayments(rows...)
}

func (f *fixture) openRecord(t *testing.T) *record {
	t.Helper()
	stored, err := openRecord(f.Record, []GroupCounts{f.GroupCounts}, f.Networks, f.Key.Public())
	require.NoError(t, err)
	return stored
}

func TestTruncatedRecordPaysNothing(t *testing.T) {
	f, rows := newFixture(t), buildRows(groupSize+1)
	require.NoError(t, f.payRows(rows...))
	stored := f.openRecord(t)
	for _, number := range []uint64{1, 0} {
		require.NoError(t, f.Record.Remove(stored.getFileName(number)))
		require.ErrorIs(t, f.payRows(rows...), ErrTruncatedRecord)
	}
	f.requirePayments(rows...)
}

func TestOlderCopyOfARecordPaysNothingAtAnotherPath(t *testing.T) {
	f, rows := newFixture(t), buildRows(groupSize+1)
	require.NoError(t, f.payRows(rows...))
	stored := f.openRecord(t)
	require.NoError(t, f.Record.Remove(stored.getFileName(1)))
	f.GroupCounts.ByPath = newFixture(t).GroupCounts.ByPath
	require.ErrorIs(t, f.payRows(rows...), ErrTruncatedRecord)
	f.requirePayments(rows...)
}

func TestCountFileOfALaterVersionPaysNothing(t *testing.T) {
	f := newFixture(t)
	stored := f.openRecord(t)
	require.NoError(t, storage.WriteFile(f.GroupCounts.ByPath, stored.directory, []byte{countFileVersion + 1, 0}))
	require.ErrorContains(t, f.payRows(buildRows(1)...), "version is 2")
	f.requirePayments()
}

func TestRenamedFileNeedsAnExplicitRecord(t *testing.T) {
	f, rows := newFixture(t), buildRows(2)
	require.NoError(t, f.payRows(rows[0]))
	f.FileName = "copy.csv"
	require.ErrorIs(t, f.payRows(rows...), ErrOtherFile)
	f.requirePayments(rows[0])
	f.AllowOtherFiles, f.AllowChangedFile = true, true
	require.NoError(t, f.payRows(rows...))
	f.requirePayments(rows...)
}

func TestChangedRowIsNotResent(t *testing.T) {
	f, corrected := newFixture(t), newRow(2, 1, 10, "")
	f.ledger.isOffline = true
	require.ErrorIs(t, f.payRows(newRow(2, 1, 1000, "")), client.ErrOutcomeUnknown)
	f.ledger.isOffline = false
	require.NoError(t, f.payRows(corrected))
	f.requirePayments(corrected)
}

func TestRemovedDuplicateIsNotResent(t *testing.T) {
	for paidIndex := range 2 {
		f, row := newFixture(t), newRow(2, 1, 10, "")
		f.ledger.isOffline = true
		require.ErrorIs(t, f.payRows(row, row), client.ErrOutcomeUnknown)
		f.ledger.isOffline, f.AllowChangedFile = false, true
		_, err := f.ledger.resolveTransfer(f.openRecord(t).attempts[paidIndex].transfer, client.StatusCommitted)
		require.NoError(t, err)
		require.NoError(t, f.payRows(row))
		f.requirePayments(row)
	}
}

// gapHistory lacks the blocks at the first cursor of a search.
type gapHistory struct{ *fakeLedger }

func (h gapHistory) GetHistory(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, limit uint32) (*client.PaymentPage, error) {
	if resumeCursor := protocol.NewGenesisCursor(2); len(cursor) != len(resumeCursor) {
		return nil, &client.GapError{ResumeCursor: resumeCursor}
	}
	return h.fakeLedger.GetHistory(ctx, address, cursor, limit)
}

func TestHistorySearchContinuesAfterAGap(t *testing.T) {
	f, rows := newFixture(t), buildRows(1)
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(rows...), client.ErrOutcomeUnknown)
	f.ledger.isPruned, f.History = true, gapHistory{f.ledger}
	require.NoError(t, f.payRows(rows...))
	f.requirePayments(rows...)
}

func TestUnknownIsNeverReportedAsFailed(t *testing.T) {
	for _, isPaid := range []bool{true, false} {
		f, rows := newFixture(t), buildRows(2)
		f.ledger.dropsAnswers, f.ledger.isOffline = true, !isPaid
		require.ErrorIs(t, f.payRows(rows[0]), client.ErrOutcomeUnknown)
		f.ledger.isPruned = true
		err := f.payRows(rows...)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorContains(t, err, "line 2 may or may not be paid")

		f.History = f.ledger
		if isPaid {
			require.NoError(t, f.payRows(rows[0]))
		} else {
			require.ErrorIs(t, f.payRows(rows[0]), client.ErrOutcomeUnknown)
		}
		require.Equal(t, 1, f.ledger.signedCount)
	}
}

// endlessHistory answers each request with an empty page that has a successor.
type endlessHistory struct{}

func (endlessHistory) GetHistory(_ context.Context, _ protocol.Address, cursor protocol.FeedCursor, _ uint32) (*client.PaymentPage, error) {
	return &client.PaymentPage{Cursor: cursor}, nil
}

func TestEndlessHistoryStopsTheRun(t *testing.T) {
	f, rows := newFixture(t), buildRows(1)
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(rows...), client.ErrOutcomeUnknown)
	f.ledger.isPruned, f.History = true, endlessHistory{}
	err := f.payRows(rows...)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "history pages without events")
	f.requirePayments(rows...)
}

func TestDamagedRecordStopsTheRun(t *testing.T) {
	for name, damageRecord := range map[string]func(f *fixture, files []string){
		"flipped bit":  func(f *fixture, files []string) { f.filesystem.FlipBit(files[1], 800) },
		"missing file": func(f *fixture, files []string) { require.NoError(t, f.filesystem.Remove(files[0])) },
		"other payer":  func(f *fixture, _ []string) { f.Key = protocol.DeriveDevelopmentKey(1) },
	} {
		f, rows := newFixture(t), buildRows(groupSize+1)
		require.NoError(t, f.payRows(rows...))
		damageRecord(f, f.filesystem.ListFiles())
		require.ErrorIs(t, f.payRows(rows...), client.ErrOutcomeUnknown, name)
		f.requirePayments(rows...)
	}
}

func TestNothingIsSignedWithoutFundsOrAfterCancellation(t *testing.T) {
	f := newFixture(t)
	f.Parameters.Fee = 1
	require.ErrorContains(t, f.payRows(newRow(2, 1, 1, ""), newRow(3, 1, 999_998, "")), "cost 1000001 with fees")
	require.ErrorContains(t, f.payRows(newRow(2, 1, protocol.MaxAmount, "")), "cost 18446744073709551616")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Run(ctx, buildRows(1), f.Options)
	require.ErrorContains(t, err, "stopped before line 2")
	require.Zero(t, f.ledger.signedCount)
}

func TestReferenceStaysTextInOutcomes(t *testing.T) {
	for _, reference := range []string{"=1+1", "a;=1+1", "\t@SUM(1)", "\x1b[2J\n", "0042", `a,"b`} {
		report, err := Run(t.Context(), []Row{newRow(2, 1, 5, reference)}, newFixture(t).Options)
		require.NoError(t, err)
		var output strings.Builder
		require.NoError(t, report.WriteOutcomes(&output))
		table, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		require.NoError(t, err)
		require.Regexp(t, `^"[ -:<-~]*"$`, table[1][5])
		unquoted, err := strconv.Unquote(table[1][5])
		require.NoError(t, err)
		require.Equal(t, reference, unquoted)
	}
}

func FuzzGroup(f *testing.F) {
	codectest.Fuzz(f, &group{version: groupVersion, fileName: []byte("a.csv"), attempts: []*attempt{{transfer: new(protocol.Transfer), status: client.StatusCommitted}}})
}

func TestPaymentThatAMoveHasLostIsReportedAndNeverRepeated(t *testing.T) {
	f := newFixture(t)
	kept, lost := newRow(2, 1, 5, ""), newRow(3, 2, 7, "")
	require.NoError(t, f.payRows(kept, lost))
	index := slices.IndexFunc(f.ledger.events, func(event client.PaymentEvent) bool { return event.Transfer.Total() == lost.Amount })
	f.ledger.lostID = f.ledger.events[index].Transfer.ID
	f.ledger.events, f.Networks = slices.Delete(f.ledger.events, index, index+1), append(f.Networks, protocol.NetworkID{2})
	for range 2 {
		require.ErrorContains(t, f.payRows(kept, lost), "lacks 1 of the recorded payments")
	}
	f.ledger.lostID, f.Networks[1] = protocol.TransferID{}, protocol.NetworkID{3} // The move is repeated with complete data.
	require.NoError(t, f.payRows(kept, lost))
	require.Equal(t, 2, f.ledger.signedCount)
}

func TestExpiryFromADiscardedMoveDoesNotRepeatAPayment(t *testing.T) {
	f, row := newFixture(t), newRow(2, 1, 5, "")
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	stored := f.openRecord(t)
	stored.attempts[0].status = client.StatusExpired // As a run with the genesis of a move from old data stores it.
	stored.markChanged(stored.attempts[0])
	require.NoError(t, stored.flushChanges())
	f.ledger.dropsAnswers, f.Networks = false, append(f.Networks, protocol.NetworkID{3})
	require.NoError(t, f.payRows(row))
	f.requirePayments(row)
}

func TestExpiryFromAnotherGenesisPermitsNoPaymentUntilThisOneShowsIt(t *testing.T) {
	f, row := newFixture(t), newRow(2, 1, 5, "")
	f.ledger.isOffline = true
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	f.Networks = append(f.Networks, protocol.NetworkID{3})
	stored := f.openRecord(t)
	first := stored.attempts[0]
	first.status, f.ledger.statuses[first.transfer.ID] = client.StatusExpired, client.StatusExpired
	stored.markChanged(first)
	require.NoError(t, stored.flushChanges())
	require.False(t, stored.isExpiryStale(first))

	f.ledger.isOffline, f.ledger.isPruned, f.Networks[len(f.Networks)-1] = false, true, protocol.NetworkID{4}
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	require.Equal(t, 1, f.ledger.signedCount)
	f.ledger.isPruned = false
	require.NoError(t, f.payRows(row))
	f.requirePayments(row)
}

// storeLegacyExpiry calls the first attempt expired as an earlier release does, without an expiry file.
func (f *fixture) storeLegacyExpiry() protocol.TransferID {
	stored := f.openRecord(f.t)
	first := stored.attempts[0]
	first.status, stored.changed[first.group] = client.StatusExpired, true
	require.NoError(f.t, stored.flushChanges())
	return first.transfer.ID
}

func TestExpiryOfAnEarlierReleasePermitsNoPaymentWithoutTheFilesOfTheMove(t *testing.T) {
	for _, isPaid := range []bool{true, false} {
		f, row := newFixture(t), newRow(2, 1, 5, "")
		f.ledger.dropsAnswers, f.ledger.isOffline = isPaid, !isPaid
		require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
		f.ledger.expirePending()
		f.ledger.unpublishedID = f.storeLegacyExpiry()
		f.ledger.dropsAnswers, f.ledger.isOffline, f.Networks = false, false, append(f.Networks, protocol.NetworkID{3})
		for range 2 {
			err := f.payRows(row)
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
			require.ErrorContains(t, err, "with --new and a new --record")
		}
		f.ledger.unpublishedID = protocol.TransferID{}
		require.NoError(t, f.payRows(row))
		f.requirePayments(row)
	}
}

func TestExpiryWhoseRowWasPaidAgainNeedsNoFilesOfTheMove(t *testing.T) {
	f, rows := newFixture(t), slices.Repeat([]Row{newRow(2, 1, 5, "")}, 2)
	f.ledger.isOffline = true
	require.ErrorIs(t, f.payRows(rows[0]), client.ErrOutcomeUnknown)
	f.ledger.isOffline = false
	id := f.storeLegacyExpiry()
	require.NoError(t, f.payRows(rows[0]))
	f.ledger.unpublishedID, f.Networks, f.AllowChangedFile = id, append(f.Networks, protocol.NetworkID{3}), true
	require.NoError(t, f.payRows(rows[0]))
	require.NoError(t, f.payRows(rows...))
	f.requirePayments(rows...)
}

func TestExpiryFromADiscardedMoveInAnotherRecordStopsThePayout(t *testing.T) {
	for _, hasFiles := range []bool{true, false} {
		first, second, row := newFixture(t), newFixture(t), newRow(2, 1, 5, "")
		first.ledger.dropsAnswers = true
		require.ErrorIs(t, first.payRows(row), client.ErrOutcomeUnknown)
		if id := first.storeLegacyExpiry(); !hasFiles {
			first.ledger.unpublishedID = id
		}
		first.ledger.dropsAnswers, second.Ledger, second.Networks = false, first.ledger, append(second.Networks, protocol.NetworkID{3})
		second.OtherRecords = []OtherRecord{{Path: "first", FS: first.filesystem}}
		require.ErrorIs(t, second.payRows(row), ErrOtherRecord)
		first.requirePayments(row)
	}
}

func TestRunThatLosesTheWaitForTheLockReportsUnknownRowsInItsError(t *testing.T) {
	f := newFixture(t)
	f.OnProgress = func(paidCount int) {
		if paidCount > 0 {
			f.lockErr = context.Canceled
		}
	}
	report, err := Run(t.Context(), buildRows(groupSize+3), f.Options)
	require.Equal(t, 3, report.UnknownCount, "the holder of the lock may be paying them")
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}

func TestExpiryThatAnEarlierNetworkProvedNeedsNoFilesOfTheMove(t *testing.T) {
	f, row := newFixture(t), newRow(2, 1, 5, "")
	f.ledger.isOffline = true
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	f.ledger.expirePending()
	f.ledger.unpublishedID = f.storeLegacyExpiry()
	f.ledger.isOffline, f.Networks = false, append(f.Networks, protocol.NetworkID{3})
	knownbug.Expect(t, "clients-14", func(t testing.TB) { require.NoError(t, f.payRows(row)) })
}

func TestExpiryFromADiscardedMoveWithoutAnIndexEntryPermitsNoPayment(t *testing.T) {
	f, row := newFixture(t), newRow(2, 1, 5, "")
	f.ledger.dropsAnswers = true
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	f.ledger.unpublishedID = f.storeLegacyExpiry()
	g := f.openRecord(t).attempts[0].group
	f.ledger.dropsAnswers, f.Networks, f.Record = false, append(f.Networks, protocol.NetworkID{3}), storage.NewUnlockedDirectory(t.TempDir())
	require.NoError(t, storage.WriteFile(f.Record, g.path, codec.Encode(g)))
	require.ErrorIs(t, f.payRows(row), client.ErrOutcomeUnknown)
	f.requirePayments(row)
}
