package main

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/operator"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

func TestS27AddedValidatorsFormAFurtherCommittee(t *testing.T) {
	t.Parallel()
	// No slot freezes around a switch of epochs. On a slow machine, that would be all of a shorter epoch.
	n := startOpenNetwork(t, 6, "--committee-size", "3", "--epoch", "5s")
	clitest.RunCommand(t, "cluster", "add", "--dir", n.Directory, "--validators", "3")
	n.awaitEpoch(func(s *rootchain.State) bool {
		return s.ShardPlan.Phase == rootchain.PhaseFilling || s.CountActiveShards() == 3
	})
	state := n.awaitEpoch(func(s *rootchain.State) bool { return s.CountActiveShards() == 3 })
	lastEpoch := state.Epoch + 60
	for state.ShardPlan.IsBalancing {
		require.Less(t, state.Epoch, lastEpoch, "the slots are not balanced")
		epoch := state.Epoch
		state = n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > epoch })
	}
	require.InEpsilon(t, protocol.SlotCount/3, state.Slots.CountSlots(3)[2], 0.05)
	clitest.RunCommand(t, "bench", "--dir", n.Directory, "--workload", "uniform", "--rate", "50", "--duration", "1s", "--skip-replay")
}

func TestClientsContinueAfterAllFoundersHaveLeft(t *testing.T) {
	t.Parallel()
	const founderCount = 4
	n := startOpenNetwork(t, founderCount, "--committees", "1")
	clitest.RunCommand(t, "cluster", "add", "--dir", n.Directory, "--validators", fmt.Sprint(founderCount))
	for index := range founderCount {
		_, err := n.RunOperator(t.Context(), index, (*operator.Operator).Exit)
		require.NoError(t, err)
	}
	isSeated := func(v rootchain.Validator) bool { return v.Membership.Status == rootchain.Seated }
	exitEpoch := n.awaitEpoch(func(s *rootchain.State) bool { return !slices.ContainsFunc(s.Validators[:founderCount], isSeated) }).Epoch
	n.awaitEpoch(func(s *rootchain.State) bool { return s.Epoch > exitEpoch+1 })
	require.NoError(t, n.Stop(0, 1, 2, 3))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := n.client.Pay(ctx, protocol.DeriveDevelopmentKey(50), getDevelopmentAddress(51), 5)
	require.NoError(t, err)
	n.awaitEpoch(func(*rootchain.State) bool { return true })
	clitest.RunCommand(t, "audit", "--dir", n.Directory)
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
