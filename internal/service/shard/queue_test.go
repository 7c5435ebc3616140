package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The faulty validators of all other committees far outnumber one committee's members.
func TestL4LeaderSpendsNothingOnForwardsFromOtherCommittees(t *testing.T) {
	n := startNetwork(t, longEpoch)
	transfer := n.newTransfer()
	for _, member := range n.root.Shards[1].Term.Committee.Members {
		if !n.root.IsAssigned(member, 0) {
			n.forwardFrom(member, transfer)
		}
	}
	require.False(t, n.world.RunUntil(n.isSettled, 2*time.Second))
	n.forwardTransfer(transfer)
	n.runUntil(n.isSettled, 2*time.Second)
}
