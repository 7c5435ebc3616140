package paymentstore

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// enableBlobFiles makes options those of the earlier releases, which wrote large values to blob files.
func enableBlobFiles(options *pebble.Options) {
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 100}
	}
}

const fileBlockCount = 40

// writeOverlappingTables returns a directory whose database has fileBlockCount blocks in each of tableCount tables and in its log.
func writeOverlappingTables(t *testing.T, tableCount int, hasBlobFiles bool) (f *fixture, intact string) {
	f, intact = newFixture(t, 1), t.TempDir()
	options := newOptions(f.store.Logger, func(error) {})
	options.DisableAutomaticCompactions = true
	if hasBlobFiles {
		enableBlobFiles(options)
	}
	db, err := pebble.Open(GetDatabasePath(intact), options)
	require.NoError(t, err)
	f.store = &Store{Config: f.store.Config, db: db, writeMutexes: f.store.writeMutexes}
	require.NoError(t, db.Set(newKey(tableCoverage, 0, 0), codec.Encode(new(coverage)), nil))
	for index := range tableCount + 1 {
		for range fileBlockCount / 4 {
			f.appendBlocks(0, 0, 4)
		}
		if index < tableCount {
			require.NoError(t, db.Flush())
		}
	}
	require.NoError(t, db.Close())
	return f, intact
}

func TestSeveralMissingTablesHideNoOtherTable(t *testing.T) {
	longtest.SkipIfShort(t)
	const tableCount = 4
	f, intact := writeOverlappingTables(t, tableCount, false)
	for missingSet := range 1 << tableCount {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
		paths, err := filepath.Glob(filepath.Join(GetDatabasePath(directory), "*.sst"))
		require.NoError(t, err)
		require.Len(t, paths, tableCount)
		expectedCount := len(f.blocks)
		for index, path := range paths {
			if missingSet>>index&1 == 1 {
				require.NoError(t, os.Remove(path))
				expectedCount -= fileBlockCount
			}
		}
		require.Equal(t, expectedCount, countSalvagedBlocks(t, directory, 0), "missing tables %04b", missingSet)
	}
}

func TestDamageLosesOnlyTheBlocksOfItsFile(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Run("this release", func(t *testing.T) { damageEachFile(t, false) })
	t.Run("blob files", func(t *testing.T) { damageEachFile(t, true) })
}

// damageEachFile bounds the lost blocks for each file of a database whose tables overlap.
func damageEachFile(t *testing.T, hasBlobFiles bool) {
	f, intact := writeOverlappingTables(t, 3, hasBlobFiles)
	entries, err := os.ReadDir(GetDatabasePath(intact))
	require.NoError(t, err)
	require.Equal(t, hasBlobFiles, slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return filepath.Ext(entry.Name()) == ".blob" }))

	for _, entry := range entries {
		original, err := os.ReadFile(filepath.Join(GetDatabasePath(intact), entry.Name()))
		require.NoError(t, err)
		if len(original) == 0 {
			continue
		}
		countLostBlocks := func(data []byte) int {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
			if path := filepath.Join(GetDatabasePath(directory), entry.Name()); data == nil {
				require.NoError(t, os.Remove(path))
			} else {
				require.NoError(t, os.WriteFile(path, data, 0o600))
			}
			return len(f.blocks) - countSalvagedBlocks(t, directory, 0)
		}
		extension := filepath.Ext(entry.Name())
		maxLostCounts := map[string]int{".sst": fileBlockCount, ".blob": fileBlockCount}
		for _, offset := range []int{5, len(original) / 2, len(original) - 1} {
			data := slices.Clone(original)
			data[offset] ^= 1
			assert.LessOrEqual(t, countLostBlocks(data), maxLostCounts[extension], "a flipped bit at offset %d of %s", offset, entry.Name())
		}
		clear(original[len(original)/2:])
		maxLostCounts[".log"] = fileBlockCount
		assert.LessOrEqual(t, countLostBlocks(original), maxLostCounts[extension], "the zeroed half of %s", entry.Name())
		assert.LessOrEqual(t, countLostBlocks(nil), maxLostCounts[extension], "without %s", entry.Name())
	}
}

