package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/protocol"
)

// provedPayments pays getFixturePayee from development accounts, and keeps each proof under the order's name.
type provedPayments struct {
	t                           *testing.T
	clusterDirectory, directory string
}

func (p provedPayments) getPayArguments(name string, payerIndex, amount int) []string {
	keyPath := filepath.Join(p.directory, strconv.Itoa(payerIndex)+".json")
	if _, err := os.Stat(keyPath); err != nil {
		clitest.RunCommand(p.t, "key", "development", "--index", strconv.Itoa(payerIndex), "--out", keyPath)
	}
	return []string{"pay", "--dir", p.clusterDirectory, "--key", keyPath, "--to", getFixturePayee(), "--amount", strconv.Itoa(amount), "--idempotency-key", name}
}

func (p provedPayments) payOrder(name string, payerIndex, amount int) {
	clitest.RunCommand(p.t, append(p.getPayArguments(name, payerIndex, amount), "--proof", filepath.Join(p.directory, name))...)
}

func (p provedPayments) getVerifyArguments(name string, flags ...string) []string {
	return append([]string{"verify", filepath.Join(p.directory, name), "--dir", p.clusterDirectory}, flags...)
}

func (p provedPayments) getRootHeight(name string) protocol.RootHeight {
	return clitest.RunJSONCommand[struct {
		RootHeight protocol.RootHeight `json:"root_height"`
	}](p.t, p.getVerifyArguments(name)...).RootHeight
}

// listReceivedAmounts returns those of "ledger history", newest first.
func listReceivedAmounts(t *testing.T, flags ...string) (amounts []protocol.Amount) {
	type event struct{ Received protocol.Amount }
	for _, event := range clitest.RunJSONCommand[struct{ Events []event }](t, append([]string{"ledger", "history", getFixturePayee()}, flags...)...).Events {
		amounts = append(amounts, event.Received)
	}
	return amounts
}

func requireLostJournal(t *testing.T, payArguments []string) {
	output, err := clitest.NewCommand(t, payArguments...).CombinedOutput()
	require.EqualError(t, err, "exit status 3", "%s", output)
	require.Contains(t, string(output), "the order journal has payments of a lost chain")
}

func restartCluster(t *testing.T, c *cluster.Cluster, whileStopped func()) {
	require.NoError(t, c.Kill(c.ListLocal()...))
	whileStopped()
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
}

func TestS25MoveAcceptsNothingOfAChainThatAForkHasReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--validators", "4", "--committees", "1", "--epoch", "1m", "--round", "100ms")
	p := provedPayments{t, c.Directory, t.TempDir()}
	p.payOrder("common", 0, 3)
	var revert func()
	restartCluster(t, c, func() { revert = takeDiskSnapshot(t, filepath.Join(c.Directory, "validators")) })
	g := &gatewayFixture{t: t, directory: c.Directory, address: "127.0.0.1:0"}
	g.startGateway()
	p.payOrder("lost", 2, 250)
	g.waitUntil("the gateway has the payment", func() bool {
		output, _ := clitest.NewCommand(t, "history", "--dir", c.Directory, "--gateway", "http://"+g.address, getFixturePayee()).Output()
		return strings.Contains(string(output), "received 250")
	})
	require.NoError(t, errors.Join(g.process.Process.Signal(syscall.SIGTERM), g.process.Wait()))
	restartCluster(t, c, revert)
	// The second chain passes the first one's heights, so that only hashes tell them apart.
	lostHeight := p.getRootHeight("lost")
	g.waitUntil("a longer chain", func() bool { return getClusterStatus(t, c.Directory).RootHeight > uint64(lostHeight)+10 })
	// The same account pays with another journal, so that both chains have its first debit.
	expected, live := []protocol.Amount{3}, provedPayments{t, c.Directory, t.TempDir()}
	for index := range 8 {
		live.payOrder(fmt.Sprint("live-", index), 2, 5)
		expected = slices.Insert(expected, 0, 5)
	}
	restartCluster(t, c, func() { clitest.RunCommand(t, "migrate", "--dir", c.Directory, "--fee", "1") })

	t.Run("history", func(t *testing.T) { require.Equal(t, expected, listReceivedAmounts(t, "--dir", c.Directory)) })
	t.Run("journal", func(t *testing.T) {
		requireLostJournal(t, p.getPayArguments("lost", 2, 250))
	})
	t.Run("debits", func(t *testing.T) {
		require.NoError(t, os.RemoveAll(filepath.Join(p.directory, "2.json.journal")))
		clitest.RunCommand(t, p.getPayArguments("lost", 2, 250)...)
		clitest.RunCommand(t, p.getPayArguments("common", 0, 3)...)
		require.Contains(t, auditBalances(t, c.Directory), fmt.Sprintf("\n1,%d\n", protocol.DevelopmentBalance+3+8*5+250))
	})
	t.Run("proof", func(t *testing.T) {
		clitest.RequireFailure(t, "the payment is undone", p.getVerifyArguments("lost", "--online")...)
		// The ancestry alone decides, as it must once an outcome is pruned.
		require.NoError(t, os.Remove(filepath.Join(c.Directory, export.GetOutcomesFileName(c.Genesis.NetworkID()))))
		clitest.RequireFailure(t, "forked", p.getVerifyArguments("lost")...)
		clitest.RunCommand(t, p.getVerifyArguments("common", "--online")...)
		clitest.RunCommand(t, live.getVerifyArguments("live-0", "--online")...)

		require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "archives")))
		clitest.RequireFailure(t, "put the archives/ that the move has published", p.getVerifyArguments("lost", "--online")...)
		output, err := clitest.NewCommand(t, p.getVerifyArguments("common")...).CombinedOutput()
		require.NoError(t, err)
		require.Contains(t, string(output), "may be of a lost chain")
	})
}

