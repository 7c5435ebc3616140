package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/api/apitest"
)

// The holder returns after the live chain has passed its head, and stays up through a restart of that chain.
func TestS25HolderOfALostChainIsNotReadyAndStopsNoPayment(t *testing.T) {
	t.Parallel()
	const holder, report = 0, "is of another chain.*move data_directory aside"
	directory, reverted := newClusterDirectory(t), []int{1, 2, 3}
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "4", "--committees", "1", "--accounts", "10", "--epoch", "1500ms", "--round", "100ms")
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	var reverts []func()
	restartCluster(t, c, func() {
		for _, index := range reverted {
			reverts = append(reverts, takeDiskSnapshot(t, c.Validators[index].Directory))
		}
	})
	n := &openNetwork{c, t, apitest.NewClient(t, client.Options{Genesis: c.Genesis})}
	lostEpoch := n.awaitEpoch(func(*rootchain.State) bool { return true }).Epoch + 1
	n.waitForEpoch(c.Validators[holder].APIURL, lostEpoch)
	require.NoError(t, c.Kill(c.ListLocal()...))
	for _, revert := range reverts {
		revert()
	}
	require.NoError(t, c.Start(t.Context(), reverted...))
	n.waitForEpoch(c.Validators[reverted[0]].APIURL, lostEpoch+3)

	require.NoError(t, c.Start(t.Context(), holder))
	waitForResponse(t, c.Validators[holder].APIURL+"/ready", report)
	require.NoError(t, c.Kill(reverted...))
	require.NoError(t, c.Start(t.Context(), reverted...))
	require.NoError(t, c.WaitReady(t.Context(), reverted...))
	payerPath := filepath.Join(t.TempDir(), "payer.json")
	clitest.RunCommand(t, "key", "development", "--index", "1", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--dir", directory, "--key", payerPath, "--to", getFixturePayee(), "--amount", "1")
	waitForResponse(t, c.Validators[holder].APIURL+"/ready", report)
}
