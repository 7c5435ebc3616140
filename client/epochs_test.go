package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestS10EpochStateIsVerified(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	var expectedHash protocol.Hash
	f.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.waitUntil(func(simulation *querytest.Network) bool { return simulation.Chain.State.Epoch >= 3 })
	f.Do(func(simulation *querytest.Network) { expectedHash = simulation.Transitions[1].Proof.Header.StateHash })
	fetchState := func(epoch uint64) *salvorav1.GetEpochStateResponse {
		response, err := f.newHonestService().GetEpochState(f.ctx, &salvorav1.GetEpochStateRequest{Epoch: epoch})
		require.NoError(t, err)
		return response
	}
	stale, correct := fetchState(1), fetchState(2)

	for name, response := range map[string]*salvorav1.GetEpochStateResponse{
		"state of another epoch": stale,
		"seed of another epoch":  {State: correct.GetState(), Seed: stale.GetSeed()},
		"no seed":                {State: correct.GetState()},
	} {
		overrideUnary(f, salvorav1connect.LedgerServiceGetEpochStateProcedure,
			func(context.Context, *salvorav1.GetEpochStateRequest) (*salvorav1.GetEpochStateResponse, error) {
				return response, nil
			})
		_, err := f.newEntryClient(0).GetEpochState(f.newTimeout(300*time.Millisecond), 2)
		require.Error(t, err, name)
		state, err := f.newEntryClient(0, 1).GetEpochState(f.ctx, 2)
		require.NoError(t, err, name)
		require.Equal(t, expectedHash, state.Hash(), name)
	}

	first, err := f.newEntryClient(1).GetEpochState(f.ctx, 1)
	require.NoError(t, err)
	resumed := f.newClient(client.Options{Checkpoint: &client.Checkpoint{Network: first.Network, Epoch: 1, Committee: *first.Assignment.Root}})
	_, err = resumed.GetEpochState(f.ctx, 2)
	require.NoError(t, err)
	_, err = resumed.GetEpochState(f.ctx, 1)
	require.ErrorContains(t, err, "after the checkpoint's epoch 1")
}
