package bounded_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/bounded"
)

func TestFairQueueServesOwnersEquallyByWeight(t *testing.T) {
	var queue bounded.FairQueue[byte, string]
	for _, item := range []string{"aaa", "a", "b", "b", "b", "b", "cc"} {
		queue.Push(item[0], item, len(item))
	}
	require.Equal(t, []int{3, 4, 10}, []int{queue.CountOwners(), queue.GetWeight('a'), queue.GetTotalWeight()})
	var order []string
	for queue.GetTotalWeight() > 0 {
		order = append(order, queue.Pop())
	}
	require.Equal(t, []string{"b", "b", "cc", "aaa", "b", "a", "b"}, order)
	require.Zero(t, queue.CountOwners())
}

func TestQuotaLeavesAsMuchFreeAsAnOwnerHolds(t *testing.T) {
	quota := bounded.NewQuota[string]("client", 100)
	require.NoError(t, quota.Reserve("a", 50))
	require.ErrorIs(t, quota.Reserve("a", 1), bounded.ErrFull)
	require.ErrorIs(t, quota.Reserve("b", 26), bounded.ErrFull)
	quota.Release("a", 50)
	require.NoError(t, quota.Reserve("b", 50))
}
