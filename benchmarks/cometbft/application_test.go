package main

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/bench"
)

// The comparison is fair only if the application really checks signatures, balances and repetitions.
func TestApplicationPaysOnlyValidTransfersOnce(t *testing.T) {
	schedule := bench.Schedule{{Payer: 0, Payee: 1, Amount: initialBalance}, {Payer: 0, Payee: 1, Amount: 1}, {Payer: 1, Payee: 0, Amount: 2 * initialBalance}}
	transaction, err := signSchedule(t.Context(), schedule, 2)
	require.NoError(t, err)
	addresses, err := deriveAddresses(t.Context(), 2)
	require.NoError(t, err)
	app, altered := newApplication([]byte("self"), addresses), slices.Clone(transaction)
	altered[amountOffset]++

	prepared, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: [][]byte{altered, transaction}})
	require.NoError(t, err)
	require.Equal(t, [][]byte{transaction}, prepared.Txs)
	processed, err := app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Txs: [][]byte{altered}})
	require.NoError(t, err)
	require.Equal(t, abci.ResponseProcessProposal_REJECT, processed.Status)

	for _, expected := range [][]byte{{resultPaid, resultRejected, resultPaid}, {resultRejected, resultPaid, resultRejected}} {
		finalized, err := app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Txs: prepared.Txs, Time: time.Now()})
		require.NoError(t, err)
		require.Equal(t, expected, finalized.TxResults[0].Data)
	}
}