func TestOnlineCheckOfAnOldFormatNeedsTheOutcome(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-3-load"))
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	verify := []string{"verify", f.getPath("proof.json"), "--genesis", f.getPath("cluster/genesis.json")}
	clitest.RunCommand(t, append(verify, "--online")...)
	paths, _ := filepath.Glob(f.getPath("cluster/*.outcomes"))
	require.NoError(t, os.Remove(paths[0]))
	clitest.RunCommand(t, verify...)
	clitest.RequireFailure(t, "does not commit to its ancestors", append(verify, "--online")...)
}

func TestMoveGoesBackToTheNewestRootBlockWithACopyOfEveryShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--epoch", "10m", "--round", "100ms")
	p, dataDirectories := provedPayments{t, c.Directory, t.TempDir()}, cluster.ListDataDirectories(c.Directory, protocol.MaxValidators)
	// The payer's shard loses its last blocks, whose credit the payee's shard has applied.
	getShard := func(index int) int {
		return int(protocol.Address(protocol.DeriveDevelopmentKey(uint64(index)).Public()).Slot()) % 2
	}
	payerIndex := 2
	for getShard(payerIndex) == getShard(1) {
		payerIndex++
	}
	p.payOrder("kept", payerIndex, 3)
	expected := auditBalances(t, c.Directory)
	var reverts []func()
	shardDirectories, _ := filepath.Glob(filepath.Join(c.Directory, "validators/*/data/shards", strconv.Itoa(getShard(payerIndex))))
	require.NotEmpty(t, shardDirectories)
	restartCluster(t, c, func() {
		for _, directory := range shardDirectories {
			reverts = append(reverts, takeDiskSnapshot(t, directory))
		}
	})
	p.payOrder("undone", payerIndex, 250)
	require.NoError(t, c.Kill(c.ListLocal()...))

	exportPath := filepath.Join(t.TempDir(), "export")
	exportArguments := append([]string{"ledger", "export", "--genesis", getGenesisPath(c.Directory), "--out", exportPath}, dataDirectories...)
	for _, revert := range reverts {
		revert()
	}
	// Without the genesis state, the shard has no state of any time.
	statePath := filepath.Join(c.Directory, "genesis-state")
	for _, path := range append(shardDirectories, statePath) {
		require.NoError(t, os.Rename(path, path+".hidden"))
	}
	clitest.RequireFailure(t, "pass backups of one time", append(exportArguments, "--accept-lost-payments")...)
	for _, path := range append(shardDirectories, statePath) {
		require.NoError(t, os.Rename(path+".hidden", path))
	}

	clitest.RequireFailure(t, "If no copy exists, pass --accept-lost-payments", "migrate", "--dir", c.Directory, "--fee", "1")
	output, err := clitest.NewCommand(t, append(exportArguments, "--accept-lost-payments")...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `undoes every payment up to root height \d+ .* of shard 0, .* of shard 1`, string(output))
	imported := clitest.RunJSONCommand[map[string]any](t, "ledger", "import", exportPath, "--out", filepath.Join(t.TempDir(), "network"))
	migrate := []string{"migrate", "--dir", c.Directory, "--from", exportPath}
	clitest.RequireFailure(t, "export again", migrate...)
	require.Equal(t, imported["network"], clitest.RunJSONCommand[map[string]any](t, append(migrate, "--accept-lost-payments")...)["network"])

	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	require.Equal(t, expected, auditBalances(t, c.Directory))
	require.Equal(t, []protocol.Amount{3}, listReceivedAmounts(t, "--dir", c.Directory))
	clitest.RunCommand(t, p.getVerifyArguments("kept", "--online")...)
	clitest.RequireFailure(t, "the payment is undone", p.getVerifyArguments("undone")...)
	requireLostJournal(t, p.getPayArguments("undone", payerIndex, 250))
	require.NoError(t, os.RemoveAll(filepath.Join(p.directory, strconv.Itoa(payerIndex)+".json.journal")))
	clitest.RunCommand(t, p.getPayArguments("kept", payerIndex, 3)...)
	clitest.RunCommand(t, p.getPayArguments("undone", payerIndex, 250)...)
	require.Contains(t, auditBalances(t, c.Directory), fmt.Sprintf("\n1,%d\n", protocol.DevelopmentBalance+3+250))
}

