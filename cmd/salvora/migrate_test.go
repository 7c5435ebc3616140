package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/offlinearchive"
	"github.com/salvora/salvora/protocol"
)

// fixture is an extracted directory of a released format.
type fixture string

func (f fixture) getPath(name string) string { return filepath.Join(string(f), name) }

func (f fixture) listDataDirectories() []string {
	return cluster.ListDataDirectories(f.getPath("cluster"), protocol.MaxValidators)
}

func getFixturePayee() string {
	return protocol.Address(protocol.DeriveDevelopmentKey(1).Public()).String()
}

// migrateToFreePorts migrates the fixture's cluster, whose own ports may be in use, and starts it.
func (f fixture) migrateToFreePorts(t *testing.T) *cluster.Cluster {
	directory, ports := f.getPath("cluster"), createCluster(t, 6) // Both have the keys of seed 0.
	exported, err := migrate.Export(t.Context(), f.getPath("cluster/genesis.json"), f.listDataDirectories())
	require.NoError(t, err)
	exported.Validators = ports.Genesis.Validators
	exported.Timestamp = protocol.NewTimestamp(time.Now().AddDate(-1, 0, 0))
	require.NoError(t, exported.WriteFile(storage.NewUnlockedDirectory(string(f)), "ledger.export"))
	for index, validator := range ports.Validators {
		require.NoError(t, os.Rename(filepath.Join(validator.Directory, "config.toml"), filepath.Join(directory, "validators", strconv.Itoa(index), "config.toml")))
	}
	clitest.RunCommand(t, "migrate", "--dir", directory, "--from", f.getPath("ledger.export"))
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Kill(c.ListLocal()...)) })
	clitest.RunCommand(t, "cluster", "up", "--dir", directory)
	return c
}

// auditBalances returns the balances at a root block that is newer than the call, because an audit's node may lag.
func auditBalances(t *testing.T, directory string) string {
	path, start := filepath.Join(t.TempDir(), "balances.csv"), time.Now()
	type report struct {
		AsOf time.Time `json:"as_of"`
	}
	for clitest.RunJSONCommand[report](t, "audit", "--genesis", getGenesisPath(directory), "--balances", path).AsOf.Before(start) {
		require.Less(t, time.Since(start), time.Minute, "no audit has reached a newer root block")
	}
	balances, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(balances)
}

func TestMigratedClusterContinuesAndMovesToAnotherGenesis(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	c := f.migrateToFreePorts(t)
	clitest.RunCommand(t, "bench", "--dir", c.Directory, "--workload", "uniform", "--rate", "100", "--duration", "5s", "--seed", "1")
	pay := []string{"pay", "--genesis", getGenesisPath(c.Directory), "--key", f.getPath("payer.json"), "--to", getFixturePayee(), "--amount", "3", "--record", f.getPath("new-payment.json")}
	clitest.RunCommand(t, append(pay, "--proof", f.getPath("new-proof.json"))...)
	expected := auditBalances(t, c.Directory)
	clitest.RequireFailure(t, "is from before a migration", "checkpoint", "--genesis", getGenesisPath(c.Directory), "--checkpoint", f.getPath("checkpoint.json"))
	require.Equal(t, false, clitest.RunJSONCommand[map[string]any](t, "migrate", "--dir", c.Directory)["migrated"])
	arguments := []string{"migrate", "--dir", c.Directory, "--committees", "1", "--fee", "0"}
	clitest.RequireFailure(t, "stop the network first", arguments...)

	g := &gatewayFixture{t: t, directory: c.Directory, address: "127.0.0.1:0"}
	g.startGateway()
	history := []string{"history", "--dir", c.Directory, "--gateway", "http://" + g.address, "--limit", "1000", getFixturePayee()}
	g.waitUntil("a whole history", func() bool { return strings.Contains(string(clitest.RunCommand(t, history...)), "Opening balance") })
	g.waitUntil("an archived segment", func() bool {
		paths, _ := filepath.Glob(f.getPath("cluster/validators/*/data/archive/segments/*.segment"))
		return len(paths) > 0
	})
	require.NoError(t, c.Kill(c.ListLocal()...))
	clitest.RequireFailure(t, "stop the gateway first", arguments...)
	require.NoError(t, errors.Join(g.process.Process.Signal(syscall.SIGTERM), g.process.Wait()))
	require.Equal(t, true, clitest.RunJSONCommand[map[string]any](t, arguments...)["migrated"])
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory, "--committees", "1")
	require.Equal(t, expected, auditBalances(t, c.Directory))
	g.startGateway()
	require.Regexp(t, `(?s)Before the migration:.*received 3 from.*received 7 from[^\n]*"invoice-1"`, string(clitest.RunCommand(t, history...)))
	require.Regexp(t, `^Before the migration:\n[^\n]*received 7 from[^\n]*"invoice-1"\n$`, string(clitest.RunCommand(t, append(history, "--reference", "invoice-1")...)))
	require.NoError(t, os.Truncate(getGenesisPath(cluster.GetPredecessorDirectory(c.Directory, c.Genesis.NetworkID())), 0))
	clitest.RequireFailure(t, "the transfers before the migration are not shown", history...)
	require.NotEmpty(t, legacytest.HashFiles(t, f.getPath("cluster/archives/"+c.Genesis.NetworkID().String()+"/segments")))
	clitest.RunCommand(t, append(pay, "--proof", f.getPath("late-proof.json"))...)
	for _, name := range []string{"proof.json", "new-proof.json", "late-proof.json"} {
		clitest.RunCommand(t, "verify", f.getPath(name), "--dir", c.Directory)
	}
}

