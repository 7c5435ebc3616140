package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestS27AddedValidatorsFormAFurtherCommittee(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 6, "--committee-size", "3")
	clitest.RunCommand(t, "cluster", "add", "--dir", n.Directory, "--validators", "3")
	state := n.awaitEpoch(func(s *rootchain.State) bool { return s.CountActiveShards() == 3 && !s.ShardPlan.IsBalancing })
	require.InEpsilon(t, protocol.SlotCount/3, state.Slots.CountSlots(3)[2], 0.05)
	clitest.RunCommand(t, "bench", "--dir", n.Directory, "--workload", "uniform", "--rate", "50", "--duration", "1s", "--skip-replay")
}

func TestMemberOfACommitteeThatIsFillingUpIsReady(t *testing.T) {
	t.Parallel()
	n := startOpenNetwork(t, 6, "--committee-size", "2", "--epoch", "3s")
	state := n.awaitEpoch(func(s *rootchain.State) bool { return s.Assignment.Shards[2].Size() > 0 })
	require.NoError(t, n.WaitReady(t.Context(), int(state.Assignment.Shards[2].Members[0])))
	heads, err := n.client.PollHeads(t.Context())
	require.NoError(t, err)
	require.True(t, heads.Headers[2].IsInactive(), "it was ready only after its shard had started")
}
