package migrate_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/protocol"
)

func extractCluster(t *testing.T, name string) string {
	return filepath.Join(legacytest.Extract(t, name), "cluster")
}

func listPaths(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths
}

func removePaths(t *testing.T, directory, pattern string) {
	for _, path := range listPaths(t, directory, pattern) {
		require.NoError(t, os.RemoveAll(path))
	}
}

func truncateRootBlocks(t *testing.T, directory string, removedSize int64) {
	for _, path := range listPaths(t, directory, "validators/*/data/root/blocks/*.log") {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, max(info.Size()-removedSize, 0)))
	}
}

func exportCluster(t *testing.T, directory string) (*export.Ledger, error) {
	return migrate.Export(t.Context(), filepath.Join(directory, genesis.FileName), listPaths(t, directory, "validators/*/data"))
}

func newExportRequest(t *testing.T, directory string, overrides migrate.Overrides) migrate.ExportRequest {
	return migrate.ExportRequest{
		GenesisPath: filepath.Join(directory, genesis.FileName), OutputPath: filepath.Join(t.TempDir(), "export"),
		DataDirectories: listPaths(t, directory, "validators/*/data"), MinRootHeight: new(protocol.RootHeight), Overrides: overrides,
	}
}

func convertCluster(t *testing.T, directory string, changes migrate.Changes) *protocol.Genesis {
	isReplaced, err := migrate.ConvertCluster(t.Context(), directory, nil, changes)
	require.NoError(t, err)
	require.True(t, isReplaced)
	c, err := cluster.Open(directory)
	require.NoError(t, err)
	return c.Genesis
}

func readBalances(t *testing.T, directory string, network *protocol.Genesis) map[protocol.AccountKey]protocol.Amount {
	balances := map[protocol.AccountKey]protocol.Amount{}
	for shard := range network.Shards {
		state, err := genesisfiles.ReadState(filepath.Join(directory, genesis.StateDirectoryName), network, protocol.ShardID(shard))
		require.NoError(t, err)
		for key, balance := range state.Accounts() {
			balances[key] = balance
		}
	}
	return balances
}

func getAccountKey(index uint64) protocol.AccountKey {
	return protocol.Address(protocol.DeriveDevelopmentKey(index).Public()).AccountKey()
}

func TestKilledClusterKeepsEveryAcknowledgedTransfer(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for name, fee := range map[string]protocol.Amount{"load": 1, "move": 0, "format-2-move": 0, "format-3-move": 0} {
		directory := extractCluster(t, name)
		network := convertCluster(t, directory, migrate.Changes{CommitteeCount: 3, Fee: new(protocol.Amount(5))})
		require.Len(t, network.Shards, 3)
		require.Len(t, network.Validators, 6)
		require.EqualValues(t, 5, network.Parameters.Fee)
		require.Equal(t, 200*protocol.DevelopmentBalance+6*network.Parameters.Bond, network.Supply)

		outcomes, err := genesisfiles.ReadOutcomes(directory, &network.Predecessors[0])
		require.NoError(t, err)
		changes, counts := map[protocol.AccountKey]protocol.Amount{}, map[receipt.Status]int{}
		for _, sent := range legacytest.ReadTransfers(t, filepath.Dir(directory)) {
			status, payer, payment := outcomes.GetStatus(sent.Transfer.Describe()), sent.Transfer.Payer.AccountKey(), sent.Transfer.Payments[0]
			require.True(t, status == receipt.StatusCommitted || !sent.IsAcknowledged, status)
			require.NotEqual(t, network.NetworkID(), sent.Transfer.Network)
			if counts[status]++; status != receipt.StatusExpired {
				changes[payer] -= fee
			}
			if status == receipt.StatusCommitted {
				changes[payer] -= payment.Amount
				changes[payment.Payee.AccountKey()] += payment.Amount
			}
		}
		require.Len(t, counts, 3, "the load has committed, rejected and unexecuted transfers")
		balances := readBalances(t, directory, network)
		for index := uint64(2); index < network.DevelopmentAccountCount; index++ {
			require.Equal(t, protocol.DevelopmentBalance+changes[getAccountKey(index)], balances[getAccountKey(index)], "%s: account %d", name, index)
		}
	}
}