func TestDamagedManifestIsReportedAndLosesNoBlock(t *testing.T) {
	f := newFixture(t, 1)
	config := f.store.Config
	config.Directory = t.TempDir()
	for range 3 { // Each start writes a new manifest.
		var err error
		f.store, err = Open(config)
		require.NoError(t, err)
		for range 4 {
			f.appendBlocks(1, 0, 8) // Open checks the blocks of shard 0 by itself.
			require.NoError(t, f.store.db.Flush())
		}
		require.NoError(t, f.store.Close())
	}
	manifests, err := filepath.Glob(filepath.Join(GetDatabasePath(config.Directory), manifestPrefix+"*"))
	require.NoError(t, err)
	replicas, err := filepath.Glob(getReplicaPath(filepath.Join(GetDatabasePath(config.Directory), manifestPrefix+"*")))
	require.NoError(t, err)
	require.LessOrEqual(t, len(replicas), len(manifests), "a replica is removed with its manifest")
	original, err := os.ReadFile(slices.Max(manifests))
	require.NoError(t, err)

	for name, damageFile := range map[string]func(path string) error{
		"removed":   os.Remove,
		"empty":     func(path string) error { return os.Truncate(path, 0) },
		"truncated": func(path string) error { return os.Truncate(path, int64(len(original)-1)) },
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, len(original)), 0o600) },
		"both copies at different offsets": func(path string) error {
			return errors.Join(
				os.WriteFile(path, slices.Concat(make([]byte, 16), original[16:]), 0o600),
				os.WriteFile(getReplicaPath(path), original[:len(original)-1], 0o600))
		},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(config.Directory)))
		require.NoError(t, damageFile(filepath.Join(GetDatabasePath(directory), filepath.Base(slices.Max(manifests)))))
		_, err := openStore(directory, protocol.NetworkID{})
		require.ErrorIs(t, err, ErrDamaged, name)
		require.Equal(t, len(f.blocks), countSalvagedBlocks(t, directory, 1), name)
	}
}

func TestUnreadableBlobFileIsReportedAsDamage(t *testing.T) {
	f := newFixture(t, 1)
	config := f.store.Config
	config.Directory = t.TempDir()
	var err error
	f.store, err = Open(config)
	require.NoError(t, err)
	require.NoError(t, f.store.db.Close())
	options := newOptions(config.Logger, func(error) {})
	enableBlobFiles(options)
	f.store.db, err = pebble.Open(GetDatabasePath(config.Directory), options)
	require.NoError(t, err)
	segment := newSegment(&protocol.ShardBlock{Header: protocol.ShardHeader{Height: 1}})
	segment.Proof.Final.Root.Descendants = make([]protocol.RootHeader, 8) // A large record goes to a blob file.
	require.NoError(t, errors.Join(f.store.AddSegment(segment), f.store.db.Flush(), f.store.Close()))
	paths, err := filepath.Glob(filepath.Join(GetDatabasePath(config.Directory), "*.blob"))
	require.NoError(t, err)
	require.Len(t, paths, 1)

	intact := t.TempDir()
	require.NoError(t, os.CopyFS(intact, os.DirFS(config.Directory)))
	db, err := OpenStoppedDatabase(GetDatabasePath(intact))
	require.NoError(t, err)
	proof, err := readBlockProof(db, 0, 1)
	require.NoError(t, errors.Join(err, db.Close()))
	require.Len(t, proof.Final.Root.Descendants, 8)

	require.NoError(t, os.Truncate(paths[0], 0))
	store, err := Open(config)
	require.NoError(t, err)
	assert.ErrorIs(t, store.PruneBlocks(0, 8), ErrDamaged)
	require.NoError(t, store.Close())

	require.NoError(t, os.Remove(paths[0]))
	_, err = Open(config)
	require.ErrorIs(t, err, ErrDamaged)
	_, _, err = ReadHistory(config.Directory, config.Network, shardCount, nil, protocol.Address{})
	require.ErrorIs(t, err, ErrDamaged)
	require.Zero(t, countSalvagedBlocks(t, config.Directory, 0))
}

