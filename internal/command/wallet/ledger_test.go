package wallet

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/protocol"
)

func signLegacyTransfer(id protocol.TransferID, validUntil protocol.Timestamp) *legacy.Transfer {
	key := protocol.DeriveDevelopmentKey(0)
	transfer := &legacy.Transfer{Payer: key.Public(), ID: id, ValidUntil: validUntil, Payments: []protocol.Payment{{Payee: key.Public(), Amount: 1}}}
	transfer.Sign(key)
	return transfer
}

// newMovedLedger returns a ledger whose predecessor has an outcomes file with records, and the path of that file.
func newMovedLedger(t *testing.T, watermark protocol.Timestamp, records ...export.OutcomeRecord) (*Ledger, string) {
	data, path := export.EncodeOutcomes(records), filepath.Join(t.TempDir(), export.GetOutcomesFileName(protocol.NetworkID{}))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	predecessor := protocol.Predecessor{Version: legacy.Format3, OutcomesHash: export.HashOutcomes(data), Watermark: watermark}
	return NewLedger(nil, &protocol.Genesis{Predecessors: []protocol.Predecessor{predecessor}}, filepath.Dir(path)), path
}

func TestRecordedOutcomeIsCheckedAgainstTheMove(t *testing.T) {
	transfer := signLegacyTransfer(protocol.TransferID{1}, 2000)
	committed := []export.OutcomeRecord{export.NewOutcomeRecord(transfer.BodyHash(), true)}
	for name, testCase := range map[string]struct {
		watermark          protocol.Timestamp
		records            []export.OutcomeRecord
		isFileMissing      bool
		recorded, expected client.Status
		expectedErr        error
	}{
		"paid and carried":           {1999, committed, false, client.StatusSettled, client.StatusCommitted, nil},
		"paid and lost":              {1999, nil, false, client.StatusSettled, client.StatusUnknown, ErrPaymentLost},
		"paid and pruned":            {2000, nil, false, client.StatusSettled, client.StatusCommitted, nil},
		"paid late, without a file":  {1999, committed, true, client.StatusSettled, client.StatusUnknown, client.ErrOutcomeUnknown},
		"paid early, without a file": {2000, nil, true, client.StatusSettled, client.StatusCommitted, nil},
		"expired, but carried":       {1999, committed, false, client.StatusExpired, client.StatusCommitted, nil},
		"expired and pruned":         {2000, nil, false, client.StatusExpired, client.StatusExpired, nil},
		"open and absent":            {1999, nil, false, client.StatusUnknown, client.StatusExpired, nil},
		"open and pruned":            {2000, nil, false, client.StatusUnknown, client.StatusUnknown, client.ErrOutcomeUnknown},
		"open, without a file":       {1999, nil, true, client.StatusUnknown, client.StatusUnknown, client.ErrOutcomeUnknown},
	} {
		ledger, path := newMovedLedger(t, testCase.watermark, testCase.records...)
		if testCase.isFileMissing {
			require.NoError(t, os.Remove(path))
		}
		status, err := ledger.ResolveLegacyTransfer(t.Context(), transfer, testCase.recorded)
		require.ErrorIs(t, err, testCase.expectedErr, name)
		require.Equal(t, testCase.expected, status, name)
	}
}

func TestAlteredOrForeignTransferHasNoOutcome(t *testing.T) {
	ledger, _ := newMovedLedger(t, 0)
	transfer := signLegacyTransfer(protocol.TransferID{1}, 2000)
	transfer.Payments[0].Amount++
	_, err := ledger.ResolveLegacyTransfer(t.Context(), transfer, client.StatusUnknown)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
	transfer.Network[0]++
	_, err = ledger.ResolveLegacyTransfer(t.Context(), transfer, client.StatusUnknown)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "which the genesis does not list")
}

func TestOutcomesFileExpiresADatedIDOnlyIfNoBodyCanBePruned(t *testing.T) {
	const windowStart = 1_000_000
	id := protocol.TransferID(append(binary.BigEndian.AppendUint32(make([]byte, 7), windowStart/1000), "\xd7\xa7\xed\x1d\xc5"...))
	transfer := signLegacyTransfer(id, windowStart+90_500)
	getStatus := func(watermark protocol.Timestamp, records ...export.OutcomeRecord) client.Status {
		ledger, _ := newMovedLedger(t, watermark, records...)
		status, _ := ledger.ResolveLegacyTransfer(t.Context(), transfer, client.StatusUnknown)
		return status
	}
	require.Equal(t, client.StatusExpired, getStatus(windowStart-1))
	require.Equal(t, client.StatusUnknown, getStatus(windowStart))
	key := protocol.NewReplayKey(transfer.Payer.Slot(), protocol.ComputeTransferKey(transfer.Payer, id))
	require.Equal(t, client.StatusConflict, getStatus(windowStart, export.AppendOutcome(nil, key[:], protocol.Hash{1}, true)...))
}