func TestMoveStopsAtDirectoriesOfTwoChains(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--validators", "5", "--committees", "1", "--epoch", "10m", "--round", "100ms")
	p, reverted := provedPayments{t, c.Directory, t.TempDir()}, c.ListLocal()[1:]
	var reverts []func()
	restartCluster(t, c, func() {
		for _, index := range reverted {
			reverts = append(reverts, takeDiskSnapshot(t, c.Validators[index].Directory))
		}
	})
	p.payOrder("lost", 0, 250)
	(&gatewayFixture{t: t}).waitUntil("a long first chain", func() bool { return getClusterStatus(t, c.Directory).RootHeight > 60 })
	require.NoError(t, c.Kill(c.ListLocal()...))
	exportPath, dataDirectories := filepath.Join(t.TempDir(), "export"), cluster.ListDataDirectories(c.Directory, protocol.MaxValidators)
	exportArguments := append([]string{"ledger", "export", "--genesis", getGenesisPath(c.Directory), "--out", exportPath}, dataDirectories...)
	clitest.RunCommand(t, exportArguments...)
	require.NoError(t, errors.Join(os.Rename(exportPath, exportPath+"-lost"), os.Rename(exportPath+".archives", exportPath+"-lost.archives")))
	for _, revert := range reverts {
		revert()
	}
	require.NoError(t, c.Start(t.Context(), reverted...))
	require.NoError(t, c.WaitReady(t.Context(), reverted...))
	p.payOrder("live", 2, 700)
	require.NoError(t, c.Kill(reverted...))

	migrate := []string{"migrate", "--dir", c.Directory, "--fee", "1"}
	clitest.RequireFailure(t, "two root chains", migrate...)
	clitest.RequireFailure(t, dataDirectories[0], append(exportArguments, "--accept-lost-payments")...)
	markers, _ := filepath.Glob(filepath.Join(c.Validators[0].Directory, "keys/*/*.epoch"))
	for _, path := range append(markers, dataDirectories[0]) {
		require.NoError(t, os.RemoveAll(path))
	}
	// The error depends on which chain is the longer one.
	output, err := clitest.NewCommand(t, append(migrate, "--from", exportPath+"-lost")...).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, "two root chains|export again", string(output))
	clitest.RunCommand(t, migrate...)
	require.Equal(t, []protocol.Amount{700}, listReceivedAmounts(t, "--dir", c.Directory))
}