// A crash can leave an obsolete blob file in the directory.
func TestObsoleteBlobFileHidesNoMissingOne(t *testing.T) {
	f, directory := writeOverlappingTables(t, 3, true)
	paths, err := filepath.Glob(filepath.Join(GetDatabasePath(directory), "*.blob"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(paths[1], filepath.Join(GetDatabasePath(directory), "000900.blob")))
	_, err = OpenStoppedDatabase(GetDatabasePath(directory))
	assert.ErrorIs(t, err, ErrDamaged)
	assert.ErrorContains(t, err, paths[1])
	blockCount := countSalvagedBlocks(t, directory, 0)
	require.Less(t, blockCount, len(f.blocks))
	require.GreaterOrEqual(t, blockCount, len(f.blocks)-fileBlockCount)
}

// A rewritten blob file keeps its id and gets another name.
func TestRewrittenBlobFileIsFoundByItsNewName(t *testing.T) {
	directory, rewrites := t.TempDir(), make(chan error, 1)
	options := newOptions(slog.New(slog.DiscardHandler), func(error) {})
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 0.2}
	}
	options.EventListener.BlobFileRewriteEnd = func(info pebble.BlobFileRewriteInfo) { rewrites <- info.Err }
	db, err := pebble.Open(directory, options)
	require.NoError(t, err)
	for key := range byte(100) {
		require.NoError(t, db.Set([]byte{key}, make([]byte, 1024), nil))
	}
	require.NoError(t, db.Flush())
	originals, err := filepath.Glob(filepath.Join(directory, "*.blob"))
	require.NoError(t, err)
	for key := range byte(90) {
		require.NoError(t, db.Delete([]byte{key}, nil))
	}
	require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{100}, false))
	select {
	case err := <-rewrites:
		require.NoError(t, errors.Join(err, db.Close()))
	case <-time.After(time.Minute):
		t.Fatal("Pebble has rewritten no blob file")
	}
	db, err = OpenStoppedDatabase(directory)
	require.NoError(t, err)
	require.NoError(t, db.Close())

	paths, err := filepath.Glob(filepath.Join(directory, "*.blob"))
	require.NoError(t, err)
	rewritten := slices.Max(paths)
	require.NotContains(t, originals, rewritten)
	require.NoError(t, os.Rename(rewritten, originals[0]))
	_, err = OpenStoppedDatabase(directory)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, rewritten)
}

func countSalvagedBlocks(t *testing.T, directory string, shard protocol.ShardID) (blockCount int) {
	require.NoError(t, Quarantine(directory))
	store, err := openStore(directory, protocol.NetworkID{})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.SalvageBlocks(t.Context()))
	stored, err := readCoverage(store.db, shard)
	require.NoError(t, err)
	for _, heights := range stored.ranges {
		blockCount += int(heights.last - heights.first + 1)
	}
	return blockCount
}

func TestFlippedBitInAnyFileIsHarmlessOrReportedAndSalvaged(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t, 1)
	const flushCount, flushBlocks = 3, 60
	for range flushCount {
		for range flushBlocks / 4 {
			f.appendBlocks(0, 0, 4)
		}
		require.NoError(t, f.store.db.Flush())
	}
	f.appendBlocks(0, 0, 1)
	intact := t.TempDir()
	require.NoError(t, f.store.db.Checkpoint(filepath.Join(intact, databaseName), pebble.WithFlushedWAL()))
	query := Query{Cursor: protocol.NewGenesisCursor(shardCount), Limit: math.MaxInt, OmitProofs: true}
	entries, err := os.ReadDir(filepath.Join(intact, databaseName))
	require.NoError(t, err)

	var salvagedCount int
	for _, entry := range entries {
		for _, percent := range []int{10, 50, 90} {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
			path := filepath.Join(directory, databaseName, entry.Name())
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			if len(data) == 0 {
				continue
			}
			data[len(data)*percent/100] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))

			var page *Page
			store, err := openStore(directory, protocol.NetworkID{})
			if err == nil {
				page, err = store.ReadPage(&query)
				require.NoError(t, store.Close())
			}
			if err == nil { // The log may have lost its end, as in a crash. The follower downloads that again.
				expected := slices.DeleteFunc(f.listExpected(query), func(id eventID) bool { return id.height >= page.Cursor[0].GetHeight() })
				require.Len(t, page.Events, len(expected), "%s at %d%%", entry.Name(), percent)
				require.Greater(t, int(page.Cursor[0].GetHeight()), flushCount*flushBlocks)
				continue
			}
			require.ErrorIs(t, err, ErrDamaged, "%s at %d%%", entry.Name(), percent)
			require.NoError(t, Quarantine(directory))
			repaired := *f
			repaired.store, err = openStore(directory, protocol.NetworkID{})
			require.NoError(t, err)
			require.NoError(t, repaired.store.SalvageBlocks(t.Context()))
			feed, _ := repaired.readAll(Query{Cursor: query.Cursor})
			require.Subset(t, f.listExpected(query), feed)
			t.Logf("%s at %d%%: salvaged %d events", entry.Name(), percent, len(feed))
			salvagedCount = max(salvagedCount, len(feed))
			require.NoError(t, repaired.store.Close())
		}
	}
	require.Greater(t, salvagedCount, len(f.listExpected(query))*9/10)
}
