package genesis

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

func TestOutcomesFileExpiresADatedIDOnlyIfNoBodyCanBePruned(t *testing.T) {
	const windowStart = 1_000_000
	transfer := &protocol.Transfer{ID: protocol.NewDatedID([protocol.IDNonceSize]byte{1}, windowStart), ValidUntil: windowStart + 90_500}
	require.Equal(t, receipt.StatusExpired, (&Outcomes{watermark: windowStart - 1}).GetStatus(transfer))
	outcomes := &Outcomes{watermark: windowStart}
	require.Equal(t, receipt.StatusPruned, outcomes.GetStatus(transfer))
	outcomes.Data = EncodeOutcomes([]OutcomeRecord{newUsedIDRecord(protocol.NewReplayKey(transfer.Payer.Slot(), transfer.Key()))})
	require.Equal(t, receipt.StatusConflict, outcomes.GetStatus(transfer))
}
