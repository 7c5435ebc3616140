package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestS9CreditLimitDefersBatchesButServesEveryStream(t *testing.T) {
	n := ledgertest.NewNetwork(3, 1, 0)
	for range 5 {
		n.CommitBlock(0, newTransferBetween(n, 0, 1, 1))
		n.CommitBlock(2, newTransferBetween(n, 2, 1, 1))
	}
	deliveries := n.GetDeliveries(1)
	for _, expected := range [][]protocol.Position{{3, 0, 1}, {5, 0, 2}, {5, 0, 5}} {
		execution, _ := n.States[1].Build(n.Root, ledger.Draft{Deliveries: deliveries, CreditLimit: 3})
		require.NoError(t, verifyBlock(n.States[1], n.Root, execution.Block))
		require.Equal(t, expected, execution.Block.Header.Cursors)
		n.FinalizeBlock(execution)
	}
	requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+10)
}
