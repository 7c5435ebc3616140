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
