package paymentstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/salvora/protocol"
)

// damagedReader reads a database that Pebble would refuse, and changes none of its files. A damaged table fails
// the reads of older tables in its key range too, so each key is first sought in a view without such tables.
// A view can return a deleted value, so the caller must verify what it reads.
type damagedReader struct{ views []*pebble.DB }

// openDamagedReader returns an error that wraps ErrDamaged if no key is readable.
func openDamagedReader(ctx context.Context, path string) (*damagedReader, error) {
	damagedTables, err := listDamagedTables(ctx, path)
	if err != nil {
		return nil, err
	}
	missingTables, err := listMissingTables(ctx, path, damagedTables)
	if err != nil {
		return nil, err
	}
	missingBlobFiles, err := listMissingBlobFiles(repairingFS{FS: vfs.Default}, path)
	if err != nil {
		return nil, err
	}
	r := new(damagedReader)
	for _, omittedTables := range slices.CompactFunc([][]string{damagedTables, nil}, slices.Equal) {
		view, err := openView(path, omittedTables, slices.Concat(missingTables, missingBlobFiles), func(pebble.DataCorruptionInfo) {})
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.views = append(r.views, view)
	}
	return r, nil
}

func openView(path string, omittedTables, missingFiles []string, onCorruption func(pebble.DataCorruptionInfo)) (*pebble.DB, error) {
	options := newOptions(slog.New(slog.DiscardHandler), func(error) {})
	options.FS, options.ReadOnly, options.DisableConsistencyCheck = repairingFS{options.FS, omittedTables, missingFiles}, true, true
	options.EventListener.DataCorruption = onCorruption
	return openPebble(path, options)
}

// Get implements valueReader.
func (r *damagedReader) Get(key []byte) (data []byte, _ io.Closer, err error) {
	for _, view := range r.views {
		if data, err = readBytes(view, key); err == nil {
			break
		}
	}
	return data, io.NopCloser(nil), err
}

// Close implements io.Closer.
func (r *damagedReader) Close() (err error) {
	for _, view := range r.views {
		err = errors.Join(err, view.Close())
	}
	return err
}

// findHeightBounds returns a range that includes the blocks of shard, also if its coverage is unreadable.
func (r *damagedReader) findHeightBounds(shard protocol.ShardID) heightRange {
	bounds := heightRange{first: math.MaxInt64}
	addHeight := func(height protocol.Height) {
		bounds = heightRange{min(bounds.first, height), max(bounds.last, height)}
	}
	for _, view := range r.views {
		if stored, err := readCoverage(view, shard); err == nil && len(stored.ranges) > 0 {
			addHeight(stored.ranges[0].first)
			addHeight(stored.getHeight())
		}
		keys, err := view.NewIter(&pebble.IterOptions{LowerBound: newKey(tableBlocks, shard, 1), UpperBound: newKey(tableBlocks, shard, math.MaxInt64)})
		if err != nil {
			continue
		}
		for _, seekKey := range []func() bool{keys.First, keys.Last} {
			if seekKey() {
				addHeight(protocol.Height(binary.BigEndian.Uint64(keys.Key()[keyNumberOffset:])))
			}
		}
		_ = keys.Close() // Repeats the error of a seek.
	}
	return bounds
}

func listDamagedTables(ctx context.Context, directory string) (paths []string, _ error) {
	names, err := vfs.Default.List(directory)
	for _, name := range names {
		if path := filepath.Join(directory, name); filepath.Ext(name) == ".sst" && ctx.Err() == nil && checkTable(ctx, path) != nil {
			paths = append(paths, path)
		}
	}
	return paths, cmp.Or(err, ctx.Err())
}

// listMissingTables returns the paths of the tables that a read of the database needs and directory lacks. Pebble names such a table only
// when a read reaches it, so a scan of the keys stops at each one, and continues in a view in which that table is empty.
func listMissingTables(ctx context.Context, directory string, damagedTables []string) (paths []string, _ error) {
	for position := []byte{0}; ; { // With the race detector, Pebble panics on a seek to an empty key.
		var path string
		view, err := openView(directory, damagedTables, paths, func(info pebble.DataCorruptionInfo) { path = cmp.Or(path, info.Path) })
		if err != nil {
			return nil, err
		}
		if _, lookupErr := view.SSTables(); lookupErr != nil { // It fails while a table is missing.
			position, err = scanKeys(ctx, view, position)
		}
		if err := errors.Join(err, view.Close()); err != nil || path == "" || slices.Contains(paths, path) {
			return paths, err
		}
		paths = append(paths, path)
	}
}

// scanKeys reads the keys of view from position on, and returns the last one before the end or an unreadable table.
func scanKeys(ctx context.Context, view *pebble.DB, position []byte) ([]byte, error) {
	keys, err := view.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer keys.Close()
	for isValid := keys.SeekGE(position); isValid && ctx.Err() == nil; isValid = keys.Next() {
		position = append(position[:0], keys.Key()...)
	}
	return position, ctx.Err()
}

func checkTable(ctx context.Context, path string) error {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(ctx, readable, pebble.DefaultOptions().MakeReaderOptions())
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ValidateBlockChecksums()
}

// repairingFS presents a database with repaired logs, without its options, and with empty tables at omittedTables.
type repairingFS struct {
	vfs.FS
	omittedTables []string
	missingFiles  []string // Are listed nevertheless. A table among them is empty.
}

// Lock implements vfs.FS. Several views read one directory, which nothing writes.
func (repairingFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// List implements vfs.FS.
func (f repairingFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	for _, path := range f.missingFiles {
		names = append(names, filepath.Base(path))
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }), err
}

func openEmptyTable() (vfs.File, error) {
	const name = "empty.sst"
	memory := vfs.NewMem()
	file, err := memory.Create(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: databaseFormat.MinTableFormat()}).Close()
	}
	if err != nil {
		return nil, err
	}
	return memory.Open(name)
}

// Open implements vfs.FS.
func (f repairingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	switch {
	case slices.Contains(f.omittedTables, path), filepath.Ext(path) == ".sst" && slices.Contains(f.missingFiles, path):
		return openEmptyTable()
	case isManifest(path):
		intact, _, err := readManifest(path)
		return vfs.NewMemFile(intact), err
	case filepath.Ext(path) == ".log":
		data, err := os.ReadFile(path)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		intact, _ := repairLog(data, nil)
		return vfs.NewMemFile(intact), nil
	}
	return f.FS.Open(path, options...)
}
