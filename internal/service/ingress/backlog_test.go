package ingress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// A member extends BusyOverloaded to all of its payers, and BusyPayerOverShare only to the refused one.
func TestTrimReportsOverloadOnlyIfNoPaymentFitsAShare(t *testing.T) {
	const payerCount = 8
	for maxWeight, expected := range map[int]BusyReason{protocol.MaxPayees: BusyPayerOverShare, payerCount - 1: BusyOverloaded} {
		var queue backlog
		for payer := range byte(payerCount) {
			transfer := &protocol.Transfer{Payer: protocol.Address{payer}, Payments: make([]protocol.Payment, protocol.MaxPayees)}
			queue.pushTransfer(queue.getQueue(jobOwner{}), queuedTransfer{Transfer: transfer})
		}
		reasons := map[BusyReason]bool{}
		queue.trimToWeight(maxWeight, func(_ queuedTransfer, reason BusyReason) { reasons[reason] = true })
		require.Equal(t, map[BusyReason]bool{expected: true}, reasons, "maxWeight %d", maxWeight)
	}
}
