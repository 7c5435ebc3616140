package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/protocol"
)

func TestPayoutWithAGenesisOfAnOldFormatHasAnUnknownOutcome(t *testing.T) {
	flags := payFlags{filePath: "rows.csv"}
	require.ErrorIs(t, flags.classifyFailure(protocol.ErrOldFormat), client.ErrOutcomeUnknown)
}

func TestNamedPaymentFailsOnlyWithAProofOrAnInvalidOrder(t *testing.T) {
	flags, cause := payFlags{idempotencyKey: "order-1", payee: protocol.Address{2}.String(), amount: "5"}, errors.New("unreadable genesis")
	require.ErrorIs(t, flags.classifyFailure(cause), client.ErrOutcomeUnknown)
	require.NotErrorIs(t, flags.classifyFailure(wallet.ErrNotPaid), client.ErrOutcomeUnknown)
	flags.amount = "0"
	require.NotErrorIs(t, flags.classifyFailure(cause), client.ErrOutcomeUnknown)
}
