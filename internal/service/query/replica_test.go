package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestLoadedReplicaRetainsOldStatesOnlyAfterALateRequest(t *testing.T) {
	network := ledgertest.NewNetwork(1, 1, 0)
	payer := network.Accounts[0][0]
	var r replica
	addBlocks := func(blockCount, transferCount int) {
		for range blockCount {
			transfers := make([]*protocol.Transfer, transferCount)
			for index := range transfers {
				transfers[index] = network.NewBatch(payer, protocol.Payment{Payee: payer.Address, Amount: 1})
			}
			execution := network.BuildBlock(0, transfers...)
			network.FinalizeBlock(execution)
			r.addState(execution.State)
		}
	}
	addBlocks(2*maxRetainedStates, 1)
	require.Len(t, r.states, maxRetainedStates)
	addBlocks(2, minCostlyReplayEntries/2)
	require.Len(t, r.states, minRetainedStates)
	require.Nil(t, r.findState(r.getState().Header().Height-minRetainedStates))
	addBlocks(maxRetainedStates, 0)
	require.Len(t, r.states, maxRetainedStates)
	addBlocks(extensionBlocks, 0)
	require.Len(t, r.states, minRetainedStates)
}
