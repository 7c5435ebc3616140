// Package paymentstore owns a gateway's database: the transfers of final blocks, their proofs, and an index
// by account and by transfer id. It records which blocks it holds, so a read reports each gap.
package paymentstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	memTableBytes = 64 << 20
	cacheBytes    = 256 << 20 // Includes the memtables.

	minBlobValueBytes   = 512
	maxBlobDepth        = 100
	maxBlobGarbageRatio = 0.2
)

// Store is safe for concurrent use, provided that each shard has one writer.
type Store struct {
	db         *pebble.DB
	shardCount int
}

// Open opens or creates the store in directory. It refuses one of another network.
func Open(directory string, network protocol.NetworkID, shardCount int, logger *slog.Logger) (*Store, error) {
	options := &pebble.Options{
		FormatMajorVersion:         pebble.FormatValueSeparation,
		Logger:                     pebbleLogger{logger},
		CacheSize:                  cacheBytes,
		MemTableSize:               memTableBytes,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(runtime.GOMAXPROCS(0)/2, 1) },
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // Keys and signatures do not compress.
	// Transfer groups go to blob files, which compaction does not rewrite (journal/gateway.md).
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: minBlobValueBytes, MaxBlobReferenceDepth: maxBlobDepth,
			TargetGarbageRatio: maxBlobGarbageRatio, RewriteMinimumAge: time.Minute,
		}
	}
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s, which no other gateway may be using: %w", directory, err)
	}
	s := &Store{db: db, shardCount: shardCount}
	for shard := range protocol.ShardID(shardCount) {
		if err := s.initializeShard(shard, network); err != nil {
			return nil, errors.Join(fmt.Errorf("open %s: %w", directory, err), db.Close())
		}
	}
	return s, nil
}

func (s *Store) initializeShard(shard protocol.ShardID, network protocol.NetworkID) error {
	stored, err := readCoverage(s.db, shard)
	switch {
	case errors.Is(err, pebble.ErrNotFound):
		return s.db.Set(newKey(tableCoverage, shard, 0), codec.Encode(&coverage{network: network}), pebble.Sync)
	case err == nil && stored.network != network:
		return fmt.Errorf("%w: the data is of network %s, expected %s", protocol.ErrWrongNetwork, stored.network, network)
	}
	return err
}

// Close closes the store. No other call may be in progress, or follow.
func (s *Store) Close() error { return s.db.Close() }

// GetDiskBytes returns the size of the store's files.
func (s *Store) GetDiskBytes() uint64 { return s.db.Metrics().DiskSpaceUsage() }

// Progress is how far the store has followed the shards.
type Progress struct {
	Cursor   protocol.FeedCursor // After each shard's newest block.
	HeadTime protocol.Timestamp  // The oldest block time among those blocks; 0 if a shard has none.
}

// GetProgress returns the current Progress.
func (s *Store) GetProgress() (progress Progress, err error) {
	for shard := range protocol.ShardID(s.shardCount) {
		stored, err := readCoverage(s.db, shard)
		if err != nil {
			return Progress{}, err
		}
		if shard == 0 || stored.headTime < progress.HeadTime {
			progress.HeadTime = stored.headTime
		}
		progress.Cursor = append(progress.Cursor, protocol.NewTransferOffset(stored.getHeight()+1, 0))
	}
	return progress, nil
}

// AppendBlocks stores verified, consecutive blocks of one shard, which end at head and lie above the stored
// ones. Heights in between become a gap. A read, also after a crash, sees all of the blocks or none.
func (s *Store) AppendBlocks(blocks []*protocol.ShardBlock, head *protocol.HeaderProof) error {
	shard, added := head.Header.Shard, heightRange{blocks[0].Header.Height, head.Header.Height}
	stored, err := readCoverage(s.db, shard)
	if err != nil {
		return err
	}
	switch height := stored.getHeight(); {
	case added.first <= height:
		return fmt.Errorf("shard %d: first height is %d, expected one above %d", shard, added.first, height)
	case added.first == height+1 && height > 0:
		stored.ranges[len(stored.ranges)-1].last = added.last
	default:
		stored.ranges = bounded.Append(stored.ranges, added, maxRanges)
	}
	for _, block := range blocks {
		if err := s.writeBlock(block, head); err != nil {
			return fmt.Errorf("write height %d of shard %d: %w", block.Header.Height, shard, err)
		}
	}
	// Pebble recovers a prefix of its log, so the coverage never survives without its blocks.
	stored.headTime = head.Header.Timestamp
	return s.db.Set(newKey(tableCoverage, shard, 0), codec.Encode(stored), pebble.Sync)
}

