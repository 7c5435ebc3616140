package proposer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

func TestEstimatedRateCountsNoAbsentMember(t *testing.T) {
	root := rootchaintest.NewNetwork(1, 5, protocol.DefaultParameters(5, 1, time.Minute)).NewGenesisState()
	for id, capacity := range []reputation.Capacity{1000, 1000, 1000, 300, 300} {
		root.Validators[id].Capacity = capacity
	}
	term := root.Shards[0].Term
	term.Leader = 0
	require.Equal(t, 6000, proposer.EstimateRate(root, &term, []protocol.ValidatorID{4}))
	require.Equal(t, 1800, proposer.EstimateRate(root, &term, []protocol.ValidatorID{1}))
}
