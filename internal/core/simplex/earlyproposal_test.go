package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestS5ConflictingEarlyProposalsAreReported(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	leader, target := c.getLeader(1), c.getLeader(2).engine.instance
	require.True(t, c.RunUntil(func() bool { return target.getLeader(target.current.view) == leader.id }, 2*time.Second))
	leader.isFaulty = true
	block := &protocol.RootBlock{Header: protocol.RootHeader{View: target.current.view + 1}}
	block.Header.BodyHash = block.Body.Hash()
	for timestamp := range protocol.Timestamp(2) {
		proposal := leader.alterProposal(&Proposal{Block: block}, func(header *protocol.RootHeader) { header.Timestamp = timestamp })
		require.NoError(t, target.handleProposal(leader.id, proposal))
	}
	require.True(t, target.conflicts.reporters[leader.id])
}

func TestUnboundedGrowthOfOwnEarlyProposals(t *testing.T) {
	c := startCluster(t, clusterOptions{memberCount: 4})
	target := c.validators[0].engine.instance
	view := target.current.view
	target.earlyProposals[view] = target.blocks.applied
	c.requireProgress(protocol.RootRunLength+1, 3*time.Second)
	require.NotContains(t, target.earlyProposals, view)
}
