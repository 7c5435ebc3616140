package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestJoinerServesChunksBeforeItsRootStateListsIt(t *testing.T) {
	root := schedule.NewGenesisState(rootchaintest.NewNetwork(1, 4, protocol.DefaultParameters(4, 1, time.Minute)).Genesis)
	root.Shards[0].Head = &protocol.ShardHeader{TransferCount: 1}
	require.True(t, isUnderLoad(root, 0))
	require.False(t, isExemptSource(root, protocol.ValidatorID(len(root.Validators)), 0))
}
