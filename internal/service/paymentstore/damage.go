package paymentstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/salvora/salvora/protocol"
)

// A damaged database is renamed with salvagePrefix until its readable blocks are copied, and then with
// damagedPrefix. Only the operator deletes it.
const (
	salvagePrefix = "salvage-"
	damagedPrefix = "damaged-"
)

// ErrDamaged reports a database that fails a checksum or lacks data.
var ErrDamaged = errors.New("the database is damaged")

// reportDamage returns the error of a read of stored data, with ErrDamaged if that is its cause.
func (s *Store) reportDamage(err error) error {
	if isDamage(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
		s.OnDamage(err)
	}
	return err
}

func isDamage(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrNotFound) || errors.Is(err, errUnreadableBlob) || errors.Is(err, syscall.EIO)
}

// checkManifest finds damage that Pebble would take for the end of an interrupted write.
func checkManifest(path string) error {
	description, err := pebble.Peek(path, vfs.Default)
	if err != nil {
		return err
	}
	_, correctionCount, err := readManifest(description.ManifestFilename)
	if correctionCount > 0 {
		return fmt.Errorf("%w: %s has %d invalid chunks", ErrDamaged, description.ManifestFilename, correctionCount)
	}
	return err
}

// Quarantine renames the closed database in directory, so that Open creates an empty one.
func Quarantine(directory string) error {
	name := salvagePrefix + time.Now().UTC().Format("20060102T150405.000000Z")
	return os.Rename(filepath.Join(directory, databaseName), filepath.Join(directory, name))
}

// SalvageBlocks copies the intact blocks of the databases that were quarantined. Nobody else may have the older ones.
func (s *Store) SalvageBlocks(ctx context.Context) error {
	entries, err := os.ReadDir(s.Directory)
	for _, entry := range entries {
		if suffix, found := strings.CutPrefix(entry.Name(), salvagePrefix); found {
			path, finalPath := filepath.Join(s.Directory, entry.Name()), filepath.Join(s.Directory, damagedPrefix+suffix)
			blockCount, err := s.copyDatabase(ctx, path)
			if err != nil {
				return err
			}
			if err := os.Rename(path, finalPath); err != nil {
				return err
			}
			s.Logger.Warn("copied the readable blocks of a damaged database; keep it while a history that you need reports pruned blocks",
				"block_count", blockCount, "path", finalPath)
		}
	}
	return err
}

func (s *Store) copyDatabase(ctx context.Context, path string) (blockCount int, _ error) {
	source, err := openDamagedReader(ctx, path)
	if errors.Is(err, ErrDamaged) {
		s.Logger.Error("no block of a damaged database is readable", "path", path, "error", err)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer source.Close()
	if root, err := readRootBlock(source); err == nil {
		if err := s.RaiseRootBlock(root); err != nil {
			return 0, err
		}
	}
	if err := s.copyFilter(source); err != nil {
		return 0, err
	}
	for shard := range protocol.ShardID(s.ShardCount) {
		count, err := s.copyShard(ctx, source, shard)
		if err != nil {
			return 0, fmt.Errorf("copy %s: %w", path, err)
		}
		blockCount += count
	}
	return blockCount, nil
}

// copyFilter keeps the gaps of the accounts that source has not always kept. If its filter is unreadable, it counts as the present one.
func (s *Store) copyFilter(source *damagedReader) error {
	sourceFilter, _ := readFilter(source)
	if sourceFilter == nil || s.getFilter() == nil {
		return nil
	}
	lastHeights := make([]protocol.Height, s.ShardCount)
	for shard := range lastHeights {
		lastHeights[shard] = source.findHeightBounds(protocol.ShardID(shard)).last
	}
	return s.writeFilter(s.getFilter(), sourceFilter, lastHeights)
}

func (s *Store) copyShard(ctx context.Context, source *damagedReader, shard protocol.ShardID) (blockCount int, _ error) {
	bounds, skippedCount := source.findHeightBounds(shard), protocol.Height(0)
	isIncluded := func(height protocol.Height) bool { return height >= bounds.first && height <= bounds.last }
	for height := bounds.last; isIncluded(height) && ctx.Err() == nil; height-- {
		if contents := s.readSalvagedExcerpt(source, shard, height); contents != nil {
			if err := s.addContents(contents, skippedCount); err != nil {
				return 0, err
			}
			height, skippedCount, blockCount = height-contents.skippedCount, contents.skippedCount, blockCount+1
			continue
		}
		skippedCount = 0
		segment, err := assembleSegment(source, shard, height, isIncluded)
		// Damage can keep Open from seeing that the database is of another network.
		if err != nil || segment.VerifyBlocks() != nil || segment.Proof.Final.Header.Network != s.Network {
			continue
		}
		if err := s.AddSegment(segment); err != nil {
			return 0, err
		}
		height, blockCount = segment.GetRange().FirstHeight, blockCount+len(segment.Blocks)
	}
	return blockCount, ctx.Err()
}
