package statesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newCohortNetwork returns a network whose members are spread over 4 cohorts, and one further validator.
func newCohortNetwork(t *testing.T, memberCount int) (n *testNetwork, members []*testValidator, joiner *testValidator) {
	n = newTestNetwork(t, 1, memberCount+1, memberCount, 0)
	n.root.Parameters.CohortCount = 4
	for id := range n.root.Validators {
		n.root.Validators[id].Cohort = id % 4
	}
	n.runEpochs(4, 2, n.validators[:memberCount]...)
	return n, n.validators[:memberCount], n.validators[memberCount]
}

func TestS16EachMemberKeepsOneCheckpoint(t *testing.T) {
	n, members, _ := newCohortNetwork(t, 12)
	writeCounts := make([]int, len(members))
	for range 4 {
		n.runEpochs(1, 2, members...)
		for index, member := range members {
			require.Len(t, member.listFiles(snapshotSuffix), 1)
			require.True(t, member.chain.store.hasAnySnapshot(n.getRecord().Checkpoints))
			if member.chain.store.findSnapshot(getNewestCheckpoint(n.getRecord()).Height) != nil {
				writeCounts[index]++
			}
		}
	}
	// These members never move, so a second write replaces the download.
	require.Equal(t, []int{4, 4, 4, 4, 2, 2, 2, 2, 2, 2, 2, 2}, writeCounts)
}

func TestSyncTrappedOneHonestPeerHoldsOnlyTheOldestCheckpoint(t *testing.T) {
	for _, behavior := range []sourceBehavior{
		{name: "silent", isSilent: true},
		{name: "refusing", alterChunk: func(_ *testNetwork, r *ChunkResponse) { r.Data = nil }},
		{name: "busy", alterChunk: func(_ *testNetwork, r *ChunkResponse) { r.Busy, r.Data = true, nil }},
		{name: "first chunk only", alterChunk: func(_ *testNetwork, r *ChunkResponse) {
			if r.Request.Index > 0 {
				r.Data = nil
			}
		}},
	} {
		for _, memberCount := range []int{12, 100} {
			t.Run(fmt.Sprintf("%s/%d", behavior.name, memberCount), func(t *testing.T) {
				n, members, joiner := newCohortNetwork(t, memberCount)
				honestIndex := slices.IndexFunc(members, func(member *testValidator) bool {
					return !member.chain.store.hasAnySnapshot(n.getRecord().Checkpoints[1:])
				})
				behavior.applyTo(slices.Delete(slices.Clone(members), honestIndex, honestIndex+1)...)
				joiner.openChain()
				start := joiner.service.loop.Elapsed()
				n.requireSynced(time.Duration(memberCount)*5*time.Second, joiner)
				t.Log("sync time", joiner.service.loop.Elapsed()-start)
			})
		}
	}
}
