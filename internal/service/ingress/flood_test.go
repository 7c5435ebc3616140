package ingress_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// Members blame a leader whose blocks have spare capacity and omit their forwards.
func TestL3FloodOfUnusableTransfersDisplacesNoForward(t *testing.T) {
	const senderCount = 20
	for name, newFlood := range map[string]func(*queueFixture, []*protocol.SigningKey) []*protocol.Transfer{
		"copies that fill the verification queue": func(f *queueFixture, payers []*protocol.SigningKey) []*protocol.Transfer {
			return slices.Repeat([]*protocol.Transfer{f.NewTransfer(payers[0], f.Payee, 1)}, ingress.MaxBatchTransfers)
		},
		"deposits beyond the limit of a block": func(f *queueFixture, payers []*protocol.SigningKey) (deposits []*protocol.Transfer) {
			for _, payer := range payers {
				deposit := f.NewTransfer(payer, f.Payee, f.Chain.State.Parameters.Bond)
				deposit.Payments[0].Payee = protocol.GetBondAddress()
				deposit.Sign(payer)
				deposits = append(deposits, deposit)
			}
			return deposits
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newQueueFixture(t)
			payers := f.listPayers(2 * proposer.FullBlockPayments)
			flood := newFlood(f, payers[1:])
			f.isBackgroundBlocked = !flood[0].Payments[0].IsDeposit() // Deposits must pass verification to have an effect.
			for sender := range protocol.ValidatorID(senderCount) {
				require.NoError(t, f.queue.AddForward(2+sender, &ingress.Forward{Transfers: flood}))
			}
			f.buildBlock(1)
			forwarded := f.forwardTransfers(payers[0])
			require.Subset(t, f.buildBlock(proposer.FullBlockPayments), forwarded)
		})
	}
}
