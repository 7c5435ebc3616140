package paymentstore

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// TestDamageLosesOnlyTheBlocksOfItsFile damages each file of a database whose tables overlap.
func TestDamageLosesOnlyTheBlocksOfItsFile(t *testing.T) {
	const fileBlockCount, flushCount = 40, 3
	f, intact := newFixture(t, 1), t.TempDir()
	options := newOptions(f.store.Logger, func(error) {})
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(GetDatabasePath(intact), options)
	require.NoError(t, err)
	f.store = &Store{Config: f.store.Config, db: db, writeMutexes: f.store.writeMutexes}
	require.NoError(t, db.Set(newKey(tableCoverage, 0, 0), codec.Encode(new(coverage)), nil))
	for index := range flushCount + 1 {
		for range fileBlockCount / 4 {
			f.appendBlocks(0, 0, 4)
		}
		if index < flushCount {
			require.NoError(t, db.Flush())
		}
	}
	require.NoError(t, db.Close())
	entries, err := os.ReadDir(GetDatabasePath(intact))
	require.NoError(t, err)

	for _, entry := range entries {
		original, err := os.ReadFile(filepath.Join(GetDatabasePath(intact), entry.Name()))
		require.NoError(t, err)
		if len(original) == 0 {
			continue
		}
		countLostBlocks := func(data []byte) int {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
			require.NoError(t, os.WriteFile(filepath.Join(GetDatabasePath(directory), entry.Name()), data, 0o600))
			return len(f.blocks) - countSalvagedBlocks(t, directory)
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
		if lostCount := countLostBlocks(original); strings.HasPrefix(entry.Name(), manifestPrefix) {
			knownbug.Expect(t, "N16", func(t testing.TB) { require.Zero(t, lostCount) })
		} else {
			assert.LessOrEqual(t, lostCount, maxLostCounts[extension], "the zeroed half of %s", entry.Name())
		}
	}
}

func countSalvagedBlocks(t *testing.T, directory string) (blockCount int) {
	require.NoError(t, SetAside(directory))
	store, err := openStore(directory, protocol.NetworkID{})
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.SalvageBlocks(t.Context()))
	stored, err := readCoverage(store.db, 0)
	require.NoError(t, err)
	for _, heights := range stored.ranges {
		blockCount += int(heights.last - heights.first + 1)
	}
	return blockCount
}

func TestFlippedBitInAnyFileIsHarmlessOrReportedAndSalvaged(t *testing.T) {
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
			require.NoError(t, SetAside(directory))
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
