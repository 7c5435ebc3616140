package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// After several failed terms, a leader has 6 s for a certificate. The members that return must not wait for that.
func TestS6RestartedMembersEndATermThatNeedsTheirVotes(t *testing.T) {
	longtest.SkipIfShort(t)
	n := startNetwork(t, time.Hour) // No rotation repairs the committee.
	members := n.getTerm().Committee.Members
	crashed := members[protocol.ShardQuorum(len(members))-1:]
	for _, id := range crashed {
		n.nodes[id].Crash()
	}
	n.runUntil(func() bool {
		return n.root.Shards[0].FailedTerms >= 4 && !slices.Contains(crashed, n.getTerm().Leader)
	}, 2*time.Minute)
	require.True(t, n.root.IsStalled(0))
	height := n.root.GetHead(0).Height
	for _, id := range crashed {
		n.startValidator(id)
	}
	n.runUntil(func() bool { return n.root.GetHead(0).Height > height }, 4*time.Second) // The root catch-up takes 2 s.
}
