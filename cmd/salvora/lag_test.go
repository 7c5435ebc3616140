package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// Each command is a new client, and so may read at a validator that lacks the result of the previous command.

// queryCluster opens directory again, because a migration may have replaced its genesis.
func queryCluster(t *testing.T, directory string) (*cluster.Cluster, *cluster.Status) {
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	return c, status
}

// newAfterFlag returns the flag that makes a read reflect the newest root block of any validator.
func newAfterFlag(t *testing.T, directory string) string {
	_, status := queryCluster(t, directory)
	index := slices.IndexFunc(status.Validators, func(v cluster.ValidatorStatus) bool { return v.Report.GetRootHeight() == status.RootHeight })
	var tokens []string
	for shard, head := range status.Validators[index].Report.GetShards() {
		tokens = append(tokens, receipt.NewHeightToken(protocol.RootHeight(status.RootHeight), protocol.ShardID(shard), protocol.Height(head.GetHeight())).String())
	}
	return "--after=" + strings.Join(tokens, ",")
}

// waitForLaggingValidators returns once each ready validator has the newest root block of any. It precedes commands without --after.
func waitForLaggingValidators(t *testing.T, directory string) {
	c, status := queryCluster(t, directory)
	isLagging := func(v cluster.ValidatorStatus) bool { return v.Ready && v.Report.GetRootHeight() < status.RootHeight }
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(c.QueryValidators(t.Context(), c.ListLocal()), isLagging)
	}, time.Minute, 50*time.Millisecond, "a validator lacks root height %d", status.RootHeight)
}
