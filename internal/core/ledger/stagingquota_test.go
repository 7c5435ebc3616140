package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

const (
	stagingShardCount = 9
	stagingQuota      = protocol.MaxBlockCredits / (stagingShardCount - 1)
)

// buildInventedCredits returns a block of shard 1 whose draft stages count invented credits for the next height of source.
func buildInventedCredits(n *ledgertest.Network, parent *ledger.State, term protocol.TermNumber, source protocol.ShardID, count int) *ledger.Execution {
	draft := ledger.Draft{Term: term}
	empty, _ := parent.Build(n.Root, draft)
	start, _ := empty.State.GetStreamEnds(source)
	claim := protocol.CreditClaim{Source: source, Height: n.Root.GetHead(source).Height + 1}
	credits := slices.Repeat([]protocol.Payment{{Payee: n.Accounts[1][0].Address, Amount: 1}}, count)
	draft.Staged = []*protocol.StagedDelivery{ledgertest.ForgeStagedDelivery(claim, 1, start, credits)}
	execution, _ := parent.Build(n.Root, draft)
	return execution
}

// stageAndRefute reports whether a member's next block stages the credits, and lets source refute their claim.
func stageAndRefute(t *testing.T, n *ledgertest.Network, term protocol.TermNumber, source protocol.ShardID, count int) bool {
	execution := buildInventedCredits(n, n.States[1], term, source, count)
	require.NoError(t, verifyBlock(n.States[1], n.Root, execution.Block))
	n.FinalizeBlock(execution)
	n.CommitBlock(source)
	return len(execution.Block.Body.Staged) > 0
}

func TestS18TermStagesAtMostTwoQuotasMoreThanItApplies(t *testing.T) {
	n, term := ledgertest.NewNetwork(stagingShardCount, 1, 0), protocol.NewTermNumber(1, 0)
	require.True(t, stageAndRefute(t, n, term, 0, stagingQuota))
	require.True(t, stageAndRefute(t, n, term, 0, stagingQuota))
	require.False(t, stageAndRefute(t, n, term, 0, 1))
	require.False(t, stageAndRefute(t, n, protocol.NewTermNumber(1, 1), 0, 1), "a new attempt belongs to the same leader")
	term = protocol.NewTermNumber(1, 1)
	require.True(t, stageAndRefute(t, n, term, 2, stagingQuota), "another source has its own limit")

	t.Run("members refuse a proposal above the limit, but execute such a final block", func(t *testing.T) {
		block := buildInventedCredits(n, importChunks(t, n.Config, n.States[1].Header(), encodeChunks(n.States[1])), term, 0, 1).Block
		require.ErrorContains(t, n.States[1].Validate(n.Root, block), "more than it has applied")
		_, err := n.States[1].Execute(block)
		require.NoError(t, err)
	})

	n.CommitBlock(0, newTransferBetween(n, 0, 1, 1))
	execution, _ := n.States[1].Build(n.Root, ledger.Draft{Term: term, Deliveries: n.GetDeliveries(1)})
	n.FinalizeBlock(execution)
	require.True(t, stageAndRefute(t, n, term, 0, 1), "an applied credit makes room")
	require.False(t, stageAndRefute(t, n, term, 0, 1))
	require.True(t, stageAndRefute(t, n, protocol.NewTermNumber(2, 0), 0, stagingQuota), "a faulty leader does not limit its successor")
}

func TestS18ConfirmedCreditsNeverExhaustATermsStagingLimit(t *testing.T) {
	n := ledgertest.NewNetwork(stagingShardCount, 1, 0)
	for range 4 {
		start, _ := n.States[1].GetStreamEnds(0)
		claim := protocol.CreditClaim{Height: n.Root.GetHead(0).Height + 1}
		credits := slices.Repeat([]protocol.Payment{{Payee: n.Accounts[1][0].Address, Amount: 1}}, stagingQuota)
		staged := ledgertest.ForgeStagedDelivery(claim, 1, start, credits)
		execution, _ := n.States[1].Build(n.Root, ledger.Draft{Staged: []*protocol.StagedDelivery{staged}})
		require.Len(t, execution.Block.Body.Staged, 1)
		n.FinalizeBlock(execution)
		source := *n.Root.GetHead(0)
		source.Height, source.OutboxRoot = claim.Height, staged.OutboxRoot
		n.Root.AddBlock(ledgertest.RootInterval, &source)
	}
}

// A leader of the previous release stages without the limit, and members of both releases must vote alike.
func TestS26Version4HasNoStagingLimitForATerm(t *testing.T) {
	n, term := ledgertest.NewNetwork(stagingShardCount, 1, 0), protocol.NewTermNumber(1, 0)
	n.Root.Rules.Version = protocol.FirstProtocolVersion
	for range 4 {
		require.True(t, stageAndRefute(t, n, term, 0, stagingQuota))
	}
}
