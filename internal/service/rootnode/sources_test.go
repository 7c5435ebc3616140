package rootnode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/protocol"
)

func TestNextRootConnectsOnlyToTheLeadersThatItsEpochReaches(t *testing.T) {
	const validatorCount = 100
	state := schedule.NewGenesisState(rootchaintest.NewNetwork(1, validatorCount, protocol.DefaultParameters(validatorCount, 1, 10*time.Second)).Genesis)
	state.NextAssignment = state.Assignment
	peers := listNextEpochPeers(state, 0)
	require.Subset(t, peers, state.Assignment.RootLeaders[:3+rootengine.MonitorCount])
	require.Subset(t, peers, listConnectedRelays(state.Assignment, 0))
	require.LessOrEqual(t, len(peers), 2+rootengine.MonitorCount+spareLeaderCount+voting.RelaysPerGroup)
}
