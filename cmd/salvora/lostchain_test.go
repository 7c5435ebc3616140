package main

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/protocol"
)

// forkCluster reverts the given validators, and runs them for three epochs beyond lostEpoch, which the stopped holder has reached.
func forkCluster(t *testing.T, c *cluster.Cluster, holder int, reverted []int) (n *openNetwork, lostEpoch protocol.Epoch) {
	var reverts []func()
	restartCluster(t, c, func() {
		for _, index := range reverted {
			reverts = append(reverts, takeDiskSnapshot(t, c.Validators[index].Directory))
		}
	})
	n = &openNetwork{c, t, apitest.NewClient(t, client.Options{Genesis: c.Genesis})}
	lostEpoch = n.awaitEpoch(func(*rootchain.State) bool { return true }).Epoch + 1
	n.waitForEpoch(c.Validators[holder].APIURL, lostEpoch)
	require.NoError(t, c.Kill(c.ListLocal()...))
	for _, revert := range reverts {
		revert()
	}
	require.NoError(t, c.Start(t.Context(), reverted...))
	n.waitForEpoch(c.Validators[reverted[0]].APIURL, lostEpoch+3)
	return n, lostEpoch
}

// The holder returns after the live chain has passed its head, and stays up through a restart of that chain.
func TestS25HolderOfALostChainIsNotReadyAndStopsNoPayment(t *testing.T) {
	t.Parallel()
	const holder, report = 0, "is of another chain.*move data_directory aside"
	directory, reverted := newClusterDirectory(t), []int{1, 2, 3}
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "4", "--committees", "1", "--accounts", "10", "--epoch", "1500ms", "--round", "100ms")
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	forkCluster(t, c, holder, reverted)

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

func TestS25ValidatorThatCopiesALostChainKeepsItAndBecomesReady(t *testing.T) {
	t.Parallel()
	t.Run("empty data", func(t *testing.T) { runCopiedChainTest(t, true) })
	t.Run("data from before the fork", func(t *testing.T) { runCopiedChainTest(t, false) })
}

// runCopiedChainTest lets one validator reach only the holder at first, because the others are paused.
func runCopiedChainTest(t *testing.T, isWiped bool) {
	t.Parallel()
	const holder, copier = 0, 1
	directory, reverted := newClusterDirectory(t), []int{1, 2, 3, 4, 5, 6}
	clitest.RunCommand(t, "cluster", "up", "--dir", directory, "--validators", "7", "--committees", "1", "--accounts", "10", "--epoch", "1500ms", "--round", "100ms")
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	backupDirectory := filepath.Join(t.TempDir(), "data")
	dataDirectory := filepath.Join(c.Validators[copier].Directory, "data")
	restartCluster(t, c, func() { require.NoError(t, os.CopyFS(backupDirectory, os.DirFS(dataDirectory))) })
	n, lostEpoch := forkCluster(t, c, holder, reverted)
	staleTime := time.Now().Add(receipt.DefaultMaxAge) // Until then, a client may take a lost block for the present.
	require.NoError(t, c.Start(t.Context(), holder))

	require.NoError(t, c.Kill(copier))
	require.NoError(t, os.RemoveAll(dataDirectory))
	if !isWiped {
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(backupDirectory)))
	}
	require.NoError(t, c.Signal(syscall.SIGSTOP, reverted[1:]...))
	require.NoError(t, c.Start(t.Context(), copier))
	n.waitForEpoch(c.Validators[copier].APIURL, lostEpoch)
	require.NoError(t, c.Signal(syscall.SIGCONT, reverted[1:]...))

	require.NoError(t, c.WaitReady(t.Context(), reverted...))
	require.DirExists(t, filepath.Join(dataDirectory, "lost-chains", "1", "root", "blocks"))
	require.NoDirExists(t, filepath.Join(dataDirectory, "lost-chains", "2"))
	require.NoDirExists(t, filepath.Join(c.Validators[holder].Directory, "data", "lost-chains"))
	time.Sleep(time.Until(staleTime))
	payerPath := filepath.Join(t.TempDir(), "payer.json")
	clitest.RunCommand(t, "key", "development", "--index", "1", "--out", payerPath)
	clitest.RunCommand(t, "pay", "--dir", directory, "--url", c.Validators[copier].APIURL, "--key", payerPath, "--to", getFixturePayee(), "--amount", "1")

	// The holder leads a new client through the lost transitions, which name the same committees as the live ones.
	ledger := apitest.NewClient(t, client.Options{Genesis: c.Genesis, URLs: []string{c.Validators[holder].APIURL, c.Validators[copier].APIURL}, DisableDirect: true})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = ledger.GetEpochState(ctx, lostEpoch) // The live validators may have pruned it.
	paid, err := ledger.Pay(t.Context(), protocol.DeriveDevelopmentKey(1), protocol.DeriveDevelopmentKey(2).Public(), 1)
	require.NoError(t, err)
	proof, err := ledger.ProvePayment(t.Context(), paid.Transfer)
	require.NoError(t, err)
	var transition protocol.EpochTransition
	require.NoError(t, codec.Decode(proof.Transitions[lostEpoch-1], &transition))
	require.NoError(t, ledger.CheckRootBlock(t.Context(), transition.Proof.Header.GetReference()))
}
