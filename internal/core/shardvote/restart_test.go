package shardvote_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/protocol"
)

func TestS6BarrierOpensOnlyAtTheSyncedHeight(t *testing.T) {
	for syncedHeight, expected := range map[protocol.RootHeight]bool{0: false, 5: true, 6: false} {
		var barrier shardvote.RestartBarrier
		barrier.ObserveRoot(&rootchain.Update{State: &rootchain.State{Height: 5}, SyncedHeight: syncedHeight})
		require.Equal(t, expected, barrier.IsSynced(), "synced height %d", syncedHeight)
	}
}

func TestS13BarrierOpensAtNoReplayedBlock(t *testing.T) {
	var barrier shardvote.RestartBarrier
	barrier.ObserveRoot(&rootchain.Update{State: &rootchain.State{Height: 5}, SyncedHeight: 5, MayBeReplayed: true})
	require.False(t, barrier.IsSynced())
}
