package wallet

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// isolateDirectories moves the working directory and every replica of the index into a temporary directory.
func isolateDirectories(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	t.Setenv("TMPDIR", directory)
	t.Setenv("HOME", filepath.Join(directory, "home"))
	t.Setenv("XDG_CONFIG_HOME", "")
}

func openStore(t testing.TB, recordPath string, transfer *protocol.Transfer) *Store {
	index, err := OpenIndex("key", transfer.Payer)
	require.NoError(t, err)
	store, err := NewStore(index, Request{Unsigned: transfer, Networks: []protocol.NetworkID{transfer.Network}, RecordPath: recordPath})
	require.NoError(t, err)
	return store
}

func newSigner(transfer *protocol.Transfer) func() (*protocol.Transfer, error) {
	return func() (*protocol.Transfer, error) { return transfer, nil }
}

// openPayment acts as a command that is killed before it has an outcome.
func openPayment(t testing.TB, recordPath string, transfer *protocol.Transfer) (*Payment, error) {
	store := openStore(t, recordPath, transfer)
	defer store.Close()
	return store.OpenPayment(t.Context(), newSigner(transfer))
}

func requirePayment(t *testing.T, recordPath string, id, expectedID byte) *Payment {
	t.Helper()
	payment, err := openPayment(t, recordPath, newTransfer(id))
	require.NoError(t, err)
	require.Equal(t, protocol.TransferID{expectedID}, payment.transfer.ID)
	return payment
}

func requireUnknownOutcome(t testing.TB, recordPath string) string {
	t.Helper()
	_, err := openPayment(t, recordPath, newTransfer(99))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	return err.Error()
}

func TestLostRecordStopsThePaymentUntilItIsRestored(t *testing.T) {
	for name, loseRecord := range map[string]func() error{
		"emptied":                      func() error { return os.Truncate("order", 0) },
		"deleted with the home":        func() error { return errors.Join(os.Remove("order"), os.RemoveAll("home")) },
		"deleted with the key's copy":  func() error { return errors.Join(os.Remove("order"), os.RemoveAll("key.payments")) },
		"replaced by an equal payment": func() error { return os.Rename("other", "order") },
	} {
		t.Run(name, func(t *testing.T) {
			isolateDirectories(t)
			requirePayment(t, "order", 1, 1)
			requirePayment(t, "other", 2, 2)
			require.NoError(t, loseRecord())
			entry, err := os.ReadFile(regexp.MustCompile(`copy "(.*)" to`).FindStringSubmatch(requireUnknownOutcome(t, "order"))[1])
			require.NoError(t, errors.Join(err, os.WriteFile("order", entry, 0o600)))
			requirePayment(t, "order", 3, 1)
		})
	}
}

func TestLossOfTheRecordAndEveryReplicaStopsThePayment(t *testing.T) {
	isolateDirectories(t)
	requirePayment(t, "order", 1, 1)
	require.NoError(t, errors.Join(os.Remove("order"), os.RemoveAll("home"), os.RemoveAll("key.payments")))
	knownbug.Expect(t, "K3", func(t testing.TB) { requireUnknownOutcome(t, "order") })
}

func TestDeletedRecordFreesItsNameAfterAFailureOrForAnotherOrder(t *testing.T) {
	isolateDirectories(t)
	payment := requirePayment(t, "order", 1, 1)
	expired := newResult(client.Receipt{Transfer: payment.transfer, Status: client.StatusExpired}, nil)
	require.NoError(t, errors.Join(openStore(t, "order", payment.transfer).writeResult(t.Context(), payment, expired), os.Remove("order")))
	requirePayment(t, "order", 2, 2)
	require.ErrorIs(t, openStore(t, "order", payment.transfer).writeResult(t.Context(), payment, expired), errRecordChanged)

	require.NoError(t, os.Remove("order"))
	other := newTransfer(3)
	other.Reference = []byte("other")
	_, err := openPayment(t, "order", other)
	require.NoError(t, err)
}

func TestLinkedPathsNameOneRecord(t *testing.T) {
	isolateDirectories(t)
	require.NoError(t, errors.Join(os.MkdirAll("releases/v1", 0o700), os.Symlink("releases/v1", "current"), os.Symlink("releases/order", "link")))
	for index, path := range []string{"link", "current/../order", "releases/order"} {
		requirePayment(t, path, byte(1+index), 1)
	}
	// Earlier releases stored the record "current/../legacy" as "legacy".
	requirePayment(t, "legacy", 5, 5)
	requireUnknownOutcome(t, "current/../legacy")
}

func TestDefaultRecordThatIsDeletedDuringAResumeIsNotCreatedAgain(t *testing.T) {
	isolateDirectories(t)
	creator := openStore(t, "", newTransfer(1))
	payment, err := creator.OpenPayment(t.Context(), newSigner(newTransfer(1)))
	require.NoError(t, err)
	resumer := openStore(t, payment.path, newTransfer(2))
	require.NoError(t, errors.Join(creator.MarkReported(payment), creator.Close()))
	for _, resumer.request.IsNew = range []bool{false, true} {
		_, err = resumer.OpenPayment(t.Context(), newSigner(newTransfer(2)))
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	}
}

func TestAbandonedPaymentStopsAnEqualOne(t *testing.T) {
	isolateDirectories(t)
	payment := requirePayment(t, "", 1, 1)
	require.NoError(t, os.WriteFile("empty", nil, 0o600))
	require.Contains(t, requireUnknownOutcome(t, "empty"), payment.path)
	require.NoError(t, os.Remove(payment.path))
	require.Contains(t, requireUnknownOutcome(t, ""), filepath.Join("salvora", "payments"))
	require.NoError(t, os.RemoveAll("home"))
	require.Contains(t, requireUnknownOutcome(t, ""), "missing or empty")
}

func TestLockWaitEndsWithItsContext(t *testing.T) {
	isolateDirectories(t)
	recordLock, err := storage.LockFile(t.Context(), "order") // As flock(1) does.
	require.NoError(t, err)
	defer recordLock.Close()
	requirePayment(t, "order", 1, 1)

	store := openStore(t, "order", newTransfer(2))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err = store.index.RunLocked(ctx, func() error {
		_, err := store.FindPayment(ctx)
		return err
	})
	require.ErrorIs(t, err, storage.ErrLocked)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
}
