package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestS17OnlyTheOwnerDebitsASlot(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	local, foreign := n.Accounts[0][0], n.Accounts[1][0]
	n.CommitBlock(0, n.NewTransfer(local, foreign.Address, 5))
	state, debit := n.States[0], n.NewTransfer(foreign, local.Address, 1)
	require.NoError(t, n.States[1].CheckAdmission(n.Root, debit))
	require.ErrorIs(t, state.CheckAdmission(n.Root, debit), ledger.ErrUnknownPayer)

	block := n.BuildBlock(0, n.NewTransfer(local, local.Address, 1)).Block
	block.Body.Transfers = []*protocol.Transfer{debit}
	block.Header.PayloadRoot, block.Header.PayloadSize = block.Body.ComputeHashAndSize()
	_, err := state.Execute(block)
	require.ErrorIs(t, err, ledger.ErrUnknownPayer)
}
