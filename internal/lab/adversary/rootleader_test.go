package adversary_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// Root leaders are never excluded, so each such run costs a view timeout of half a RootTimeout.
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
	// Consecutive faulty runs add their timeouts, which shows in the views that the next proposal skips.
	extraTimeoutCounts := map[protocol.Hash]int{}
	observeMessages(n, func(_ hosttest.Packet, proposal *simplex.Proposal) {
		header, assignment, faultyCount := &proposal.Block.Header, n.getRoot().Assignment, 0
		for run := (header.ParentView + 1).GetRun(); header.Epoch == assignment.Epoch && run < header.View.GetRun(); run++ {
			if n.isColluder(assignment.GetRootLeader(run)) {
				extraTimeoutCounts[header.Hash()] = faultyCount
				faultyCount++
			}
		}
	})
	maxLatency := n.runPayments(40 * time.Second)
	timeout := n.Genesis.Parameters.RootTimeout
	var limits []time.Duration // Of the payments that were sent during an extra timeout.
	for _, count := range extraTimeoutCounts {
		for delay := time.Duration(count) * timeout / 2; delay > 0; delay -= paymentInterval {
			limits = append(limits, timeout+delay)
		}
	}
	if hasConsecutiveFaultyRuns = len(limits) > 0; hasConsecutiveFaultyRuns {
		knownbug.Expect(t, "K29", func(t testing.TB) { require.Less(t, maxLatency, timeout) })
	}
	limits = append(limits, slices.Repeat([]time.Duration{timeout}, len(n.latencies)-len(limits))...)
	slices.Sort(limits)
	for index, latency := range slices.Sorted(slices.Values(n.latencies)) {
		require.Less(t, latency, limits[index])
	}
	return hasConsecutiveFaultyRuns
}
