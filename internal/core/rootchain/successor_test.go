package rootchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

func TestLeaderDoesNotSucceedItselfAfterAllOthersResigned(t *testing.T) {
	c := rootchaintest.NewChain(rootchaintest.NewNetwork(1, 3, protocol.DefaultParameters(3, 1, time.Minute)))
	for range 2 {
		c.Commit(&protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{c.SignTimeout(0, c.State.Shards[0].Term.Leader)}})
	}
	require.EqualValues(t, 3, c.State.Shards[0].Term.Number)
	for c.State.Shards[0].Successor == nil {
		c.CommitHeaders(c.NewHeader(c.State.GetHead(0)))
	}
	require.NotEqual(t, c.State.Shards[0].Term.Leader, c.State.Shards[0].Successor.Leader)
}
