package migrate_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy/legacytest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Each case leaves one trace of a network whose root chain and epoch markers are lost.
func TestMoveThatWouldLoseAConfirmedPaymentStops(t *testing.T) {
	longtest.SkipIfShort(t)
	traces := map[string]string{"a shard block in": "validators/*/data/shards", "the archive in": "validators/*/data/archive", "the gateway's store": "gateway"}
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		for expectedError, keptPattern := range traces {
			if name == "load" && expectedError == "the archive in" { // Format 1 has none.
				continue
			}
			t.Run(name+"/"+expectedError, func(t *testing.T) {
				t.Parallel()
				directory := extractCluster(t, name)
				for _, pattern := range []string{"validators/*/data/*", "validators/*/keys/*epoch*", "gateway"} {
					paths, _ := filepath.Glob(filepath.Join(directory, pattern))
					for _, path := range paths {
						if isKept, _ := filepath.Match(filepath.Join(directory, keptPattern), path); !isKept {
							require.NoError(t, os.RemoveAll(path))
						}
					}
				}
				expected := legacytest.HashFiles(t, directory)
				_, err := migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{})
				require.ErrorIs(t, err, migrate.ErrLaterBlocks)
				require.ErrorContains(t, err, expectedError)
				require.ErrorContains(t, err, "--accept-lost-payments")
				require.Equal(t, expected, legacytest.HashFiles(t, directory))

				network := convertCluster(t, directory, migrate.Changes{Overrides: migrate.Overrides{AcceptsLostPayments: true}})
				paid := readRecordedTransfer(t, filepath.Join(directory, "../paid-payment.json"))
				_, err = wallet.NewLedger(nil, network, directory).ResolveLegacyTransfer(t.Context(), paid, client.StatusSettled)
				require.ErrorIs(t, err, wallet.ErrPaymentLost)
			})
		}
	}
}

func TestExportOfTwoChainsOfAnOldFormatStops(t *testing.T) {
	t.Parallel()
	_, err := migrate.WriteExport(t.Context(), newExportRequest(t, extractCluster(t, "format-3-fork"), migrate.Overrides{AcceptsLostPayments: true}))
	require.ErrorIs(t, err, export.ErrTwoChains)
}

func TestExportOfFormat1WithPrunedOutcomesStopsOnce(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	request := newExportRequest(t, extractCluster(t, "first-epoch"), migrate.Overrides{})
	_, err := migrate.WriteExport(t.Context(), request)
	require.ErrorIs(t, err, migrate.ErrUnknownOutcomes)
	require.ErrorContains(t, err, "let payers finish their payments and payouts on the old network")
	require.NoFileExists(t, request.OutputPath)

	request.AcceptsUnknownOutcomes = true
	_, err = migrate.WriteExport(t.Context(), request)
	require.NoError(t, err)
	exported, err := export.ReadFile(storage.NewReadOnlyDirectory(""), request.OutputPath)
	require.NoError(t, err)
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{}, filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
}

func TestMoveWithoutTheArchiveOfPrunedOutcomesStops(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-3-membership")
	request := newExportRequest(t, directory, migrate.Overrides{})
	_, err := migrate.WriteExport(t.Context(), request)
	require.NoError(t, err)
	importFile := func(path, archivesPath string) error {
		exported, err := export.ReadFile(storage.NewReadOnlyDirectory(""), path)
		require.NoError(t, err)
		migrate.AddArchives(exported, archivesPath)
		_, err = migrate.Import(t.Context(), exported, migrate.Changes{}, filepath.Join(t.TempDir(), "network"))
		return err
	}
	for _, path := range []string{request.OutputPath, filepath.Join(directory, "../expected.ledger")} { // The second has version 1.
		require.NoError(t, importFile(path, migrate.GetExportArchivesPath(request.OutputPath)))
		require.ErrorIs(t, importFile(path, t.TempDir()), migrate.ErrUnknownOutcomes)
	}

	removePaths(t, directory, "validators/*/data/archive/segments/0-1-*")
	_, err = migrate.WriteExport(t.Context(), newExportRequest(t, directory, migrate.Overrides{}))
	require.ErrorIs(t, err, migrate.ErrUnknownOutcomes)
	require.ErrorContains(t, err, "add the archive/ of other validators")
}

func TestDebitCountsStartAtZeroAndSurviveTheNextMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	exported, err := exportCluster(t, extractCluster(t, "format-3-load"))
	require.NoError(t, err)
	listAccounts := func(ledger *export.Ledger) map[protocol.AccountKey]protocol.Account {
		accounts := map[protocol.AccountKey]protocol.Account{}
		for record := range slices.Chunk(slices.Concat(ledger.Accounts...), protocol.TableAccounts.GetLayout().RecordSize) {
			key, account := protocol.ParseAccountRecord(record)
			accounts[key] = account
		}
		return accounts
	}
	expected := listAccounts(exported)
	exported.Accounts = make([][]byte, protocol.SlotCount)
	for key, account := range expected {
		require.Zero(t, account.DebitCount)
		account.DebitCount = protocol.DebitIndex(key[1]) + 1
		expected[key], exported.Accounts[key.Slot()] = account, protocol.AppendAccountRecord(exported.Accounts[key.Slot()], key, account)
	}
	_, directory := importLedger(t, exported)
	request := migrate.ExportRequest{GenesisPath: filepath.Join(directory, genesis.FileName), OutputPath: filepath.Join(t.TempDir(), "export"), MinRootHeight: new(protocol.RootHeight)}
	_, err = migrate.WriteExport(t.Context(), request)
	require.NoError(t, err)
	second, err := export.ReadFile(storage.NewReadOnlyDirectory(""), request.OutputPath)
	require.NoError(t, err)
	require.Equal(t, expected, listAccounts(second))
}

func TestGenesisTimeFollowsTheLastBlock(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	exported, err := exportCluster(t, extractCluster(t, "format-3-load"))
	require.NoError(t, err)
	last, outputDirectory := exported.Timestamp.Time(), filepath.Join(t.TempDir(), "network")
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{Now: last.Add(time.Hour), GenesisTime: last}, outputDirectory)
	require.ErrorContains(t, err, "expected a time after the last root block")
	network, err := migrate.Import(t.Context(), exported, migrate.Changes{Now: last.Add(time.Hour)}, outputDirectory)
	require.NoError(t, err)
	require.Equal(t, exported.Timestamp+1, network.Timestamp)
}
