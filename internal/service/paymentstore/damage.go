package paymentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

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
	if pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrNotFound) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
		s.OnDamage(err)
	}
	return err
}

// SetAside renames the closed database in directory, so that Open creates an empty one.
func SetAside(directory string) error {
	name := salvagePrefix + time.Now().UTC().Format("20060102T150405.000000Z")
	return os.Rename(filepath.Join(directory, databaseName), filepath.Join(directory, name))
}

// SalvageBlocks copies the intact blocks of the databases that were set aside. Nobody else may have the older ones.
func (s *Store) SalvageBlocks(ctx context.Context) error {
	entries, err := os.ReadDir(s.Directory)
	for _, entry := range entries {
		if suffix, found := strings.CutPrefix(entry.Name(), salvagePrefix); found {
			path, finalPath := filepath.Join(s.Directory, entry.Name()), filepath.Join(s.Directory, damagedPrefix+suffix)
			if err := s.copyDatabase(ctx, path); err != nil {
				return err
			}
			if err := os.Rename(path, finalPath); err != nil {
				return err
			}
			s.Logger.Warn("copied the intact blocks of a damaged database; delete it once GET /ready succeeds", "path", finalPath)
		}
	}
	return err
}

func (s *Store) copyDatabase(ctx context.Context, path string) error {
	config := s.Config
	config.OnDamage = func(error) {}
	source, err := openDatabase(config, path, true)
	if err != nil {
		s.Logger.Warn("no block of a damaged database is readable", "path", path, "error", err)
		return nil
	}
	defer source.Close()
	for shard := range protocol.ShardID(s.ShardCount) {
		if stored, readErr := readCoverage(source.db, shard); readErr == nil {
			for _, heights := range stored.ranges {
				err = cmp.Or(err, s.copyRange(ctx, source, shard, heights))
			}
		}
	}
	return err
}

func (s *Store) copyRange(ctx context.Context, source *Store, shard protocol.ShardID, heights heightRange) error {
	for height := heights.last; height >= heights.first && ctx.Err() == nil; height-- {
		if segment, err := source.ReadSegment(shard, height); err == nil && segment.VerifyBlocks() == nil {
			if err := s.AddSegment(segment); err != nil {
				return err
			}
			height = segment.GetRange().FirstHeight
		}
	}
	return ctx.Err()
}
