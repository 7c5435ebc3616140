package migrate_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/cluster"
	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/command/wallet"
	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/protocol"
)

// archivedTransfer is an executed transfer in a validator's archive.
type archivedTransfer struct {
	*legacy.Transfer
	status client.Status
}

func readSegment(t *testing.T, path string) (*export.Segment, []byte) {
	data, err := storage.ReadFile(storage.NewReadOnlyDirectory(""), path)
	require.NoError(t, err)
	segment, err := legacy.ArchiveFormat{}.DecodeSegment(data)
	require.NoError(t, err)
	return segment, data
}

// listArchivedTransfers returns the first transfer of each block in the validators' archives.
func listArchivedTransfers(t *testing.T, directory string) map[protocol.Hash]archivedTransfer {
	transfers := map[protocol.Hash]archivedTransfer{}
	for _, path := range listPaths(t, directory, "validators/*/data/archive/segments/*.segment") {
		segment, _ := readSegment(t, path)
		for _, block := range segment.Blocks {
			if len(block.Events) > 0 && block.Events[0].Transfer != nil {
				transfer := new(legacy.Transfer)
				require.NoError(t, codec.Decode(segment.ProveTransfer(block.Events[0].Offset).Transfer, transfer))
				transfers[transfer.BodyHash()] = archivedTransfer{transfer, block.Events[0].Status}
			}
		}
	}
	require.NotEmpty(t, transfers)
	return transfers
}

func requireValidProof(t *testing.T, ledger *wallet.Ledger, source *protocol.Predecessor, transfer *legacy.Transfer) {
	proof, err := ledger.ProveLegacyPayment(t.Context(), transfer)
	require.NoError(t, err)
	require.Equal(t, codec.Encode(transfer), proof.Transfer)
	_, _, err = (*legacy.PaymentProof)(proof).Verify(source.Network, 0, source.FirstRoot)
	require.NoError(t, err)
}

// exportWithPrunedOutcomes exports the cluster as if its replay tables had pruned every outcome.
func exportWithPrunedOutcomes(t *testing.T, directory string) *export.Ledger {
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	source := exported.GetSource()
	exported.Outcomes[0], source.OutcomesHash, source.Watermark = nil, export.HashOutcomes(nil), exported.Timestamp.Add(time.Hour)
	return exported
}

// importLedger returns the payer's view of the new network, and the directory of its genesis.
func importLedger(t *testing.T, exported *export.Ledger) (*wallet.Ledger, string) {
	directory := filepath.Join(t.TempDir(), "network")
	network, err := migrate.Import(t.Context(), exported, migrate.Changes{Overrides: migrate.Overrides{AcceptsUnknownOutcomes: true}}, directory)
	require.NoError(t, err)
	return wallet.NewLedger(nil, network, directory), directory
}

// getOutcome returns client.StatusUnknown exactly if there is an error.
func getOutcome(t *testing.T, ledger *wallet.Ledger, transfer *legacy.Transfer) client.Status {
	status, err := ledger.ResolveLegacyTransfer(t.Context(), transfer, client.StatusUnknown)
	require.Equal(t, status == client.StatusUnknown, errors.Is(err, client.ErrOutcomeUnknown), err)
	return status
}

func signUnsentTransfer(network protocol.NetworkID, payerIndex uint64, validUntil protocol.Timestamp) *legacy.Transfer {
	key := protocol.DeriveDevelopmentKey(payerIndex)
	transfer := &legacy.Transfer{Network: network, Payer: key.Public(), ValidUntil: validUntil, Payments: []protocol.Payment{{Payee: key.Public(), Amount: 1}}}
	transfer.Sign(key)
	return transfer
}

func TestArchivedOutcomesAndProofsSurviveTwoMoves(t *testing.T) {
	longtest.SkipIfShort(t)
	// By fixture, a time before the stop that every shard has archived. An idle shard needs longer to fill a segment.
	for name, archivedAge := range map[string]time.Duration{
		"format-2-load": 8 * time.Second, "format-2-move": 8 * time.Second, "format-2-membership": time.Minute,
		"format-3-load": 8 * time.Second, "format-3-move": 8 * time.Second, "format-3-membership": time.Minute,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			transfers, exported := listArchivedTransfers(t, directory), exportWithPrunedOutcomes(t, directory)
			source := *exported.GetSource()
			_, firstDirectory := importLedger(t, exported)
			second, err := migrate.Export(t.Context(), filepath.Join(firstDirectory, genesis.FileName), nil)
			require.NoError(t, err)
			ledger, _ := importLedger(t, second)

			for _, archived := range transfers {
				require.Equal(t, archived.status, getOutcome(t, ledger, archived.Transfer))
				if archived.status == client.StatusCommitted {
					requireValidProof(t, ledger, &source, archived.Transfer)
					continue
				}
				_, err := ledger.ProveLegacyPayment(t.Context(), archived.Transfer)
				require.Error(t, err)
			}
			require.Equal(t, client.StatusUnknown, getOutcome(t, ledger, signUnsentTransfer(source.Network, 2, exported.Timestamp)), "the last blocks are not archived")
			require.Equal(t, client.StatusExpired, getOutcome(t, ledger, signUnsentTransfer(source.Network, 2, exported.Timestamp.Add(-archivedAge))))
		})
	}
}