func TestOrderIsPaidOnceAcrossAMoveAndStopsAfterOneThatLosesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	keyPath, home := filepath.Join(t.TempDir(), "payer.json"), t.TempDir()
	clitest.RunCommand(t, "key", "development", "--index", "0", "--out", keyPath)
	payOrder := func(name string) (string, error) {
		command := clitest.NewCommand(t, "pay", "--dir", c.Directory, "--key", keyPath, "--to", getFixturePayee(), "--amount", "3", "--idempotency-key", name)
		command.Env = append(command.Env, "HOME="+home, "XDG_CONFIG_HOME=", "TMPDIR="+home)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requirePaid := func(name string) {
		output, err := payOrder(name)
		require.NoError(t, err, output)
	}
	requirePaid("first")
	require.NoError(t, c.Kill(c.ListLocal()...))
	clitest.RunCommand(t, "migrate", "--dir", c.Directory, "--fee", "1")
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	require.NoError(t, errors.Join(os.RemoveAll(keyPath+".journal"), os.RemoveAll(home), os.Mkdir(home, 0o700)))
	requirePaid("first")
	requirePaid("second")
	require.Contains(t, auditBalances(t, c.Directory), fmt.Sprintf("\n1,%d\n", protocol.DevelopmentBalance+2*3))

	require.NoError(t, c.Kill(c.ListLocal()...))
	for _, directory := range cluster.ListDataDirectories(c.Directory, protocol.MaxValidators) {
		require.NoError(t, os.RemoveAll(directory))
	}
	clitest.RequireFailure(t, "the move would lose confirmed payments", "migrate", "--dir", c.Directory, "--fee", "2")
	clitest.RunCommand(t, "migrate", "--dir", c.Directory, "--fee", "2", "--accept-lost-payments")
	clitest.RunCommand(t, "cluster", "up", "--dir", c.Directory)
	output, err := payOrder("second")
	require.Error(t, err)
	require.Contains(t, output, "the order journal has payments of a lost chain")
}

func TestPaymentThatAMoveHasLostIsNotCalledExpired(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-3-load"))
	for _, directory := range f.listDataDirectories() {
		require.NoError(t, os.RemoveAll(directory))
	}
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"), "--accept-lost-payments")
	command := clitest.NewCommand(t, "pay", "--genesis", f.getPath("cluster/genesis.json"), "--key", f.getPath("payer.json"),
		"--to", getFixturePayee(), "--amount", "7", "--reference", "invoice-1", "--record", f.getPath("paid-payment.json"))
	output, err := command.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "Status: lost")
	require.NotContains(t, string(output), "expired")
}

