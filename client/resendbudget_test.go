package client

import (
	"testing"

	"github.com/stretchr/testify/require"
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
