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

func TestChargeIsExactOnlyAtTheFeeOfTheExecutingBlock(t *testing.T) {
	current, next := protocol.RuleSet{Version: 4, Fee: 10}, protocol.RuleSet{Version: 5, Fee: 20}
	newPaid := func(maxCharge protocol.Amount, isRepeat bool) client.OrderResult {
		return client.OrderResult{Receipt: client.Receipt{Transfer: &protocol.Transfer{MaxCharge: maxCharge}}, IsRepeat: isRepeat}
	}
	require.True(t, isChargeExact(newPaid(10, false), current, current))
	require.False(t, isChargeExact(newPaid(20, false), current, current), "the upgrade is only scheduled")
	require.False(t, isChargeExact(newPaid(20, false), current, next), "it may have executed before the activation")
	require.False(t, isChargeExact(newPaid(20, true), next, next), "so may that of an earlier command")
}
