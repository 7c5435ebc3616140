package paymentstore

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/protocol"
)

// ExcludeHalts moves cutoff back, so that each later interval between two consecutive stored blocks of shard counts for
// at most protocol.MaxAgeStep. So does a gap, which may hold a halt. It leaves a cutoff that precedes every block, which a long retention would make costly.
func (s *Store) ExcludeHalts(shard protocol.ShardID, cutoff protocol.Timestamp) (_ protocol.Timestamp, err error) {
	defer func() { err = s.reportDamage(err) }()
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	stored, err := readCoverage(snapshot, shard)
	if err != nil || len(stored.ranges) == 0 {
		return cutoff, err
	}
	if oldest, err := readBlock(snapshot, shard, stored.ranges[0].first); err != nil || oldest.header.Timestamp >= cutoff {
		return cutoff, err
	}
	for index, heights := range slices.Backward(stored.ranges) {
		if cutoff, err = excludeHalts(snapshot, shard, heights, false, cutoff); err == nil && index > 0 {
			cutoff, err = excludeHalts(snapshot, shard, heightRange{stored.ranges[index-1].last, heights.first}, true, cutoff)
		}
		if err != nil {
			return 0, err
		}
	}
	return cutoff, nil
}

// excludeHalts bisects heights, newest first, and so reads a few blocks for each protocol.MaxAgeStep. With isGap, only
// the ends of heights are stored.
func excludeHalts(reader pebble.Reader, shard protocol.ShardID, heights heightRange, isGap bool, cutoff protocol.Timestamp) (protocol.Timestamp, error) {
	first, firstErr := readNextBlock(reader, shard, heights.first)
	last, err := readNextBlock(reader, shard, heights.last)
	if err = cmp.Or(firstErr, err); err != nil {
		return 0, err
	}
	excess := last.header.Timestamp.Sub(first.header.Timestamp) - protocol.MaxAgeStep
	switch {
	case excess <= 0 || last.header.Timestamp <= cutoff:
		return cutoff, nil
	case isGap || heights.first+1 == heights.last:
		return cutoff.Add(-excess), nil
	}
	middle := heights.first + (heights.last-heights.first)/2
	if cutoff, err = excludeHalts(reader, shard, heightRange{middle, heights.last}, false, cutoff); err != nil {
		return 0, err
	}
	return excludeHalts(reader, shard, heightRange{heights.first, middle}, false, cutoff)
}
