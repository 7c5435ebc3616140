package rootengine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

func TestS5ConflictingLateVotesAreReportedOnce(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	signer, target := c.getLeader(1), c.getLeader(2)
	chain := target.engine.instance.chain
	require.True(t, c.RunUntil(func() bool { return chain.GetView() > 10 }, 4*runDuration))
	deliverVote := func(view protocol.View, hash byte) {
		vote := &simplex.Vote{Epoch: chain.Epoch, Statement: simplex.Statement{Kind: protocol.RootNotarize, View: view, Hash: protocol.Hash{hash}}}
		require.NoError(t, target.engine.routeMessage(signer.id, vote, 0, func(*instance) error { return nil }))
	}
	const unusedView = 1000
	deliverVote(1, 1)
	deliverVote(1, 1)
	deliverVote(unusedView, 2)
	require.Empty(t, target.conflictSigners)
	deliverVote(1, 2)
	deliverVote(1, 3)
	require.Equal(t, []protocol.ValidatorID{signer.id}, target.conflictSigners)
}