func TestMigrationKeepsItsSourceAndRunsOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "load")
	original := legacytest.HashFiles(t, directory)
	network := convertCluster(t, directory, migrate.Changes{})
	require.Equal(t, original, legacytest.HashFiles(t, cluster.GetPredecessorDirectory(directory, network.Predecessors[0].Network)))

	migrated := legacytest.HashFiles(t, directory)
	isReplaced, err := migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{CommitteeCount: 2, AccountPrice: new(protocol.Amount)})
	require.NoError(t, err)
	require.False(t, isReplaced)
	require.Equal(t, migrated, legacytest.HashFiles(t, directory))
}

// hashMigratedFiles requires each first-start file to be valid, and gives it a zero hash, because it holds its own file ID.
func hashMigratedFiles(t *testing.T, directory string) map[string]protocol.Hash {
	hashes := legacytest.HashFiles(t, directory)
	for _, path := range listPaths(t, directory, "validators/*/data/first-start") {
		name, err := filepath.Rel(directory, path)
		require.NoError(t, err)
		require.True(t, node.IsFirstStartPermitted(filepath.Dir(path)), name)
		hashes[name] = protocol.Hash{}
	}
	return hashes
}

func TestMigrationContinuesAfterACrashAtEachRename(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "load")
	old := convertCluster(t, directory, migrate.Changes{}).Predecessors[0].Network
	expected := hashMigratedFiles(t, directory)
	var moves [][2]string
	for _, name := range []string{"genesis.json", "genesis-state", "validators", "gateway"} {
		moves = append(moves, [2]string{filepath.Join(directory, name), filepath.Join(cluster.GetPredecessorDirectory(directory, old), name)})
	}
	for _, name := range []string{export.GetOutcomesFileName(old), "validators", "genesis-state", "genesis.json"} {
		moves = append(moves, [2]string{filepath.Join(directory, "migration", name), filepath.Join(directory, name)})
	}
	for completedCount := range moves {
		for _, move := range slices.Backward(moves[completedCount:]) {
			require.NoError(t, storage.MovePath(move[1], move[0]))
		}
		_, err := cluster.Open(directory)
		require.ErrorContains(t, err, "salvora migrate")
		convertCluster(t, directory, migrate.Changes{})
		require.Equal(t, expected, hashMigratedFiles(t, directory), "after %d renames", completedCount)
	}
}

func TestExportNeedsOneIntactCopyOfEachPart(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		requireExportAfterDamage(t, extractCluster(t, name))
	}
}

func requireExportAfterDamage(t *testing.T, directory string) {
	expected, err := exportCluster(t, directory)
	require.NoError(t, err)

	// Final root blocks are not synced, so a power loss may leave the newest ones only in the vote logs.
	truncateRootBlocks(t, directory, 4000)
	for _, path := range listPaths(t, directory, "validators/0/data/shards/*/*") {
		require.NoError(t, os.Truncate(path, 3000))
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, "validators/0/data/root/checkpoint"), 3000))
	actual, err := exportCluster(t, directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRefusedMigrationChangesNothing(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for expectedError, prepare := range map[string]func(directory string) *export.Ledger{
		"read shard 1: no data directory holds": func(directory string) *export.Ledger {
			removePaths(t, directory, "validators/*/data/shards/1")
			return nil
		},
		"only 5 of the 6 validators": func(directory string) *export.Ledger {
			removePaths(t, directory, "validators/5")
			return nil
		},
		"shows that the network has run": func(directory string) *export.Ledger {
			removePaths(t, directory, "validators/*/data")
			return nil
		},
		"stop the network first": func(directory string) *export.Ledger {
			lock, err := storage.OpenDirectory(filepath.Join(directory, "validators/3/data"))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
			return nil
		},
		"export again": func(directory string) *export.Ledger {
			outdated, err := exportCluster(t, directory)
			require.NoError(t, err)
			outdated.GetSource().RootHeight--
			return outdated
		},
		"the export is of network": func(string) *export.Ledger {
			other, err := exportCluster(t, extractCluster(t, "move"))
			require.NoError(t, err)
			return other
		},
	} {
		directory := extractCluster(t, "load")
		exported := prepare(directory)
		expected := legacytest.HashFiles(t, directory)
		_, err := migrate.ConvertCluster(t.Context(), directory, exported, migrate.Changes{})
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, expected, legacytest.HashFiles(t, directory))
	}
}

