package wallet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func openTestJournal(t *testing.T) *Journal {
	t.Chdir(t.TempDir())
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", "")
	t.Setenv("TMPDIR", t.TempDir())
	return OpenJournal("payer.json", protocol.Address{2})
}

func TestTornRecordSpoilsNoOther(t *testing.T) {
	j := openTestJournal(t)
	require.NoError(t, errors.Join(j.AppendRecord([]byte("first")), appendFile(filepath.Join(j.Directory, debitsFileName), []byte("\ndG9yb")), j.AppendRecord([]byte("\nsecond"))))
	records, err := j.ReadRecords()
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first"), []byte("\nsecond")}, records)
}

func TestJournalTakesTheFirstWritableLocation(t *testing.T) {
	j := openTestJournal(t)
	for _, root := range j.listAllRoots() {
		require.Equal(t, root, filepath.Dir(j.Directory))
		require.NoError(t, errors.Join(os.RemoveAll(root), os.WriteFile(root, nil, 0o400))) // A file blocks the directory even for root.
		j = OpenJournal("payer.json", j.payer)
	}
	require.Empty(t, j.Directory)
	require.NoError(t, j.AppendRecord([]byte("record")))
	require.NoError(t, j.CheckRecordPath("order"))
}

func TestAnotherSpellingOfARecordPathStops(t *testing.T) {
	j := openTestJournal(t)
	absolutePath, err := filepath.Abs("records/order")
	require.NoError(t, errors.Join(err, os.MkdirAll("records/inner", 0o700), os.Symlink("records/order", "link"), os.Symlink("records/inner", "inner")))
	for _, path := range []string{"./records/order", "records/order", "records/other"} {
		require.NoError(t, j.CheckRecordPath(path), path)
	}
	for _, path := range []string{absolutePath, "link", "inner/../order"} {
		require.ErrorContains(t, j.CheckRecordPath(path), `pass --record "records/order"`, path)
	}
}

func TestOnlyAnAbandonedMarkerShowsAnInterruptedPayment(t *testing.T) {
	j, payment := openTestJournal(t), protocol.Payment{Payee: protocol.Address{3}, Amount: 5}
	name, orderHash := generateName(1234), hashOrder(payment, nil)
	require.Equal(t, int64(1234), parseCreationTime(name).UnixMilli())
	require.Zero(t, parseCreationTime(generatedPrefix+"2027-03"))
	locks, err := j.createMarkers(t.Context(), orderHash, protocol.NetworkID{1}, name)
	require.NoError(t, err)
	require.False(t, MayHaveInterruptedPayment("payer.json", payment, nil))
	require.NoError(t, (&Payment{locks: locks}).Close())
	require.True(t, MayHaveInterruptedPayment("payer.json", payment, nil))
	require.True(t, MayHaveInterruptedPayment("copy.json", payment, nil))
	require.False(t, MayHaveInterruptedPayment("payer.json", payment, []byte("other")))
	require.NoError(t, j.removeMarkers(orderHash, name))
	require.False(t, MayHaveInterruptedPayment("payer.json", payment, nil))
}

func TestJournalThatHasBecomeReadOnlyIsStillRead(t *testing.T) {
	earlier := &Journal{Directory: t.TempDir()}
	current := &Journal{Directory: t.TempDir(), readOnlyDirectories: []string{earlier.Directory, "missing"}}
	require.NoError(t, earlier.AppendRecord([]byte("first")))
	require.NoError(t, current.AppendRecord([]byte("second")))
	records, err := current.ReadRecords()
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("first"), []byte("second")}, records)
}