func TestOldFormatIsRefusedWithItsUpgradeStep(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	expected := legacytest.HashFiles(t, string(f))
	for _, arguments := range [][]string{
		{"cluster", "up", "--dir", f.getPath("cluster")},
		{"validator", "--config", f.getPath("cluster/validators/0/config.toml")},
		{"gateway", "--dir", f.getPath("cluster"), "--listen", "127.0.0.1:0"},
		{"status", "--genesis", f.getPath("cluster/genesis.json")},
	} {
		clitest.RequireFailure(t, `genesis version is 1, expected 4. Convert a cluster with "salvora migrate --dir D"`, arguments...)
	}
	clitest.RunCommand(t, "cluster", "down", "--dir", f.getPath("cluster"))
	require.Equal(t, expected, legacytest.HashFiles(t, string(f)))
}

func TestOperatorsDeriveTheSameNetworkAsMigrate(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "move"))
	export := []string{"ledger", "export", "--genesis", f.getPath("cluster/genesis.json"), "--out", f.getPath("ledger.export")}
	clitest.RequireFailure(t, "pass --root-height", slices.Concat(export, f.listDataDirectories()[1:])...)
	export = slices.Concat(export, f.listDataDirectories())
	clitest.RequireFailure(t, "expected at least 1000", append(export, "--root-height", "1000")...)
	clitest.RunCommand(t, export...)
	imported := clitest.RunJSONCommand[map[string]any](t, "ledger", "import", f.getPath("ledger.export"), "--out", f.getPath("network"))
	require.Equal(t, imported["network"], clitest.RunJSONCommand[map[string]any](t, "migrate", "--dir", f.getPath("cluster"))["network"])
}

func TestImportPublishesTheArchiveOfTheExport(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-3-membership"))
	clitest.RunCommand(t, append([]string{"ledger", "export", "--root-height", "1", "--genesis", f.getPath("cluster/genesis.json"), "--out", f.getPath("ledger.export")}, f.listDataDirectories()...)...)
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	expected := legacytest.HashFiles(t, f.getPath("cluster/archives"))
	require.NoError(t, os.RemoveAll(f.getPath("cluster")))
	imported := clitest.RunJSONCommand[map[string]any](t, "ledger", "import", f.getPath("ledger.export"), "--out", f.getPath("network"))
	require.Equal(t, expected, legacytest.HashFiles(t, f.getPath("network/archives")))

	require.NoError(t, os.RemoveAll(f.getPath("ledger.export.archives")))
	arguments := []string{"ledger", "import", f.getPath("ledger.export"), "--out", f.getPath("other")}
	clitest.RequireFailure(t, "put the directory FILE.archives", arguments...)
	require.Equal(t, imported["network"], clitest.RunJSONCommand[map[string]any](t, append(arguments, "--accept-unknown-outcomes")...)["network"])
}

func TestProofFromTheOutcomesFileNeedsACommittedAndSignedTransfer(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	var record struct{ Transfer []byte }
	require.NoError(t, json.Unmarshal([]byte(readText(t, f.getPath("paid-payment.json"))), &record))
	transfer, verify := new(legacy.Transfer), []string{"verify", f.getPath("outcome.proof"), "--genesis", f.getPath("cluster/genesis.json")}
	require.NoError(t, codec.Decode(record.Transfer, transfer))
	writeProof := func() {
		text, err := json.Marshal(client.PaymentProof{Version: export.OutcomesProofVersion, Transfer: codec.Encode(transfer)})
		require.NoError(t, errors.Join(err, os.WriteFile(f.getPath("outcome.proof"), text, 0o600)))
	}
	writeProof()
	clitest.RunCommand(t, verify...)
	clitest.RequireFailure(t, "pass --genesis", "verify", f.getPath("outcome.proof"), "--checkpoint", f.getPath("checkpoint.json"))
	clear(transfer.Signature[:])
	writeProof()
	clitest.RequireFailure(t, "signature", verify...)
	transfer.Payments[0].Amount++
	transfer.Sign(protocol.DeriveDevelopmentKey(0))
	writeProof()
	clitest.RequireFailure(t, "the transfer is conflict", verify...)
	transfer.ID[0]++
	transfer.Sign(protocol.DeriveDevelopmentKey(0))
	writeProof()
	clitest.RequireFailure(t, "the transfer is expired", verify...)
}

