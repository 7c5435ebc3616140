package payout

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/platform/storage"
)

// newDiskFixture returns a fixture whose working directory and home directory are temporary, and distinct rows.
func newDiskFixture(t *testing.T, rowCount int) (f *fixture, rows []Row) {
	directory := t.TempDir()
	t.Chdir(directory)
	t.Setenv("HOME", filepath.Join(directory, "home"))
	t.Setenv("TMPDIR", directory)
	t.Setenv("XDG_CONFIG_HOME", "")
	for index := range rowCount {
		rows = append(rows, newRow(index+2, 1, 1, strconv.Itoa(index)))
	}
	return newFixture(t), rows
}

// selectRecord returns a fixture with the same ledger, whose record and index are on disk.
func (f *fixture) selectRecord(keyPath, recordPath string) *fixture {
	index, indexErr := wallet.OpenIndex(keyPath, f.Key.Public())
	path, pathErr := storage.ResolvePath(recordPath)
	require.NoError(f.t, errors.Join(indexErr, pathErr))
	selected := *f
	selected.Record = storage.NewUnlockedDirectory(path)
	selected.Index = &RecordIndex{Index: index, KeyPath: keyPath, RecordPath: path, NamedPath: recordPath, Networks: f.Networks}
	return &selected
}

// payFirstGroup acts as a command that gets SIGINT during its first group.
func (f *fixture) payFirstGroup(rows []Row) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	options := f.Options
	options.BeforeSigning = func() error { cancel(); return nil }
	_, err := Run(ctx, rows, options)
	require.ErrorIs(f.t, err, context.Canceled)
}

func TestOverlappingRunsPayEachRowOnce(t *testing.T) {
	for _, overlapCount := range []int{0, groupSize} {
		f, rows := newDiskFixture(t, groupSize+2)
		first, second := f.selectRecord("key", "a/march"), f.selectRecord("key", "b/march")
		first.OnProgress = func(paidCount int) {
			if paidCount == overlapCount {
				require.NoError(t, second.payRows(rows[paidCount:]...))
			}
		}
		report, err := Run(t.Context(), rows, first.Options)
		require.ErrorIs(t, err, ErrOtherRecord)
		require.Zero(t, report.UnpaidCount)
		require.Equal(t, overlapCount == 0, report.IsRefused())
		f.requirePayments(rows...)
	}
}

func TestCopiesOfARecordInUseAtOncePayEachRowOnce(t *testing.T) {
	f, rows := newDiskFixture(t, groupSize+2)
	original, duplicate := f.selectRecord("key", "march"), f.selectRecord("key", "copy")
	original.payFirstGroup(rows)
	require.NoError(t, os.CopyFS("copy", os.DirFS("march")))
	original.OnProgress = func(int) { require.NoError(t, duplicate.payRows(rows...)) }
	require.ErrorIs(t, original.payRows(rows...), ErrTruncatedRecord)
	f.requirePayments(rows...)
}

func TestOnlyAFinishedPayoutIsRepeatedUnderAnotherName(t *testing.T) {
	for _, finalRowCount := range []int{groupSize, groupSize + 1, 2 * groupSize, 3 * groupSize} {
		f, rows := newDiskFixture(t, 3*groupSize)
		march, april := f.selectRecord("key", "march"), f.selectRecord("key", "april")
		march.payFirstGroup(rows)
		require.ErrorIs(t, april.payRows(rows...), ErrOtherRecord)
		march.AllowChangedFile = true
		require.NoError(t, march.payRows(rows[:finalRowCount]...))
		f.requirePayments(rows[:finalRowCount]...)
		require.NoError(t, april.payRows(rows...))
	}
}

func TestEitherReplicaRevealsALostRecord(t *testing.T) {
	for _, lostReplica := range []string{"home", "key.payments"} {
		f, rows := newDiskFixture(t, 2)
		require.NoError(t, f.selectRecord("key", "march").payRows(rows...))
		require.NoError(t, errors.Join(os.RemoveAll("march"), os.RemoveAll(lostReplica)))
		require.ErrorIs(t, f.selectRecord("key", "march").payRows(rows...), ErrTruncatedRecord)
		f.requirePayments(rows...)
		require.NoError(t, f.selectRecord("key", "april").payRows(rows...))
	}
}

func TestUnreadableRecordStopsAPayoutOfAnotherName(t *testing.T) {
	f, rows := newDiskFixture(t, groupSize+1)
	f.selectRecord("key", "march").payFirstGroup(rows)
	paths, err := filepath.Glob("march/*/*" + groupSuffix)
	require.NoError(t, errors.Join(err, os.Truncate(paths[0], 0)))
	require.ErrorIs(t, f.selectRecord("key", "april").payRows(rows...), client.ErrOutcomeUnknown)
	f.requirePayments(rows[:groupSize]...)
}

func TestRecordMovesToAnotherMachineWithItsKey(t *testing.T) {
	f, rows := newDiskFixture(t, groupSize+1)
	f.selectRecord("old/key", "old/march").payFirstGroup(rows)
	require.NoError(t, errors.Join(os.Rename("old", "new"), os.RemoveAll("home")))
	require.NoError(t, f.selectRecord("new/key", "new/march").payRows(rows...))
	f.requirePayments(rows...)
}

func TestLostRecordOfAnUnfinishedPayoutStopsAPayoutOfAnotherName(t *testing.T) {
	for _, lostReplica := range []string{"home", "key.payments"} {
		f, rows := newDiskFixture(t, groupSize+1)
		f.selectRecord("key", "march").payFirstGroup(rows)
		require.NoError(t, errors.Join(os.Rename("march", "moved"), os.RemoveAll(lostReplica)))
		require.ErrorIs(t, f.selectRecord("key", "april").payRows(rows...), client.ErrOutcomeUnknown)
		f.requirePayments(rows[:groupSize]...)

		require.NoError(t, os.Rename("moved", "march"))
		require.NoError(t, f.selectRecord("key", "march").payRows(rows...))
		f.requirePayments(rows...)
		require.NoError(t, os.RemoveAll("march"))
		require.NoError(t, f.selectRecord("key", "april").payRows(rows...))
	}
}
