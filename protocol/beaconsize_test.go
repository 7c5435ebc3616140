package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestS14BeaconKeepsItsRiskBoundWhileANetworkGrows(t *testing.T) {
	for shardCount := 1; shardCount <= 2; shardCount++ {
		parameters := DefaultParameters(MinProductionValidators, shardCount, time.Hour)
		for count := MinProductionValidators; count <= 1000; count++ {
			require.LessOrEqual(t, parameters.computeBeaconRisk(count), MaxEpochRisk, "%d validators in %d committees", count, shardCount)
		}
	}
}
