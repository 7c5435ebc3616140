package paymentstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/protocol"
)

const (
	databaseFormat = pebble.FormatValueSeparation

	memTableBytes = 64 << 20
	cacheBytes    = 256 << 20 // Includes the memtables.

	// Twice Pebble's default depth of level 0, and a base level that takes one compaction of it, save
	// rewrites of the transfers (journal/decisions/gateway.md).
	level0CompactionDepth = 8
	level0MaxDepth        = 3 * level0CompactionDepth
	baseLevelBytes        = level0CompactionDepth * memTableBytes
)

// databaseName is the entry of Config.Directory that holds the database in use.
const databaseName = "store"

// formatMarkerName names the marker file in which Pebble records its format major version.
const formatMarkerName = "format-version"

// ErrNewerFormat reports a database that a newer release has written. It is no damage.
var ErrNewerFormat = errors.New("a newer release has written the database")

// Config holds the settings of a Store.
type Config struct {
	Directory  string
	Network    protocol.NetworkID
	ShardCount int
	Logger     *slog.Logger
	// OnDamage gets an error that wraps ErrDamaged when a read or a compaction finds damage. It must not block.
	OnDamage func(error)
	// Retention is the age from which the caller prunes blocks. If it has grown, pruned blocks become a Gap.
	Retention time.Duration
	// Accounts, unless it is empty, lists the only accounts whose events the store keeps. One that is added later has a gap
	// before that time.
	Accounts []protocol.Address
}

// Open opens or creates the store. It refuses one of another network or format, and leaves it as it is. After
// ErrDamaged, the caller can continue with Quarantine.
func Open(config Config) (*Store, error) {
	path := GetDatabasePath(config.Directory)
	if err := checkFormat(config.Directory); err != nil {
		return nil, fmt.Errorf("%w; use another directory", err)
	}
	// Pebble takes a damaged manifest for a truncated one, and a writable database would delete the later files.
	s, err := openDatabase(config, path, true)
	if err == nil {
		err = errors.Join(cmp.Or(s.checkCoverage(), checkManifest(path)), s.Close())
	} else if _, statErr := os.Stat(path); errors.Is(statErr, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		s, err = openDatabase(config, path, false)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s, which no other gateway may be using: %w", path, err)
	}
	if err = s.prepareCoverage(); err == nil {
		err = s.prepareFilter()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, s.reportDamage(err)), s.Close())
	}
	return s, nil
}

// prepareCoverage gives each shard a coverage that agrees with Retention.
func (s *Store) prepareCoverage() error {
	key, retention := newKey(tableRetention, 0, 0), binary.BigEndian.AppendUint64(nil, uint64(s.Retention))
	previous, err := readBytes(s.db, key)
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	for shard := range protocol.ShardID(s.ShardCount) {
		stored, err := readCoverage(s.db, shard)
		if errors.Is(err, pebble.ErrNotFound) {
			stored = &coverage{network: s.Network}
		} else if err != nil {
			return err
		}
		if slices.Compare(retention, previous) > 0 {
			stored.prunedHeight = 0
		}
		if err := batch.Set(newKey(tableCoverage, shard, 0), codec.Encode(stored), nil); err != nil {
			return err
		}
	}
	return cmp.Or(batch.Set(key, retention, nil), batch.Commit(pebble.Sync))
}

func checkFormat(directory string) error {
	if old, err := pebble.Peek(directory, vfs.Default); err == nil && old.Exists {
		return fmt.Errorf("%w: %s holds a gateway database of format 1, which belongs to the network before `salvora migrate`", protocol.ErrWrongNetwork, directory)
	}
	return nil
}

// GetDatabasePath returns the directory whose lock a running gateway holds.
func GetDatabasePath(directory string) string { return filepath.Join(directory, databaseName) }

