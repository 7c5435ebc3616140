package adversary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

// Root leaders are never excluded, so each such run costs a view timeout of half a RootTimeout. A second one in a row costs less.
func TestRootLeadersThatNeverProposeCostOneViewTimeout(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); !checkSilentRootLeaders(t, seed); seed++ {
		require.Less(t, seed, uint64(20), "no schedule has consecutive faulty leaders")
	}
}

func checkSilentRootLeaders(t *testing.T, seed uint64) (hasConsecutiveFaultyRuns bool) {
	n := startNetwork(t, options{behaviors: []string{"never-propose"}, seed: seed})
	n.runUntil(func() bool { return n.getRoot().Epoch > 0 }, time.Minute)
	require.True(t, slices.ContainsFunc(n.getRoot().Assignment.RootLeaders, n.isColluder))
	observeMessages(n, func(_ hosttest.Packet, proposal *simplex.Proposal) {
		header, assignment, faultyCount := &proposal.Block.Header, n.getRoot().Assignment, 0
		for run := (header.ParentView + 1).GetRun(); header.Epoch == assignment.Epoch && run < header.View.GetRun(); run++ {
			if n.isColluder(assignment.GetRootLeader(run)) {
				faultyCount++
			}
		}
		hasConsecutiveFaultyRuns = hasConsecutiveFaultyRuns || faultyCount > 1
	})
	require.Less(t, n.runPayments(40*time.Second), n.Genesis.Parameters.RootTimeout)
	return hasConsecutiveFaultyRuns
}