func TestImportRefusesALedgerThatMissesTheSupply(t *testing.T) {
	t.Parallel()
	exported, err := exportCluster(t, extractCluster(t, "load"))
	require.NoError(t, err)
	exported.RewardPool++
	parent := t.TempDir()
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{}, filepath.Join(parent, "network"))
	require.ErrorContains(t, err, "the imported supply is")
	require.Empty(t, legacytest.HashFiles(t, parent))
}

func TestMigrationCarriesTheRegistryAndTheTreasury(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	const bond, fee, joinerFunds = 1000, 100, 1500
	for _, name := range []string{"membership", "first-epoch"} {
		directory := extractCluster(t, name)
		network := convertCluster(t, directory, migrate.Changes{})
		var expected, actual []protocol.Address
		for _, path := range append(listPaths(t, directory, "validators/*/keys/validator.json"), filepath.Join(directory, "../joiner/validator.json")) {
			secrets, err := keys.ReadValidator(path)
			require.NoError(t, err)
			expected = append(expected, secrets.Identity.Public())
		}
		for _, validator := range network.Validators {
			actual = append(actual, validator.Identity)
		}
		balances := readBalances(t, directory, network)
		exited, banned := protocol.Address(genesis.DeriveValidatorKeys(0, 1).Identity.Public()), protocol.Address(genesis.DeriveValidatorKeys(0, 2).Identity.Public())
		if name == "first-epoch" { // The joiner still waits for a seat, so its bond is refunded. The exit is only requested.
			require.EqualValues(t, joinerFunds-fee, balances[expected[9].AccountKey()])
			expected = expected[:9]
			require.Equal(t, []protocol.ValidatorID{protocol.ValidatorID(slices.Index(actual, exited))}, network.Membership.Exiting)
			require.Less(t, balances[exited.AccountKey()], protocol.Amount(bond))
		} else {
			require.NotContains(t, actual, exited)
			require.EqualValues(t, 1, balances[exited.AccountKey()]/bond, "its bond, and smaller rewards")
		}
		require.Equal(t, expected, actual)
		require.NotContains(t, actual, banned)
		require.Less(t, balances[banned.AccountKey()], protocol.Amount(bond))
		require.EqualValues(t, protocol.DevelopmentBalance-joinerFunds-2*fee, balances[getAccountKey(0)], "its deposit is refunded")

		outcomes, err := genesisfiles.ReadOutcomes(directory, &network.Predecessors[0])
		require.NoError(t, err)
		require.Equal(t, receipt.StatusPruned, outcomes.GetStatus((&legacy.Transfer{ValidUntil: network.Timestamp.Add(-150 * time.Second)}).Describe()))
		require.Equal(t, receipt.StatusExpired, outcomes.GetStatus((&legacy.Transfer{ValidUntil: network.Timestamp.Add(-59 * time.Second)}).Describe()))
	}
}

func TestExportBeforeAnyValidatorHasStoredTheNewEpoch(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, "load")
	expected, err := exportCluster(t, directory)
	require.NoError(t, err)
	for _, path := range listPaths(t, directory, "validators/*/data/root") {
		oldest, err := storage.ReadFile(storage.NewUnlockedDirectory(path), "checkpoint")
		require.NoError(t, err)
		require.NoError(t, storage.WriteFile(storage.NewUnlockedDirectory(path), "checkpoint", oldest))
	}
	actual, err := exportCluster(t, directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestClusterThatNeverRanMigrates(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, "move")
	removePaths(t, directory, "validators/*/data")
	balances := readBalances(t, directory, convertCluster(t, directory, migrate.Changes{}))
	require.Equal(t, slices.Repeat([]protocol.Amount{protocol.DevelopmentBalance}, 200), slices.Collect(maps.Values(balances)))
}

func TestExportHoldsTheSupplyAtEachStepOfASlotMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "move")
	removePaths(t, directory, "validators/*/data/simplex")
	heights := map[protocol.RootHeight]bool{}
	for len(heights) < 16 { // The move takes about 10 root blocks.
		exported, err := migrate.WriteExport(t.Context(), newExportRequest(t, directory, migrate.Overrides{AcceptsLostPayments: true}))
		require.NoError(t, err)
		require.Equal(t, 200, exported.CountAccounts())
		heights[exported.GetSource().RootHeight] = true
		truncateRootBlocks(t, directory, 1000)
	}
}