func TestProofAndHistoryOfFormat1StayReadable(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	verify := []string{"verify", f.getPath("proof.json"), "--to", getFixturePayee(), "--amount", "7", "--reference", "invoice-1"}
	clitest.RunCommand(t, append(verify, "--genesis", f.getPath("cluster/genesis.json"))...)
	clitest.RunCommand(t, append(verify, "--checkpoint", f.getPath("checkpoint.json"))...)
	clitest.RequireFailure(t, "wrong network", append(verify, "--genesis", getGenesisPath(createCluster(t, 1).Directory))...)
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	clitest.RunCommand(t, append(verify, "--dir", f.getPath("cluster"))...)

	type event struct{ Status, Received, Reference string }
	history := clitest.RunJSONCommand[struct{ Events []event }](t, "ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee())
	require.Subset(t, history.Events, []event{{"committed", "7", "invoice-1"}, {"committed", "10", "paid-2"}})
}

func TestProofFromAfterTheExportNeedsItsPaymentInTheNewLedger(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	exported, err := migrate.Export(t.Context(), f.getPath("cluster/genesis.json"), f.listDataDirectories())
	require.NoError(t, err)
	source := exported.GetSource()
	source.RootHeight = 0
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{}, f.getPath("carried"))
	require.NoError(t, err)
	clitest.RunCommand(t, "verify", f.getPath("proof.json"), "--genesis", f.getPath("carried/genesis.json"))

	exported.Outcomes[0], source.OutcomesHash = nil, export.HashOutcomes(nil)
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{}, f.getPath("lost"))
	require.NoError(t, err)
	clitest.RequireFailure(t, "only up to root height 0", "verify", f.getPath("proof.json"), "--genesis", f.getPath("lost/genesis.json"))
}

func TestProofWithTooManyTransitionsVerifiesWithTheArchive(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	network, err := protocol.ReadGenesis(f.getPath("cluster/genesis.json"))
	require.NoError(t, err)
	predecessor := &network.Predecessors[0]
	archive, err := offlinearchive.Open(predecessor, offlinearchive.Source{Directories: []string{f.getPath("cluster/archives/" + predecessor.Network.String())}})
	require.NoError(t, err)
	transfer := new(export.Transfer)
	require.NoError(t, archive.VisitBlocks(t.Context(), func(protocol.SegmentRange) bool { return false }, func(block *export.Block) {
		for _, event := range block.Events {
			if event.Status == client.StatusCommitted && event.Transfer.ValidUntil > transfer.ValidUntil {
				transfer = event.Transfer
			}
		}
	}))
	writeProof := func(maxTransitionBytes int) (transitionBytes int) {
		proof, err := offlinearchive.NewSearcher(archive).ProvePayment(transfer, maxTransitionBytes)
		require.NoError(t, err)
		text, err := json.Marshal(proof)
		require.NoError(t, errors.Join(err, os.WriteFile(f.getPath("archived.proof"), text, 0o600)))
		return len(slices.Concat(proof.Transitions...))
	}
	verify := []string{"verify", f.getPath("archived.proof"), "--genesis", f.getPath("cluster/genesis.json")}
	byteCount := writeProof(math.MaxInt)
	require.Positive(t, byteCount)
	for byteCount > 0 {
		limit := byteCount - 1
		byteCount = writeProof(limit)
		require.LessOrEqual(t, byteCount, limit)
		clitest.RunCommand(t, verify...)
	}
	require.NoError(t, os.RemoveAll(f.getPath("cluster/archives")))
	clitest.RequireFailure(t, "which is published with the genesis file", verify...)
}
