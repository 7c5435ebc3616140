package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProxyQuotaLeavesCapacityForOtherClientsAndShards(t *testing.T) {
	quota := newProxyQuota(200, 2)
	releases := []func(){quota.reserveBytes("a", 0, 50)}
	require.Nil(t, quota.reserveBytes("a", 0, 1))
	require.Nil(t, quota.reserveBytes("b", 0, 26))
	for _, release := range append(releases, quota.reserveBytes("b", 0, 25), quota.reserveBytes("a", 1, 50)) {
		require.NotNil(t, release)
		release()
	}
	require.Zero(t, quota.shards[0].GetReserved()+quota.shards[1].GetReserved())
}

func TestProxyQuotaIsDividedAgainForANewShard(t *testing.T) {
	quota := newProxyQuota(200, 1)
	quota.reserveBytes("a", 0, 100)()
	require.NotNil(t, quota.reserveBytes("a", 1, 50))
	require.Nil(t, quota.reserveBytes("a", 0, 51))
}
