package paymentstore

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// SkipCovered returns the offsets of cursor, each raised beyond the newest stored block that covered covers.
func (s *Store) SkipCovered(cursor protocol.FeedCursor, covered *protocol.Coverage) (_ protocol.FeedCursor, err error) {
	defer func() { err = s.reportDamage(err) }()
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	cursor = cursor.WithAccount(nil)
	isUncovered := func(header *protocol.ShardHeader) bool { return !covered.Covers(header) }
	for shard := range protocol.ShardID(len(cursor)) {
		stored, err := readCoverage(snapshot, shard)
		if err != nil {
			return nil, err
		}
		for _, heights := range slices.Backward(stored.ranges) {
			height, err := findHeight(snapshot, shard, heights, isUncovered)
			if err != nil {
				return nil, err
			}
			if height > heights.first {
				cursor[shard] = s.newCursor(max(cursor[shard].TransferOffset, protocol.NewTransferOffset(height, 0)))
				break
			}
		}
	}
	return cursor, nil
}

// HasPassedCovered reports whether a stored block of each shard shows that covered covers no block from cursor on.
func (s *Store) HasPassedCovered(cursor protocol.FeedCursor, covered *protocol.Coverage) (_ bool, err error) {
	defer func() { err = s.reportDamage(err) }()
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	for shard := range protocol.ShardID(len(cursor)) {
		stored, err := readCoverage(snapshot, shard)
		if err != nil {
			return false, err
		}
		height := min(cursor[shard].GetHeight(), stored.getHeight())
		if !stored.isStored(height) {
			return false, nil
		}
		block, err := readNextBlock(snapshot, shard, height)
		if err != nil || block.header.Height > height || covered.Covers(&block.header) {
			return false, err
		}
	}
	return true, nil
}