func TestIncompleteArchiveNeverReportsAnExecutedTransferAsExpired(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-move")
	transfers := listArchivedTransfers(t, directory)
	exported := exportWithPrunedOutcomes(t, directory)
	_, networkDirectory := importLedger(t, exported)
	network, err := protocol.ReadGenesis(filepath.Join(networkDirectory, genesis.FileName))
	require.NoError(t, err)
	unknownCount := 0
	for _, path := range listPaths(t, networkDirectory, "archives/*/segments/*") {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, int64(len(data)/2)))
		ledger := wallet.NewLedger(nil, network, networkDirectory)
		for _, archived := range transfers {
			if status := getOutcome(t, ledger, archived.Transfer); status != archived.status {
				require.Equal(t, client.StatusUnknown, status)
				unknownCount++
			}
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.GreaterOrEqual(t, unknownCount, len(transfers)/2)
}

func TestExportReplacesAForgedSegmentWithAnotherHoldersCopy(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	transfers, files := listArchivedTransfers(t, directory), storage.NewUnlockedDirectory("")
	for _, path := range listPaths(t, directory, "validators/0/data/archive/segments/*.segment") {
		_, data := readSegment(t, path)
		data[len(data)-1] ^= 1 // In the signature of the root's certificate.
		require.NoError(t, storage.WriteFile(files, path, data))
	}
	exported := exportWithPrunedOutcomes(t, directory)
	ledger, _ := importLedger(t, exported)
	for _, archived := range transfers {
		if archived.status == client.StatusCommitted {
			requireValidProof(t, ledger, exported.GetSource(), archived.Transfer)
		}
	}
}

func TestBlockAfterTheExportProvesNoPayment(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	exported := exportWithPrunedOutcomes(t, directory)
	exported.GetSource().RootHeight = 1
	ledger, _ := importLedger(t, exported)
	for _, archived := range listArchivedTransfers(t, directory) {
		require.Equal(t, client.StatusUnknown, getOutcome(t, ledger, archived.Transfer))
	}
}

// A shard that has stalled prunes nothing, however far the other shards' watermarks advance.
func TestWatermarkOfAnotherSlotLeavesNoOutcomeUnknown(t *testing.T) {
	source := &export.Source{Manifest: export.Manifest{Predecessors: make([]protocol.Predecessor, 1)}, Shards: []*export.Shard{{}}}
	stalled, running := signUnsentTransfer(protocol.NetworkID{}, 0, 2000), signUnsentTransfer(protocol.NetworkID{}, 1, 2000)
	slots := &source.Shards[0].Slots
	slots[stalled.Payer.Slot()].Watermark, slots[running.Payer.Slot()].Watermark = 1999, 9000
	exported, err := export.Build(source)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, export.GetOutcomesFileName(protocol.NetworkID{})), exported.Outcomes[0], 0o600))
	outcomes, err := genesisfiles.ReadOutcomes(directory, exported.GetSource())
	require.NoError(t, err)
	require.Equal(t, client.StatusExpired, outcomes.GetStatus(stalled.Describe()))
	require.Equal(t, client.StatusPruned, outcomes.GetStatus(running.Describe()))
	stalled.ValidUntil--
	require.Equal(t, client.StatusPruned, outcomes.GetStatus(stalled.Describe()))
}

// migratePrunedPayment migrates a cluster of format 1, and returns a paid transfer whose outcome it had pruned.
func migratePrunedPayment(t *testing.T) (directory string, _ *protocol.Genesis, _ *legacy.Transfer) {
	directory = extractCluster(t, "first-epoch")
	return directory, convertCluster(t, directory, migrate.Changes{}), readRecordedTransfer(t, filepath.Join(directory, "../pruned-payment.json"))
}

