package main

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

type storedHistory struct {
	Events        []struct{ ID protocol.TransferID }
	MissingBlocks []export.BlockRange `json:"missing_blocks"`
}

func TestHistoryOfEachReleasedFormatHasEveryAcknowledgedTransfer(t *testing.T) {
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixture(legacytest.Extract(t, name))
			require.NoError(t, os.CopyFS(f.getPath("store"), os.DirFS(f.getPath("cluster/gateway"))))
			clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
			clitest.RequireFailure(t, "wrong network",
				"ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), "--data", f.getPath("store"), getFixturePayee())

			const checkedCount = 12
			var acknowledged []*legacy.Transfer
			for _, sent := range legacytest.ReadTransfers(t, string(f)) {
				if sent.IsAcknowledged {
					acknowledged = append(acknowledged, sent.Transfer)
				}
			}
			for _, transfer := range acknowledged[len(acknowledged)-checkedCount:] {
				history := clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), transfer.Payer.String())
				require.Contains(t, history.Events, struct{ ID protocol.TransferID }{transfer.ID})
			}
		})
	}
}

func TestHistoryCompletesAnEmptyStoreOrNamesTheMissingBlocks(t *testing.T) {
	t.Parallel()
	complete := readHistoryWithEmptyStore(t, fixture(legacytest.Extract(t, "format-2-load")))
	require.NotEmpty(t, complete.Events)
	require.Empty(t, complete.MissingBlocks)
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	for _, directory := range cluster.ListDataDirectories(f.getPath("cluster"), protocol.MaxValidators) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "archive")))
	}
	expected := []export.BlockRange{{Shard: 1, FirstHeight: 1, LastHeight: 118}} // The validators have pruned them.
	require.Equal(t, expected, readHistoryWithEmptyStore(t, f).MissingBlocks)
}

func TestHistoryWithoutAGatewayHasTheArchivedBlocks(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))
	payer := protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	history := clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), payer.String())
	require.Empty(t, history.MissingBlocks)
	require.Len(t, history.Events, 2, "the joiner's funds and the unclaimed deposit")
}

func TestConcurrentHistoriesShareAnOldStore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		f := fixture(legacytest.Extract(t, name))
		var readers errgroup.Group
		for range 12 {
			readers.Go(clitest.NewCommand(t, "ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), "--data", f.getPath("cluster/gateway"), getFixturePayee()).Run)
		}
		require.NoError(t, readers.Wait())
	}
}

func TestHistoryNamesANetworkWithoutFiles(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	second := clitest.RunJSONCommand[map[string]any](t, "migrate", "--dir", f.getPath("cluster"))["network"].(string)
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"), "--fee", "9")
	history := []string{"ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee()}
	clitest.RunCommand(t, history...)
	require.NoError(t, os.RemoveAll(f.getPath("cluster/predecessors/"+second)))
	clitest.RequireFailure(t, "the history lacks network "+second, history...)
}

func readHistoryWithEmptyStore(t *testing.T, f fixture) storedHistory {
	old, err := legacy.ReadGenesis(f.getPath("cluster/genesis.json"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(f.getPath("cluster/gateway")))
	store, err := pebble.Open(paymentstore.GetDatabasePath(f.getPath("cluster/gateway")), nil)
	require.NoError(t, err)
	for shard := range uint16(len(old.Shards)) { // Each has a record of format 2 without any stored height.
		key := append(binary.BigEndian.AppendUint16([]byte{'c'}, shard), make([]byte, 8)...)
		require.NoError(t, store.Set(key, slices.Concat([]byte{2}, old.Network[:], []byte{0, 0, 0}), nil))
	}
	require.NoError(t, store.Close())
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"))

	return clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee())
}

// migrateFromExport exports the cluster of f, lets editData change each data directory, and migrates from that export.
func migrateFromExport(t *testing.T, f fixture, editData func(dataDirectory string) error) {
	export := []string{"ledger", "export", "--genesis", f.getPath("cluster/genesis.json"), "--root-height", "1", "--out", f.getPath("export")}
	clitest.RunCommand(t, append(export, f.listDataDirectories()...)...)
	for _, directory := range f.listDataDirectories() {
		require.NoError(t, editData(directory))
	}
	clitest.RunCommand(t, "migrate", "--dir", f.getPath("cluster"), "--from", f.getPath("export"))
}

func removeLastRootBlocks(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "root/blocks/*.log"))
	if err != nil {
		return err
	}
	info, err := os.Stat(paths[len(paths)-1])
	if err != nil {
		return err
	}
	return errors.Join(os.Truncate(paths[len(paths)-1], max(info.Size()-4000, 0)), os.RemoveAll(filepath.Join(directory, "simplex")))
}

