package migrate_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/migrate"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// writeEpochMarker writes the file of format 2 for an epoch alone, and that of format 3 if views follow.
func writeEpochMarker(t *testing.T, directory string, network protocol.NetworkID, epoch protocol.Epoch, views ...byte) {
	path := filepath.Join(directory, "validators/0/keys")
	if len(views) > 0 {
		path = filepath.Join(path, "epoch-markers")
	}
	keyDirectory := storage.NewUnlockedDirectory(path)
	data := append(binary.AppendUvarint([]byte{byte(2 + min(len(views), 1))}, uint64(epoch)), views...)
	require.NoError(t, storage.WriteFile(keyDirectory, fmt.Sprintf("%x-0.epoch", network[:8]), data))
}

func TestMigrationRefusesDataOlderThanAnEpochMarker(t *testing.T) {
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	writeEpochMarker(t, directory, exported.GetSource().Network, *exported.Epoch+1)
	_, err = migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{})
	require.ErrorContains(t, err, "restore the newest data directories")
	_, err = exportCluster(t, directory)
	require.ErrorContains(t, err, "restore the newest data directories")
}

func TestMigrationRefusesARollbackWithinOneEpoch(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	writeEpochMarker(t, directory, convertCluster(t, directory, migrate.Changes{}).NetworkID(), 0, 7, 0, 8)
	_, err := migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{CommitteeCount: 1})
	require.ErrorContains(t, err, "until view 7 of epoch 0")
}

func TestClusterThatStoppedBeforeItsFirstBlockMigrates(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	writeEpochMarker(t, directory, convertCluster(t, directory, migrate.Changes{}).NetworkID(), 0, 0, 0, 5) // It has voted until view 5.
	_, err := migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{CommitteeCount: 1})
	require.ErrorIs(t, err, migrate.ErrLaterBlocks, "the validator has lost its data directory")
	require.NoError(t, storage.WriteFile(storage.NewUnlockedDirectory(filepath.Join(directory, "validators/0/data/root")), "continuity", nil))
	require.Len(t, convertCluster(t, directory, migrate.Changes{CommitteeCount: 1}).Predecessors, 2)
}

func TestMigratedClusterRefusesAnotherExportOfItsPredecessor(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	convertCluster(t, directory, migrate.Changes{})
	_, err = migrate.ConvertCluster(t.Context(), directory, exported, migrate.Changes{})
	require.NoError(t, err)
	exported.GetSource().RootHeight++
	_, err = migrate.ConvertCluster(t.Context(), directory, exported, migrate.Changes{})
	require.ErrorContains(t, err, "already continues another one")
}

func TestEmptyDataDirectoryDoesNotReplaceTheRootHeight(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-load")
	exported, err := exportCluster(t, directory)
	require.NoError(t, err)
	genesisPath, paths := filepath.Join(directory, genesis.FileName), listPaths(t, directory, "validators/*/data")
	require.NoError(t, migrate.CheckAllDirectories(genesisPath, paths, exported))
	removePaths(t, paths[0], "*")
	require.NoError(t, os.Mkdir(filepath.Join(paths[0], "root"), 0o700))
	require.ErrorContains(t, migrate.CheckAllDirectories(genesisPath, paths, exported), "these 5 of the 6")
}

func TestImportRefusesAFutureTimeUnlessItIsReplaced(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	exported, err := exportCluster(t, extractCluster(t, "format-2-load"))
	require.NoError(t, err)
	now, outputDirectory := time.Now(), filepath.Join(t.TempDir(), "network")
	exported.Timestamp = protocol.NewTimestamp(now.Add(48 * time.Hour))
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{Now: now}, outputDirectory)
	require.ErrorContains(t, err, "--genesis-time")
	_, err = migrate.Import(t.Context(), exported, migrate.Changes{Now: now, GenesisTime: now.Add(time.Hour)}, outputDirectory)
	require.ErrorContains(t, err, "which is in the future")
	network, err := migrate.Import(t.Context(), exported, migrate.Changes{Now: now, GenesisTime: now}, outputDirectory)
	require.NoError(t, err)
	require.Equal(t, protocol.NewTimestamp(now), network.Timestamp)
}

func TestBanAndRemovalSurviveTwoMigrations(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	directory := extractCluster(t, "format-2-membership")
	lost, banned := protocol.Address(genesis.DeriveValidatorKeys(0, 0).Identity.Public()), protocol.Address(genesis.DeriveValidatorKeys(0, 2).Identity.Public())
	convertCluster(t, directory, migrate.Changes{RemovedValidators: []protocol.Address{lost}})
	exported, err := migrate.Export(t.Context(), filepath.Join(directory, genesis.FileName), nil)
	require.NoError(t, err)
	network, err := migrate.Import(t.Context(), exported, migrate.Changes{}, filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)

	root := schedule.NewGenesisState(network)
	_, isRegistered := root.FindIdentity(lost)
	require.False(t, isRegistered)
	id, isRegistered := root.FindIdentity(banned)
	require.True(t, isRegistered)
	_, hasSeat := root.Assignment.FindShard(id)
	require.False(t, hasSeat)
	require.ErrorContains(t, root.CheckMembershipRequest(&protocol.MembershipRequest{Info: root.Validators[id].ValidatorInfo}), "is banned")
}

func TestUnreadableRootLogStopsTheExport(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, name := range []string{"load", "format-2-load", "format-3-load", "current"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := extractCluster(t, cmp.Or(map[string]string{"current": "load"}[name], name))
			if name == "current" {
				convertCluster(t, directory, migrate.Changes{})
			}
			for _, log := range []string{"root/blocks", "simplex"} {
				// A link to itself fails to open, also for the superuser.
				path := filepath.Join(directory, "validators/0/data", log, storage.FormatNumberedName(99, ".log"))
				require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(path, path)))
				_, err := migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{CommitteeCount: 1})
				require.ErrorContains(t, err, "may hold the last root blocks")
				require.NoError(t, os.Remove(path))

				// A record with a valid checksum and an unknown version.
				logPath := t.TempDir()
				written, err := storage.OpenLog(storage.NewUnlockedDirectory(logPath), "log")
				require.NoError(t, err)
				_, err = written.Append(1, []byte{99})
				require.NoError(t, errors.Join(err, written.Sync(), written.Close()))
				require.NoError(t, os.Rename(listPaths(t, logPath, "log/*.log")[0], path))
				_, err = migrate.ConvertCluster(t.Context(), directory, nil, migrate.Changes{CommitteeCount: 1})
				require.ErrorContains(t, err, "may hold the last root blocks")
				require.NoError(t, os.Remove(path))
			}
		})
	}
}