func readRecordedTransfer(t *testing.T, path string) *legacy.Transfer {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	var record struct{ Transfer []byte }
	require.NoError(t, json.Unmarshal(text, &record))
	transfer := new(legacy.Transfer)
	require.NoError(t, codec.Decode(record.Transfer, transfer))
	return transfer
}

func TestPaymentOfFormat1WithoutItsBlockStopsWithTheNextStep(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory, network, transfer := migratePrunedPayment(t)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "predecessors")))
	_, err := wallet.NewLedger(nil, network, directory).ResolveLegacyTransfer(t.Context(), transfer, client.StatusUnknown)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "copy the old genesis.json there, with the store of a gateway")
}

// A payer that has only the published files follows the step that the error names.
func TestCopyOfAGatewayStoreResolvesPrunedTransfers(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, name := range []string{"load", "format-2-load", "format-3-load"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, name)
			exported, paid := exportWithPrunedOutcomes(t, directory), readRecordedTransfer(t, filepath.Join(directory, "../paid-payment.json"))
			exported.Archives = nil
			_, published := importLedger(t, exported)
			network, err := protocol.ReadGenesis(filepath.Join(published, genesis.FileName))
			require.NoError(t, err)
			transfers := []*legacy.Transfer{paid, signUnsentTransfer(paid.Network, 0, exported.Timestamp.Add(-8*time.Second)), signUnsentTransfer(paid.Network, 0, exported.Timestamp)}
			requireOutcomes := func(expected ...client.Status) {
				ledger := wallet.NewLedger(nil, network, published)
				for index, transfer := range transfers {
					require.Equal(t, expected[index], getOutcome(t, ledger, transfer), "transfer %d", index)
				}
			}
			requireOutcomes(client.StatusUnknown, client.StatusUnknown, client.StatusUnknown)
			for _, name := range []string{genesis.FileName, cluster.GatewayDirectoryName} {
				require.NoError(t, storage.MovePath(filepath.Join(directory, name), filepath.Join(cluster.GetPredecessorDirectory(published, paid.Network), name)))
			}
			requireOutcomes(client.StatusCommitted, client.StatusExpired, client.StatusUnknown)
		})
	}
}

func TestPaymentThatFormat1HasPrunedGetsItsOutcomeAfterAMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory, network, transfer := migratePrunedPayment(t)
	unsent := signUnsentTransfer(transfer.Network, 0, transfer.ValidUntil)
	requireOutcomes := func(expected ...client.Status) {
		t.Helper()
		ledger := wallet.NewLedger(nil, network, directory)
		require.Equal(t, expected, []client.Status{getOutcome(t, ledger, transfer), getOutcome(t, ledger, unsent)})
	}
	requireOutcomes(client.StatusCommitted, client.StatusExpired)

	network.Predecessors[0].RootHeight++ // The files lack the last root block, which is after the transfers' validity.
	requireOutcomes(client.StatusCommitted, client.StatusExpired)
	network.Predecessors[0].RootHeight -= 2 // The files have a root block that the move has lost.
	requireOutcomes(client.StatusUnknown, client.StatusUnknown)
	network.Predecessors[0].RootHeight++
	for _, pattern := range []string{"predecessors/*/validators/*/data/shards", "predecessors/*/gateway"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	requireOutcomes(client.StatusUnknown, client.StatusUnknown)
}

func TestExportReadsCopiesThatHoldOnlyAnArchive(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	genesisPath, transfers := filepath.Join(directory, genesis.FileName), listArchivedTransfers(t, directory)
	dataDirectories := listPaths(t, directory, "validators/*/data")
	var archiveCopies []string
	for _, dataDirectory := range dataDirectories {
		copyDirectory := t.TempDir()
		require.NoError(t, os.Rename(filepath.Join(dataDirectory, "archive"), filepath.Join(copyDirectory, "archive")))
		archiveCopies = append(archiveCopies, copyDirectory)
	}
	exported, err := migrate.Export(t.Context(), genesisPath, append(dataDirectories, archiveCopies...))
	require.NoError(t, err)
	ledger, _ := importLedger(t, exported)
	for _, archived := range transfers {
		if archived.status == client.StatusCommitted {
			proof, err := ledger.ProveLegacyPayment(t.Context(), archived.Transfer)
			require.NoError(t, err)
			require.NotEqualValues(t, export.OutcomesProofVersion, proof.Version)
		}
	}

	// Without a root chain, an export would hold the balances of the genesis.
	_, err = migrate.Export(t.Context(), genesisPath, archiveCopies)
	require.ErrorContains(t, err, "no data directory has root/")
	require.NoError(t, os.Mkdir(filepath.Join(archiveCopies[0], "root"), 0o700))
	request := migrate.ExportRequest{GenesisPath: genesisPath, DataDirectories: archiveCopies}
	_, err = migrate.WriteExport(t.Context(), request)
	require.ErrorIs(t, err, migrate.ErrLaterBlocks)
	request.AcceptsLostPayments = true
	_, err = migrate.WriteExport(t.Context(), request)
	require.ErrorContains(t, err, "pass --root-height")
}

