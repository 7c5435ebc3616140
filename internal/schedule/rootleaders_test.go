package schedule_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

func TestFirstRootLeaderIsAMemberOfThePreviousRoot(t *testing.T) {
	parameters := protocol.DefaultParameters(60, 2, time.Minute)
	parameters.RootSize = 24
	state := rootchaintest.NewNetwork(1, 60, parameters).NewGenesisState()
	next := *state.Assignment
	next.Root = next.Shards[0]
	for salt := range uint64(20) {
		next.Seed = next.Seed.Derive(salt)
		leaders := schedule.Rules{}.DrawRootLeaders(state, &next)
		require.Contains(t, state.Assignment.Root.Members, leaders[0])
		require.ElementsMatch(t, schedule.SelectCandidates(state, next.Root), leaders)
	}
}