func TestHistoryFailsOnAHostWithoutTheLastBlocks(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for name, testCase := range map[string]struct {
		editData      func(dataDirectory string) error
		expectedError string
	}{
		"stopped early": {removeLastRootBlocks, "the history may lack the last transfers"},
		"gateway only":  {func(directory string) error { return os.RemoveAll(filepath.Dir(directory)) }, "the history may lack the last transfers"},
	} {
		t.Run(name, func(t *testing.T) {
			f := fixture(legacytest.Extract(t, "format-2-load"))
			migrateFromExport(t, f, testCase.editData)
			clitest.RequireFailure(t, testCase.expectedError, "ledger", "history", "--dir", f.getPath("cluster"), getFixturePayee())
		})
	}
}

func TestHistoryFailsWithoutAnyBlockOfAShard(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-load"))
	history := append(f.getHistoryArguments(getFixturePayee()), "--new-genesis", f.importNetwork(t, "network"))
	for _, directory := range f.listDataDirectories() {
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "archive")), os.RemoveAll(filepath.Join(directory, "shards/1"))))
	}
	require.NoError(t, os.RemoveAll(f.getPath("network/archives")))
	clitest.RequireFailure(t, "the history lacks heights 1 to", history...)
}

func (f fixture) getHistoryArguments(address string) []string {
	return slices.Clip(append([]string{"ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), address}, f.listDataDirectories()...))
}

// importNetwork returns the path of a genesis that continues the current data of f's cluster.
func (f fixture) importNetwork(t *testing.T, name string) string {
	export := []string{"ledger", "export", "--genesis", f.getPath("cluster/genesis.json"), "--root-height", "0", "--accept-lost-payments", "--out", f.getPath(name + ".export")}
	clitest.RunCommand(t, append(export, f.listDataDirectories()...)...)
	clitest.RunCommand(t, "ledger", "import", f.getPath(name+".export"), "--out", f.getPath(name))
	return getGenesisPath(f.getPath(name))
}

func TestHistoryFailsUnlessItsCopiesEndWhereTheNewGenesisContinues(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	current, stale := fixture(legacytest.Extract(t, "format-2-load")), fixture(legacytest.Extract(t, "format-2-load"))
	for _, directory := range stale.listDataDirectories() {
		require.NoError(t, removeLastRootBlocks(directory))
	}
	currentHistory, staleHistory := current.getHistoryArguments(getFixturePayee()), stale.getHistoryArguments(getFixturePayee())
	clitest.RequireFailure(t, "need --new-genesis", staleHistory...)
	genesisPath := current.importNetwork(t, "network")
	clitest.RunCommand(t, append(currentHistory, "--new-genesis", genesisPath)...)
	clitest.RequireFailure(t, "the history may lack the last transfers", append(staleHistory, "--new-genesis", genesisPath)...)
	clitest.RequireFailure(t, "continues it only up to", append(currentHistory, "--new-genesis", stale.importNetwork(t, "network"))...)
	clitest.RequireFailure(t, "does not continue", append(currentHistory, "--new-genesis", getGenesisPath(createCluster(t, 1).Directory))...)
}

func TestHistoryOmitsTheEventsOfAGatewayThatTheMoveHasLost(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "load"))
	history := append(f.getHistoryArguments(getFixturePayee()), "--data", f.getPath("cluster/gateway"), "--new-genesis")
	require.NotEmpty(t, clitest.RunJSONCommand[storedHistory](t, append(history, f.importNetwork(t, "complete"))...).Events)
	for _, directory := range f.listDataDirectories() { // As in backups from before the first block.
		require.NoError(t, errors.Join(os.RemoveAll(filepath.Dir(directory)), os.MkdirAll(filepath.Join(directory, "root"), 0o700)))
	}
	require.Empty(t, clitest.RunJSONCommand[storedHistory](t, append(history, f.importNetwork(t, "empty"))...).Events)
}

func TestHistoryReadsTheArchiveOfTheExport(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-membership"))
	migrateFromExport(t, f, func(directory string) error { return os.RemoveAll(filepath.Join(directory, "archive")) })
	payer := protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	history := clitest.RunJSONCommand[storedHistory](t, "ledger", "history", "--dir", f.getPath("cluster"), payer.String())
	require.Empty(t, history.MissingBlocks)
	require.Len(t, history.Events, 2)
}

func TestHistoryRefusesAPathWithoutValidatorData(t *testing.T) {
	t.Parallel()
	f := fixture(legacytest.Extract(t, "format-2-load"))
	clitest.RequireFailure(t, "is not the data directory of a validator",
		"ledger", "history", "--genesis", f.getPath("cluster/genesis.json"), getFixturePayee(), f.getPath("cluster/validators/0"))
}
