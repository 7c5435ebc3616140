package wallet

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

func TestDamagedDefaultRecordOfFormat1StopsOnlyThePaymentsThatItMayHold(t *testing.T) {
	isolateDirectories(t)
	key, recorded := protocol.DeriveDevelopmentKey(0), newTransfer(1)
	recorded.Payer = key.Public()
	recorded.Sign(key)
	path := recordPrefix + strings.Repeat("ab", len(recorded.ID)) + ".json"
	require.NoError(t, (&Payment{transfer: recorded}).writeRecord(t.Context(), path, nil))
	findPayment := func(reference string) error {
		store := openStore(t, "", &protocol.Transfer{Payer: recorded.Payer, Payments: recorded.Payments, Reference: []byte(reference)})
		store.request.Networks = append(store.request.Networks, protocol.NetworkID{1})
		_, err := store.FindPayment(t.Context())
		return err
	}
	info, err := os.Stat(path)
	require.NoError(t, err)

	require.NoError(t, os.Truncate(path, info.Size()-2))
	require.ErrorIs(t, findPayment(""), client.ErrOutcomeUnknown)
	require.NoError(t, findPayment("other"))
	require.NoError(t, os.Truncate(path, info.Size()/2))
	require.ErrorContains(t, findPayment("other"), "delete that file or pass --new")
}

func TestRecordedResultOfAPredecessorHasNoReadTokens(t *testing.T) {
	payment := &Payment{transfer: newTransfer(1), result: &Result{IsFinal: true, Tokens: []protocol.Token{{RootHeight: 900}}}}
	ledger := NewLedger(nil, &protocol.Genesis{Predecessors: []protocol.Predecessor{{Network: payment.transfer.Network}}}, "")
	result, err := new(Store).Complete(t.Context(), payment, ledger)
	require.NoError(t, err)
	require.Equal(t, &Result{IsFinal: true}, result)
}

func TestRecordedPaymentThatAMoveHasLostIsNotPaid(t *testing.T) {
	isolateDirectories(t)
	key, transfer := protocol.DeriveDevelopmentKey(0), newTransfer(1)
	transfer.Payer, transfer.AnchorTime = key.Public(), 2000
	transfer.Sign(key)
	recordedStatus := client.StatusSettled
	checkPaid := func(watermark protocol.Timestamp, records ...export.OutcomeRecord) error {
		data := export.EncodeOutcomes(records)
		require.NoError(t, os.WriteFile(export.GetOutcomesFileName(transfer.Network), data, 0o600))
		predecessor := protocol.Predecessor{Network: transfer.Network, OutcomesHash: export.HashOutcomes(data), Watermark: watermark}
		payment := &Payment{transfer: transfer, result: &Result{IsFinal: true, Status: recordedStatus.String()}}
		result, err := new(Store).Complete(t.Context(), payment, NewLedger(nil, &protocol.Genesis{Predecessors: []protocol.Predecessor{predecessor}}, ""))
		require.NoError(t, err)
		return result.CheckPaid()
	}
	require.ErrorIs(t, checkPaid(1999), ErrNotPaid)
	require.NoError(t, checkPaid(1999, export.NewOutcomeRecord(transfer.BodyHash(), true)))
	require.NoError(t, checkPaid(2000), "the outcome was pruned before the move")

	recordedStatus = client.StatusExpired // From a move that was then repeated with complete data.
	require.ErrorIs(t, checkPaid(1999), ErrNotPaid)
	require.NoError(t, checkPaid(1999, export.NewOutcomeRecord(transfer.BodyHash(), true)))
}

func TestExpiryFromAnotherGenesisIsUnknownWithoutTheFilesOfThisOne(t *testing.T) {
	t.Chdir(t.TempDir())
	key, transfer := protocol.DeriveDevelopmentKey(0), newTransfer(1)
	transfer.Payer, transfer.AnchorTime = key.Public(), 2000
	transfer.Sign(key)
	require.NoError(t, os.WriteFile(export.GetOutcomesFileName(transfer.Network), nil, 0o600))
	require.NoError(t, (&Payment{transfer: transfer}).writeRecord(t.Context(), "record.json", nil))
	checkPaid := func(outcomesHash protocol.Hash, watermark protocol.Timestamp) error {
		payment, err := readRecord("record.json")
		require.NoError(t, err)
		predecessor := protocol.Predecessor{Network: transfer.Network, OutcomesHash: outcomesHash, Watermark: watermark}
		result, err := (&Store{index: new(Index)}).Complete(t.Context(), payment, NewLedger(nil, &protocol.Genesis{Predecessors: []protocol.Predecessor{predecessor}}, ""))
		require.NoError(t, err)
		return result.CheckPaid()
	}
	require.ErrorIs(t, checkPaid(export.HashOutcomes(nil), 0), ErrNotPaid)
	require.ErrorIs(t, checkPaid(protocol.Hash{1}, 0), client.ErrOutcomeUnknown, "the outcomes file is stale")
	require.ErrorIs(t, checkPaid(export.HashOutcomes(nil), 2000), client.ErrOutcomeUnknown, "the archive is missing")

	require.NoError(t, os.Remove(export.GetOutcomesFileName(transfer.Network)))
	require.ErrorIs(t, checkPaid(export.HashOutcomes(nil), 0), ErrNotPaid, "the first genesis needs no file again")
}

func TestExpiryThatAnEarlierReleaseTookFromAMoveIsUnknownWithoutTheFilesOfThisOne(t *testing.T) {
	key, transfer := protocol.DeriveDevelopmentKey(0), newTransfer(1)
	transfer.Payer = key.Public()
	transfer.Sign(key)
	newLedger := func(predecessor protocol.Predecessor) *Ledger {
		predecessor.Network = transfer.Network
		return NewLedger(nil, &protocol.Genesis{Predecessors: []protocol.Predecessor{predecessor}}, t.TempDir())
	}
	ledger := newLedger(protocol.Predecessor{Version: legacy.Format2})
	checkPaid := func(reason string) error {
		payment := &Payment{transfer: transfer, result: &Result{IsFinal: true, Status: client.StatusExpired.String(), Reason: reason}}
		result, err := new(Store).Complete(t.Context(), payment, ledger)
		require.NoError(t, err)
		return result.CheckPaid()
	}
	require.ErrorIs(t, checkPaid("the transfer was signed before the network's migration"), client.ErrOutcomeUnknown)
	require.ErrorIs(t, checkPaid(""), ErrNotPaid, "the old network has proved this expiry")
	require.True(t, ledger.IsExpiryUnconfirmed(t.Context(), transfer))
	require.False(t, newLedger(protocol.Predecessor{Version: legacy.Format2 + 1}).IsExpiryUnconfirmed(t.Context(), transfer))
}