func (s *Store) writeBlock(block *protocol.ShardBlock, head *protocol.HeaderProof) (err error) {
	shard, height := block.Header.Shard, block.Header.Height
	batch := s.db.NewBatch()
	defer batch.Close()
	setValue := func(key, value []byte) { err = cmp.Or(err, batch.Set(key, value, nil)) }

	record := blockRecord{header: block.Header}
	if height == head.Header.Height {
		record.proof = head
	}
	setValue(newKey(tableBlocks, shard, uint64(height)), codec.Encode(&record))
	setValue(newKey(tableLeaves, shard, uint64(height)), codec.Encode(new(payloadLeaves(block.Body.ComputePayloadLeaves()))))
	var encoding []byte
	for index, transfer := range block.Body.Transfers {
		if groupIndex := index / protocol.TransferGroupSize; index%protocol.TransferGroupSize == 0 {
			encoding = codec.Append(encoding[:0], new(block.Body.GetTransferGroup(groupIndex)))
			setValue(newGroupKey(shard, height, groupIndex), encoding)
		}
		offset := protocol.NewTransferOffset(height, index)
		setValue(newIndexKey(shard, transfer.ID[:], offset), nil)
		setValue(newIndexKey(shard, transfer.Payer[:], offset), nil)
		if block.Body.Results[index] == protocol.ResultCommitted {
			for _, payment := range transfer.Payments {
				setValue(newIndexKey(shard, payment.Payee[:], offset), nil)
			}
		}
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// PruneBlocks deletes the blocks of shard whose block time is before cutoff, except the newest block.
func (s *Store) PruneBlocks(shard protocol.ShardID, cutoff protocol.Timestamp) error {
	stored, err := readCoverage(s.db, shard)
	if err != nil || len(stored.ranges) == 0 {
		return err
	}
	cutoff, previousFloor := min(cutoff, stored.headTime), stored.ranges[0].first
	for {
		oldest := &stored.ranges[0]
		if oldest.first, err = s.findHeight(shard, *oldest, cutoff); err != nil || oldest.first == previousFloor {
			return err
		}
		if oldest.first <= oldest.last {
			return s.deleteUncovered(shard, stored)
		}
		stored.ranges = stored.ranges[1:]
	}
}

// findHeight returns the first height of heights whose block time is at least cutoff, or else the one after them.
func (s *Store) findHeight(shard protocol.ShardID, heights heightRange, cutoff protocol.Timestamp) (_ protocol.Height, err error) {
	count := sort.Search(int(heights.last-heights.first+1), func(index int) bool {
		block, readErr := readBlock(s.db, shard, heights.first+protocol.Height(index))
		err = cmp.Or(err, readErr)
		return readErr != nil || block.header.Timestamp >= cutoff
	})
	return heights.first + protocol.Height(count), err
}

// deleteUncovered stores retained, and deletes what lies below its first range.
func (s *Store) deleteUncovered(shard protocol.ShardID, retained *coverage) error {
	batch, oldest := s.db.NewBatch(), retained.ranges[0]
	defer batch.Close()
	deleteBelow := func(t table, number uint64) error {
		if number == 0 {
			return nil
		}
		return batch.DeleteRange(newKey(t, shard, 0), newKey(t, shard, number), nil)
	}
	if err := errors.Join(
		deleteBelow(tableBlocks, uint64(oldest.first)),
		deleteBelow(tableLeaves, uint64(oldest.first)),
		deleteBelow(tableGroups, uint64(oldest.first)),
		deleteBelow(tableIndex, getSegment(oldest.getStart())),
		batch.Set(newKey(tableCoverage, shard, 0), codec.Encode(retained), nil),
	); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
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
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
