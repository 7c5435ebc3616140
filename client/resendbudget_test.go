package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

func TestResendBudgetFollowsProgressOfEachGroup(t *testing.T) {
	budget, stalled := make(resendBudget), resendGroup{shard: 0, status: StatusBusy}
	countResends := func(group resendGroup) int { return budget.reserveResends(group, 2*maxResendBurst) }
	require.Equal(t, maxResendBurst, countResends(stalled))
	require.Equal(t, maxResendBurst, countResends(resendGroup{shard: 0, status: StatusUnknown}))
	require.Equal(t, maxResendBurst, countResends(resendGroup{shard: 1, status: StatusBusy}))
	budget.refundResends(stalled, 3)
	require.Equal(t, 3, countResends(stalled))
	budget.recordProof(resendGroup{shard: 0, status: StatusUnknown})
	budget.recordProof(resendGroup{shard: 1, status: StatusUnknown})
	require.Equal(t, 1, countResends(stalled))
	budget.refundResends(stalled, 2*maxResendBurst)
	require.Equal(t, maxResendBurst, countResends(stalled))
}

func TestPayersOverTheirShareHaveSeparateBudgets(t *testing.T) {
	getGroup := func(payer byte, reason mempool.Reason) resendGroup {
		s := submission{receipt: Receipt{Status: StatusBusy, Reason: reason.String()}}
		s.Payer = protocol.Address{payer}
		return s.getResendGroup()
	}
	require.NotEqual(t, getGroup(2, mempool.ReasonPayerOverShare), getGroup(3, mempool.ReasonPayerOverShare))
	require.Equal(t, getGroup(2, mempool.ReasonBusy), getGroup(3, mempool.ReasonBusy))
}
