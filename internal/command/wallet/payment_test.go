package wallet

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func newTransfer(id byte) *protocol.Transfer {
	return &protocol.Transfer{ID: protocol.TransferID{id}, Payments: []protocol.Payment{{Payee: protocol.Address{2}, Amount: 5}}}
}

func TestS7ConcurrentPaymentsWithOneRecordShareOneTransfer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "payment.json")
	payments := make([]*Payment, 16)
	var group sync.WaitGroup
	for index := range payments {
		group.Go(func() { payments[index], _ = OpenPayment(path, newTransfer(byte(index))) })
	}
	group.Wait()
	stored, err := OpenPayment(path, newTransfer(99))
	require.NoError(t, err)
	require.True(t, stored.IsResumed)
	for _, payment := range payments {
		require.True(t, payment == nil || payment.transfer.ID == stored.transfer.ID)
	}
}

func TestRecordOfAnotherPaymentIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "payment.json")
	_, err := OpenPayment(path, newTransfer(1))
	require.NoError(t, err)
	for field, editTransfer := range map[string]func(*protocol.Transfer){
		"network":   func(transfer *protocol.Transfer) { transfer.Network[0]++ },
		"payer":     func(transfer *protocol.Transfer) { transfer.Payer[0]++ },
		"payee":     func(transfer *protocol.Transfer) { transfer.Payments[0].Payee[0]++ },
		"amount":    func(transfer *protocol.Transfer) { transfer.Payments[0].Amount++ },
		"reference": func(transfer *protocol.Transfer) { transfer.Reference = []byte("invoice") },
	} {
		transfer := newTransfer(2)
		editTransfer(transfer)
		_, err := OpenPayment(path, transfer)
		require.ErrorIs(t, err, ErrNotPaid, field)
	}
}

func TestUnknownIsNeverReportedAsFailed(t *testing.T) {
	for status, expected := range map[client.Status]error{
		client.StatusSettled:   nil,
		client.StatusCommitted: nil,
		client.StatusRejected:  ErrNotPaid,
		client.StatusExpired:   ErrNotPaid,
		client.StatusUnknown:   client.ErrOutcomeUnknown,
		client.StatusBusy:      client.ErrOutcomeUnknown,
		client.StatusRefused:   client.ErrOutcomeUnknown,
		client.StatusPruned:    client.ErrOutcomeUnknown,
	} {
		result := newResult(client.Receipt{Transfer: newTransfer(1), Status: status}, context.DeadlineExceeded)
		require.ErrorIs(t, result.CheckPaid(), expected, "status %s", status)
	}
}

func FuzzExistingRecordIsNeverReplaced(f *testing.F) {
	for _, content := range []string{"", "{}", `{"payment_version":2}`, `{"payment_version":1,"transfer":"AQ=="}`} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		path := filepath.Join(t.TempDir(), "payment.json")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		payment, err := OpenPayment(path, newTransfer(1))
		if content == "" {
			require.NoError(t, err)
			require.False(t, payment.IsResumed)
			return
		}
		require.True(t, err != nil || payment.IsResumed)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(actual))
	})
}