func openDatabase(config Config, path string, isReadOnly bool) (s *Store, err error) {
	s = &Store{Config: config, writeMutexes: make([]sync.Mutex, config.ShardCount)}
	options := newOptions(config.Logger, func(err error) { _ = s.reportDamage(err) })
	options.ReadOnly = isReadOnly
	if s.db, err = openPebble(path, options); err != nil || !isReadOnly {
		return s, err
	}
	missingFiles, err := listMissingBlobFiles(options.FS, path)
	if len(missingFiles) > 0 {
		err = fmt.Errorf("%w: %s is missing", ErrDamaged, missingFiles[0])
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func newOptions(logger *slog.Logger, onCorruption func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                 blobCheckingFS{replicatingFS{logGuardingFS{vfs.Default, pebbleLogger{logger}}}, onCorruption},
		FormatMajorVersion: databaseFormat,
		Logger:             pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { onCorruption(info.Details) },
			BackgroundError: pebbleLogger{logger}.reportBackgroundError,
			FlushEnd:        pebbleLogger{logger}.reportFlush,
		},
		MaxOpenFiles:               connlimit.ReadBudget().StorageFiles,
		CacheSize:                  cacheBytes,
		MemTableSize:               memTableBytes,
		L0CompactionThreshold:      level0CompactionDepth,
		L0StopWritesThreshold:      level0MaxDepth,
		LBaseMaxBytes:              baseLevelBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(runtime.GOMAXPROCS(0)/2, 1) },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // Keys and signatures do not compress.
	return options
}

func openPebble(path string, options *pebble.Options) (*pebble.DB, error) {
	if err := checkPebbleFormat(path); err != nil {
		return nil, err
	}
	db, err := pebble.Open(path, options)
	// Pebble does not mark every parse error as corruption. A failed system call is no damage, unless a file is missing.
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errno == syscall.ENOENT) && !isLocked(path) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return db, err
}

// checkPebbleFormat refuses the files of another release. Pebble's own errors do not tell them from damage.
func checkPebbleFormat(path string) error {
	marker, _ := atomicfs.ReadMarker(vfs.Default, path, formatMarkerName) // pebble.Open reports a missing or damaged marker.
	if format, err := strconv.ParseUint(marker, 10, 64); err == nil && format > uint64(databaseFormat) {
		return fmt.Errorf("%w: its Pebble format is %d, expected at most %d; start the newer release, or use another directory",
			ErrNewerFormat, format, databaseFormat)
	}
	return nil
}

func isLocked(path string) bool {
	lock, err := pebble.LockDirectory(path, vfs.Default)
	return err != nil || lock.Close() != nil
}

// checkCoverage checks the network, and that the first shard has its blocks. All shards share the database's files.
func (s *Store) checkCoverage() error {
	stored, err := readCoverage(s.db, 0)
	if err != nil {
		return s.reportDamage(err)
	}
	if stored.network != s.Network {
		return fmt.Errorf("%w: the data is of network %s, expected %s", protocol.ErrWrongNetwork, stored.network, s.Network)
	}
	keys, err := s.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer keys.Close()
	for _, heights := range stored.ranges {
		for height := heights.first; height <= heights.last; height++ {
			if key := newKey(tableBlocks, 0, uint64(height)); !keys.SeekGE(key) || !slices.Equal(keys.Key(), key) {
				next, err := readNextBlock(s.db, 0, height)
				if err != nil {
					return s.reportDamage(fmt.Errorf("height %d of shard 0: %w", height, cmp.Or(keys.Error(), err)))
				}
				height = next.header.Height
			}
		}
	}
	return nil
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when it cannot write its log or manifest.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.logger.Error("the gateway cannot write to its database; free space or repair the disk, and start it again", "error", fmt.Sprintf(format, arguments...))
	os.Exit(1)
}

// reportBackgroundError ends the process if the disk takes no writes, because Pebble would retry without a pause.
func (l pebbleLogger) reportBackgroundError(err error) {
	if errno, _ := errors.AsType[syscall.Errno](err); errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EROFS {
		l.Fatalf("%v", err)
	}
	l.Errorf("%v", err)
}

// reportFlush ends the process after a failed flush, for which Open, Close and every write would wait without a limit.
func (l pebbleLogger) reportFlush(info pebble.FlushInfo) {
	if errno, _ := errors.AsType[syscall.Errno](info.Err); errno != 0 && !errno.Temporary() {
		l.Fatalf("%v", info.Err)
	}
}
