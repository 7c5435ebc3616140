package migrate_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const format4Fixture = "format-4-changes"

func readExpectedLedger(t *testing.T, directory string) *export.Ledger {
	expected, err := export.ReadFile(storage.NewReadOnlyDirectory(filepath.Dir(directory)), "expected.ledger")
	require.NoError(t, err)
	return expected
}

func TestLedgerAndGatewayStoreOfFormat4OpenWhole(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	actual, err := exportCluster(t, directory)
	require.NoError(t, err)
	expected := readExpectedLedger(t, directory)
	for shard, end := range actual.ShardEnds {
		require.NotZero(t, end.Timestamp)
		expected.ShardEnds[shard].Timestamp = end.Timestamp // That release did not export it.
	}
	require.Equal(t, expected.Manifest, actual.Manifest)
	require.Equal(t, expected.Outcomes, actual.Outcomes)
	require.Equal(t, slices.Concat(expected.Accounts...), slices.Concat(actual.Accounts...))
	require.Equal(t, slices.Concat(expected.Holds...), slices.Concat(actual.Holds...))
	require.NotEmpty(t, actual.Holds)

	genesisPath, payer := filepath.Join(directory, genesis.FileName), protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	stored, err := migrate.ReadHistory(t.Context(), migrate.HistorySource{GenesisPath: genesisPath, GatewayDirectory: filepath.Join(directory, "gateway")}, payer)
	require.NoError(t, err)
	require.Empty(t, stored.MissingRanges)
	require.Equal(t, "invoice-1", string(stored.Events[len(stored.Events)-1].Transfer.Reference))
}

// publishMove returns the files that payers get from the documented export and import, and the exported ledger.
func publishMove(t *testing.T, request migrate.ExportRequest) (*wallet.Ledger, *export.Ledger) {
	_, err := migrate.WriteExport(t.Context(), request)
	require.NoError(t, err)
	readExport := func() *export.Ledger {
		exported, err := export.ReadFile(storage.NewReadOnlyDirectory(""), request.OutputPath)
		require.NoError(t, err)
		migrate.AddArchives(exported, migrate.GetExportArchivesPath(request.OutputPath))
		return exported
	}
	directory := filepath.Join(t.TempDir(), "network")
	network, err := migrate.Import(t.Context(), readExport(), migrate.Changes{}, directory)
	require.NoError(t, err)
	return wallet.NewLedger(nil, network, directory), readExport()
}

// requireAllDebits compares the published debits of some accounts that the load has used with their counts in exported.
func requireAllDebits(t *testing.T, published *wallet.Ledger, exported *export.Ledger) {
	counts := map[protocol.AccountKey]protocol.DebitIndex{}
	for record := range slices.Chunk(slices.Concat(exported.Accounts...), protocol.TableAccounts.GetLayout().RecordSize) {
		key, account := protocol.ParseAccountRecord(record)
		counts[key] = account.DebitCount
	}
	var payers []protocol.Address
	for index := range exported.DevelopmentAccountCount {
		payers = append(payers, protocol.DeriveDevelopmentKey(index).Public())
	}
	slices.SortStableFunc(payers, func(a, b protocol.Address) int { return int(counts[b.AccountKey()]) - int(counts[a.AccountKey()]) })
	for _, payer := range payers[:5] {
		debits, err := published.ReadEarlierDebits(t.Context(), payer)
		require.NoError(t, err)
		indices := map[protocol.DebitIndex]bool{}
		for _, debit := range debits {
			indices[debit.Index] = true
		}
		require.Len(t, indices, int(counts[payer.AccountKey()]))
	}
}

func TestMovePublishesEveryFinalBlock(t *testing.T) {
	t.Parallel()
	for name, removedSize := range map[string]int64{"killed": 0, "only the vote logs have the last root blocks": 4000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, format4Fixture)
			truncateRootBlocks(t, directory, removedSize)
			published, exported := publishMove(t, newExportRequest(t, directory, migrate.Overrides{}))
			requireAllDebits(t, published, exported)
		})
	}
}

