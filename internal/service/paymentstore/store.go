// Package paymentstore owns a gateway's database: the transfers of final blocks, their proofs, and an index
// by account, by reference and by transfer id. It may keep only chosen accounts. It records which blocks it holds, so a read reports each gap.
package paymentstore

import (
	"cmp"
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Store is safe for concurrent use.
type Store struct {
	Config
	db           *pebble.DB
	writeMutexes []sync.Mutex // By shard.
	filter       atomic.Pointer[accountFilter]

	rootHeightMutex sync.Mutex
	inactiveCount   atomic.Int64 // By the newest block of shard 0 that this process has stored.
}

// Close closes the store. No other call may be in progress, or follow.
func (s *Store) Close() error { return s.db.Close() }

// GetDiskBytes returns the size of the store's files.
func (s *Store) GetDiskBytes() uint64 { return s.db.Metrics().DiskSpaceUsage() }

// Progress is how far the store has followed the shards.
type Progress struct {
	Cursor   protocol.FeedCursor // After each shard's newest block.
	HeadTime protocol.Timestamp  // The oldest block time among those of active shards; 0 if one has none.
}

func (s *Store) newCursor(offset protocol.TransferOffset) protocol.ShardCursor {
	return protocol.ShardCursor{Network: s.Network, TransferOffset: offset}
}

// GetProgress returns the current Progress.
func (s *Store) GetProgress() (progress Progress, err error) {
	for shard := range protocol.ShardID(s.ShardCount) {
		stored, err := readCoverage(s.db, shard)
		if err != nil {
			return Progress{}, s.reportDamage(err)
		}
		if isActive := int(shard) < s.ShardCount-int(s.inactiveCount.Load()); shard == 0 || isActive && stored.headTime < progress.HeadTime {
			progress.HeadTime = stored.headTime
		}
		progress.Cursor = append(progress.Cursor, s.newCursor(protocol.NewTransferOffset(stored.getHeight()+1, 0)))
	}
	return progress, nil
}

// AddSegment stores the missing blocks of a verified segment of any length. A read, also after a crash, sees
// all of them or none.
func (s *Store) AddSegment(segment *protocol.Segment) (err error) {
	defer func() { err = s.reportDamage(err) }()
	shard := segment.GetRange().Shard
	s.writeMutexes[shard].Lock()
	defer s.writeMutexes[shard].Unlock()
	stored, err := readCoverage(s.db, shard)
	if err != nil {
		return err
	}
	if last := &segment.Blocks[len(segment.Blocks)-1].Header; shard == 0 && last.Timestamp >= stored.headTime {
		s.inactiveCount.Store(int64(last.Slots.InactiveCount))
	}
	if filter := s.getFilter(); filter != nil {
		return s.addExcerpts(segment, stored, filter)
	}
	for index, block := range segment.Blocks {
		height := block.Header.Height
		if !stored.isMissing(height) {
			continue
		}
		contents := selectContents(block, nil)
		if index == len(segment.Blocks)-1 || !stored.isMissing(height+1) {
			contents.record.proof = new(segment.ProveBlock(index))
		}
		if err := s.writeBlock(contents); err != nil {
			return fmt.Errorf("write height %d of shard %d: %w", height, shard, err)
		}
		stored.addHeight(height)
		stored.headTime = max(stored.headTime, block.Header.Timestamp)
	}
	// Pebble recovers a prefix of its log, so the coverage never survives without its blocks.
	return s.db.Set(newKey(tableCoverage, shard, 0), codec.Encode(stored), pebble.Sync)
}

func (s *Store) writeBlock(contents *blockContents) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	if err := contents.writeBlock(batch, nil); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// PruneBlocks deletes the blocks of shard whose block time is before cutoff, except the newest block. An inactive shard has no
// block time of its own, so a deletion in shard 0 extends to it.
func (s *Store) PruneBlocks(shard protocol.ShardID, cutoff protocol.Timestamp) (err error) {
	defer func() { err = s.reportDamage(err) }()
	s.writeMutexes[shard].Lock()
	defer s.writeMutexes[shard].Unlock()
	stored, err := readCoverage(s.db, shard)
	if err != nil || len(stored.ranges) == 0 {
		return err
	}
	cutoff, previousFloor := min(cutoff, stored.headTime), stored.ranges[0].first
	isRetained := func(header *protocol.ShardHeader) bool { return header.Timestamp >= cutoff }
	for {
		oldest := &stored.ranges[0]
		first := oldest.first
		if oldest.first, err = findHeight(s.db, shard, *oldest, isRetained); err != nil || oldest.first == previousFloor {
			return err
		}
		if oldest.first <= oldest.last { // A range starts with a header.
			block, err := readNextBlock(s.db, shard, oldest.first)
			if err != nil {
				return err
			}
			oldest.first = block.header.Height
		}
		if oldest.first > first {
			stored.prunedHeight = oldest.first - 1
		}
		if oldest.first <= oldest.last {
			if shard == 0 { // It is never inactive.
				err = cmp.Or(s.pruneRootBlocks(cutoff), s.pruneInactiveShards(cutoff))
			}
			return cmp.Or(err, s.deleteUncovered(shard, stored))
		}
		stored.ranges = stored.ranges[1:]
	}
}

func (s *Store) pruneInactiveShards(cutoff protocol.Timestamp) error {
	for shard := max(s.ShardCount-int(s.inactiveCount.Load()), 1); shard < s.ShardCount; shard++ {
		if err := s.PruneBlocks(protocol.ShardID(shard), cutoff); err != nil {
			return err
		}
	}
	return nil
}

// findHeight returns the first height of heights from which all headers pass test, or else the one after them. A
// skipped block counts as the next header.
func findHeight(reader pebble.Reader, shard protocol.ShardID, heights heightRange, test func(*protocol.ShardHeader) bool) (_ protocol.Height, err error) {
	count := sort.Search(int(heights.last-heights.first+1), func(index int) bool {
		block, readErr := readNextBlock(reader, shard, heights.first+protocol.Height(index))
		err = cmp.Or(err, readErr)
		return readErr != nil || test(&block.header)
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
		deleteBelow(tableExcerpts, uint64(oldest.first)),
		deleteBelow(tableLeaves, uint64(oldest.first)),
		deleteBelow(tableBodies, uint64(oldest.first)),
		deleteBelow(tableGroups, uint64(oldest.first)),
		deleteBelow(tableWitnesses, uint64(oldest.first)),
		deleteBelow(tableIndex, getSegment(oldest.getStart())),
		deleteBelow(tableDebits, getSegment(oldest.getStart())),
		batch.Set(newKey(tableCoverage, shard, 0), codec.Encode(retained), nil),
	); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
