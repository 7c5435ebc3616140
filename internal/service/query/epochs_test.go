package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

func TestUnboundedGrowthEpochOpeningsArePruned(t *testing.T) {
	network := querytest.NewNetwork(t, querytest.Options{ValidatorCount: 2, ShardCount: 1})
	network.IsReshuffling = true
	for network.Chain.State.Epoch < 65 {
		network.RunRounds(1)
	}
	network.RunRounds(1)
	for epoch, expectedErr := range map[protocol.Epoch]error{1: query.ErrPruned, 2: nil, 65: nil, 66: query.ErrUnavailable} {
		opening, err := network.Nodes[0].Service.GetEpochOpening(epoch)
		require.ErrorIs(t, err, expectedErr, "epoch %d", epoch)
		if err == nil {
			require.Equal(t, network.Transitions[epoch-1].Proof.Header.StateHash, opening.Hash())
			require.NoError(t, opening.VerifyAssignmentSeed(opening.GetSeedSignature()))
		}
	}
}
