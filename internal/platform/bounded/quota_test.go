package bounded_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/bounded"
)

func TestEvictingQuotaIsBoundedAndServesSmallOwners(t *testing.T) {
	const capacity, peerCount = 1000, 30
	quota, random := bounded.NewEvictingQuota(capacity), rand.New(rand.NewPCG(1, 2))
	var releases []func()
	reserved, total, evictionCount := make([]int, peerCount), 0, 0
	for range 20_000 {
		peer, count, isHeld := random.IntN(1+random.IntN(peerCount)), 1+random.IntN(8), true
		subtractCount := func() {
			if isHeld {
				isHeld, reserved[peer], total = false, reserved[peer]-count, total-count
			}
		}
		before, wasFull := slices.Clone(reserved), total+count > capacity
		reservation, err := quota.Reserve(count, func() { evictionCount++; subtractCount() }, uint64(peer), random.Uint64N(50))
		for other := range reserved {
			if reserved[other] < before[other] {
				require.True(t, wasFull && err == nil, "needless eviction")
				require.True(t, other == peer || before[other] == slices.Max(before), "eviction from a peer that is not the largest")
			}
		}
		if err != nil {
			require.Greater(t, 2*(reserved[peer]+count), slices.Max(reserved), err)
			continue
		}
		reserved[peer], total = reserved[peer]+count, total+count
		require.LessOrEqual(t, total, capacity)
		releases = append(releases, func() { reservation.Release(); subtractCount() })
		releases[random.IntN(len(releases))]()
	}
	require.Positive(t, evictionCount)
	for _, release := range releases {
		release()
	}
	_, err := quota.Reserve(capacity/2, nil, 0, 0)
	require.NoError(t, err)
	_, err = quota.Reserve(1, nil, 0, 0)
	require.ErrorIs(t, err, bounded.ErrFull)
}

func TestQuotaLeavesAsMuchFreeAsAnOwnerHolds(t *testing.T) {
	quota := bounded.NewQuota(100)
	first, err := quota.Reserve(50, nil, 1)
	require.NoError(t, err)
	_, err = quota.Reserve(1, nil, 1)
	require.ErrorIs(t, err, bounded.ErrFull)
	_, err = quota.Reserve(26, nil, 2)
	require.ErrorIs(t, err, bounded.ErrFull)
	first.Release()
	_, err = quota.Reserve(50, nil, 2)
	require.NoError(t, err)
}
