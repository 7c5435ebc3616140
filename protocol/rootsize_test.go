package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestRootGrowsWithTheRegistry(t *testing.T) {
	parameters := protocol.DefaultParameters(64, 1, time.Minute)
	for _, parameters.RootSize = range []int{0, 64} {
		for _, validatorCount := range []int{64, 65, 200, 1000, 2000, 4000, protocol.MaxValidators} {
			risk := parameters.ComputeRisk(validatorCount, protocol.AssumedAttackerShare)
			require.LessOrEqual(t, risk.RootFork, protocol.MaxRootForkRisk, "%d validators", validatorCount)
			require.LessOrEqual(t, parameters.GetRootSize(validatorCount), min(validatorCount, 800))
		}
	}
	parameters.Development = true
	require.Equal(t, 64, parameters.GetRootSize(4000))
}