func TestBodyWithAUsedIDIsAConflictAfterAMove(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	ledger, _ := importLedger(t, exported)
	keys := map[protocol.Address]uint64{}
	for index := range exported.DevelopmentAccountCount {
		keys[protocol.DeriveDevelopmentKey(index).Public()] = index
	}
	for _, archived := range listArchivedTransfers(t, directory) {
		other := signUnsentTransfer(archived.Network, keys[archived.Payer], archived.ValidUntil)
		require.Equal(t, client.StatusExpired, getOutcome(t, ledger, other))
		other.ID = archived.ID
		other.Sign(protocol.DeriveDevelopmentKey(keys[archived.Payer]))
		require.Equal(t, client.StatusConflict, getOutcome(t, ledger, other))
	}
}

func TestTruncatedTransitionsStopNoMoveAndLoseNoSegment(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-membership")
	transfers := listArchivedTransfers(t, directory)
	_, firstDirectory := importLedger(t, exportWithPrunedOutcomes(t, directory))
	path := listPaths(t, firstDirectory, "archives/*/transitions")[0]
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, size := range []int{len(intact) - 1, len(intact) / 2, 3, 0} {
		require.NoError(t, os.Truncate(path, int64(size)))
		second, err := migrate.Export(t.Context(), filepath.Join(firstDirectory, genesis.FileName), nil)
		require.NoError(t, err)
		ledger, secondDirectory := importLedger(t, second)
		require.Len(t, listPaths(t, secondDirectory, "archives/*/segments/*"), len(listPaths(t, firstDirectory, "archives/*/segments/*")))
		unknownCount := 0
		for _, archived := range transfers {
			if status, err := ledger.ResolveLegacyTransfer(t.Context(), archived.Transfer, client.StatusUnknown); status != archived.status {
				require.Equal(t, client.StatusUnknown, status)
				require.ErrorContains(t, err, `restore the archive's file "transitions"`)
				unknownCount++
			}
		}
		require.Positive(t, unknownCount)

		require.NoError(t, os.WriteFile(listPaths(t, secondDirectory, "archives/*/transitions")[0], intact, 0o600))
		network, err := protocol.ReadGenesis(filepath.Join(secondDirectory, genesis.FileName))
		require.NoError(t, err)
		ledger = wallet.NewLedger(nil, network, secondDirectory)
		for _, archived := range transfers {
			require.Equal(t, archived.status, getOutcome(t, ledger, archived.Transfer))
		}
	}
}

func TestOnlyMissingBlocksOfItsValidityPeriodLeaveATransferOfFormat1Unknown(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "load")
	network := convertCluster(t, directory, migrate.Changes{})
	old := &network.Predecessors[0]
	old.Watermark = network.Timestamp // As if the network had pruned every outcome.
	for _, path := range listPaths(t, directory, "predecessors/*/validators/*/data/shards") {
		require.NoError(t, os.RemoveAll(path))
	}
	readHistory := func() *migrate.History {
		history, err := migrate.ReadPredecessorHistory(t.Context(), network, directory, old.Network, protocol.DeriveDevelopmentKey(0).Public())
		require.NoError(t, err)
		return history
	}
	lost := readHistory().Events[0]
	// The gateway's record of stored heights then ends before the block of lost.
	db, err := pebble.Open(listPaths(t, directory, "predecessors/*/gateway")[0], nil)
	require.NoError(t, err)
	key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16([]byte{'c'}, uint16(lost.Shard)), 0)
	require.NoError(t, db.Set(key, binary.AppendUvarint(slices.Concat([]byte{1}, old.Network[:], []byte{1, 1}), uint64(lost.Offset.GetHeight()-1)), nil))
	require.NoError(t, db.Close())
	gaps := readHistory().MissingRanges
	require.Len(t, gaps, 1)
	require.NotZero(t, gaps[0].MinTime)

	ledger := wallet.NewLedger(nil, network, directory)
	for validUntil, expected := range map[protocol.Timestamp]client.Status{lost.Timestamp: client.StatusUnknown, gaps[0].MinTime - 1: client.StatusExpired} {
		require.Equal(t, expected, getOutcome(t, ledger, signUnsentTransfer(old.Network, 0, validUntil)))
	}
}