func TestMoveStopsWithoutTheLastBlocksOfFormat4(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	exported := readExpectedLedger(t, directory)
	migrate.AddArchives(exported, migrate.GetExportArchivesPath(filepath.Join(directory, "../expected.ledger")))
	_, err := migrate.Import(t.Context(), exported, migrate.Changes{}, filepath.Join(t.TempDir(), "network"))
	require.ErrorIs(t, err, migrate.ErrUnknownOutcomes)
}

func TestRollbackNeedsNoStateOfAnInactiveShardAndAcceptsTheTrueRootHeight(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	request := newExportRequest(t, directory, migrate.Overrides{AcceptsLostPayments: true})
	*request.MinRootHeight = readExpectedLedger(t, directory).GetSource().RootHeight
	removePaths(t, directory, genesis.StateDirectoryName)
	for _, shardDirectory := range listPaths(t, directory, "validators/*/data/shards/*") {
		if filepath.Base(shardDirectory) != "0" {
			require.NoError(t, os.RemoveAll(shardDirectory))
			continue
		}
		path := slices.Max(listPaths(t, shardDirectory, "*.log"))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, max(info.Size()-6000, 0)))
	}
	published, exported := publishMove(t, request)
	require.Less(t, exported.GetSource().RootHeight, *request.MinRootHeight)
	requireAllDebits(t, published, exported)

	*request.MinRootHeight++
	request.OutputPath += "-2"
	_, err := migrate.WriteExport(t.Context(), request)
	require.ErrorContains(t, err, "add those of other validators")
}

func TestClusterKeepsAddedValidatorsAndReplacedKeys(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	network := convertCluster(t, directory, migrate.Changes{Fee: new(protocol.Amount(2))})
	migrated, err := cluster.Open(directory)
	require.NoError(t, err)
	require.Len(t, migrated.ListLocal(), 5)
	for index, info := range network.Validators {
		identity, err := migrated.Validators[index].ReadIdentity()
		require.NoError(t, err)
		require.Equal(t, info.Identity, identity)
	}
	joinerGenesis, err := protocol.ReadGenesis(filepath.Join(migrated.Validators[4].Directory, genesis.FileName))
	require.NoError(t, err)
	require.Equal(t, network.NetworkID(), joinerGenesis.NetworkID())
}

func TestExportReplaysArchivedBlocksThatNoShardDirectoryHas(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	removePaths(t, directory, "validators/*/data/shards")
	_, exported := publishMove(t, newExportRequest(t, directory, migrate.Overrides{AcceptsLostPayments: true}))
	const maxUnarchivedBlocks = protocol.MaxSegmentBlocks
	require.Greater(t, exported.ShardEnds[0].Height+maxUnarchivedBlocks, readExpectedLedger(t, directory).ShardEnds[0].Height)
}

// The proofs of the last segments are of a root block that the rollback undoes.
func TestRollbackPublishesTheKeptBlocksOfAnUndoneSegment(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, format4Fixture)
	removePaths(t, directory, "validators/*/data/shards")
	for _, path := range listPaths(t, directory, "validators/*/data/archive/segments/0-52?-*.segment") {
		filesystem, name := storage.NewUnlockedDirectory(filepath.Dir(path)), filepath.Base(path)
		data, err := storage.ReadFile(filesystem, name)
		require.NoError(t, err)
		var segment protocol.Segment
		require.NoError(t, codec.Decode(data, &segment))
		segment.Proof.Final.Root.Header.Height += 100
		require.NoError(t, storage.WriteFile(filesystem, name, codec.Encode(&segment)))
	}
	published, exported := publishMove(t, newExportRequest(t, directory, migrate.Overrides{AcceptsLostPayments: true}))
	require.EqualValues(t, 530, exported.ShardEnds[0].Height)
	requireAllDebits(t, published, exported)
}
