package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestCreditWindowLimitsOnlyAdmissionToASlowShard(t *testing.T) {
	n := ledgertest.NewNetwork(3, 1, 0)
	n.CommitBlock(0, newBatches(n, n.Accounts[0][0], newPayments(n, 1, 4096, 1))...)
	transfer := newTransferBetween(n, 0, 1, 1)
	block := n.BuildBlock(0, transfer).Block
	require.Len(t, block.Body.Transfers, 1)

	n.Root.Slow = map[protocol.ShardID]bool{1: true, 2: true}
	require.ErrorIs(t, n.States[0].CheckAdmission(n.Root, transfer), ledger.ErrDestinationBusy)
	require.NoError(t, n.States[0].CheckAdmission(n.Root, newTransferBetween(n, 0, 2, 1)), "streams are independent")
	require.NoError(t, n.States[0].Validate(n.Root, block))
	_, err := n.States[0].Execute(block)
	require.NoError(t, err)

	n.CommitBlock(1)
	require.NoError(t, n.States[0].CheckAdmission(n.Root, transfer))
}
