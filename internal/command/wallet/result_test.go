package wallet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// An order is signed again after an expiry, so that is no final outcome.
func TestUnknownIsNeverReportedAsFailed(t *testing.T) {
	for status, expected := range map[client.Status]error{
		client.StatusSettled:   nil,
		client.StatusCommitted: nil,
		client.StatusRejected:  ErrNotPaid,
		client.StatusExpired:   client.ErrOutcomeUnknown,
		client.StatusUnknown:   client.ErrOutcomeUnknown,
		client.StatusBusy:      client.ErrOutcomeUnknown,
		client.StatusRefused:   client.ErrOutcomeUnknown,
		client.StatusPruned:    client.ErrOutcomeUnknown,
	} {
		paid := client.OrderResult{Receipt: client.Receipt{Transfer: new(protocol.Transfer), Status: status}}
		require.ErrorIs(t, newResult(paid, context.DeadlineExceeded, false).CheckPaid(), expected, "status %s", status)
	}
}
