package wallet

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

func newTransfer(id byte) *protocol.Transfer {
	return &protocol.Transfer{ID: protocol.TransferID{id}, Payments: []protocol.Payment{{Payee: protocol.Address{2}, Amount: 5}}}
}

func TestS7ConcurrentPaymentsWithOneRecordShareOneTransfer(t *testing.T) {
	for _, sharesIndex := range []bool{true, false} {
		isolateDirectories(t)
		payments := make([]*Payment, 16)
		var group errgroup.Group
		for index := range payments {
			store := openStore(t, "order", newTransfer(0))
			if !sharesIndex {
				store.index = new(Index)
			}
			group.Go(func() (err error) {
				if payments[index], err = store.OpenPayment(t.Context(), newSigner(newTransfer(byte(index)))); err != nil {
					return err
				}
				return store.writeResult(t.Context(), payments[index], newResult(client.Receipt{Transfer: payments[index].transfer, Status: client.StatusSettled}, nil))
			})
		}
		require.NoError(t, group.Wait())
		for _, payment := range payments {
			require.NotNil(t, requirePayment(t, "order", 99, payment.transfer.ID[0]).result)
		}
	}
}

func TestRecordOfAnotherPaymentIsRefused(t *testing.T) {
	isolateDirectories(t)
	const path = "payment.json"
	_, err := openPayment(t, path, newTransfer(1))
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
		_, err := openPayment(t, path, transfer)
		if field == "network" { // It may be the successor of an outdated genesis, where this very payment is paid.
			require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		} else {
			require.ErrorIs(t, err, ErrNotPaid, field)
		}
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
		isolateDirectories(t)
		const path = "payment.json"
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		payment, err := openPayment(t, path, newTransfer(1))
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
