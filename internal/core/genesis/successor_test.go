package genesis_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

func TestSuccessorOfAProductionNetworkMayHaveFewerValidators(t *testing.T) {
	const validatorCount = protocol.MinProductionValidators * 2 / 3
	validateGenesis := func(shardCount int, predecessors ...protocol.Predecessor) error {
		development, err := genesis.NewDevelopment(genesis.Options{
			ValidatorCount: validatorCount, AccountCount: 1, Parameters: protocol.DefaultParameters(validatorCount, shardCount, time.Hour),
		})
		require.NoError(t, err)
		network := development.Genesis
		network.Parameters.Development, network.DevelopmentAccountCount, network.Predecessors = false, 0, predecessors
		return network.Validate()
	}
	require.ErrorIs(t, validateGenesis(1), protocol.ErrUnsafeCommittees)
	require.NoError(t, validateGenesis(1, protocol.Predecessor{}))
	require.ErrorIs(t, validateGenesis(8, protocol.Predecessor{}), protocol.ErrUnsafeCommittees)
}
