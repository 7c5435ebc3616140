package paymentstore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/protocol"
)

// shardScan walks the index entries of one term in one shard, and stops at the first gap.
type shardScan struct {
	index *pebble.Iterator // Shared with the scans of the other shards.
	shard protocol.ShardID
	*coverage
	term         []byte
	isDescending bool
	end          protocol.TransferOffset // Of Query.End, or 0.

	// cursor has passed only stored blocks. With hasEntry, the next entry adjoins it.
	cursor      protocol.TransferOffset
	hasEntry    bool
	isWaiting   bool // The next blocks may still arrive, and entryTime bounds their times.
	entryHeight protocol.Height
	entryTime   protocol.Timestamp  // Of the block at entryHeight.
	isExcluded  bool                // Query.Excluded covers that block.
	entryBody   *protocol.ShardBody // Of the same block; nil until it is needed.
}

func (s *shardScan) getEntry() protocol.TransferOffset {
	if s.isDescending {
		return s.cursor - 1
	}
	return s.cursor
}

func (s *shardScan) skipEntry() {
	if s.isDescending {
		s.cursor--
	} else {
		s.cursor++
	}
}

// findStored returns the bounds, in scan order, of the next stored transfers. If near is not the cursor, the
// blocks in between are missing. At the end of the scan, near equals far.
func (s *shardScan) findStored() (near, far protocol.TransferOffset) {
	if !s.isDescending {
		for _, stored := range s.ranges {
			if stored.getEnd() > s.cursor {
				return max(stored.getStart(), s.cursor), stored.getEnd()
			}
		}
		return max(s.cursor, s.end), max(s.cursor, s.end)
	}
	for _, stored := range slices.Backward(s.ranges) {
		if stored.getStart() < s.cursor {
			return min(stored.getEnd(), s.cursor), stored.getStart()
		}
	}
	genesis := protocol.NewTransferOffset(1, 0)
	return genesis, genesis
}

// seekEntry moves the cursor to the next entry, to a gap or to the end.
func (s *shardScan) seekEntry() error {
	s.hasEntry = false
	near, far := s.findStored()
	if near != s.cursor {
		return nil
	}
	for s.cursor != far && !s.hasEntry {
		if s.isDescending {
			s.seekBackward(far)
		} else {
			s.seekForward(far)
		}
		if err := s.index.Error(); err != nil {
			return err
		}
	}
	return nil
}

// seekForward searches one segment.
func (s *shardScan) seekForward(end protocol.TransferOffset) {
	segment, sought := getSegment(s.cursor), newIndexKey(s.shard, s.term, s.cursor)
	s.cursor = min(protocol.TransferOffset(segment+1)<<segmentBits, end)
	if s.index.SeekGE(sought) {
		if offset, isFound := parseIndexKey(s.index.Key(), sought, segment); isFound && offset < end {
			s.cursor, s.hasEntry = offset, true
		}
	}
}

// seekBackward searches one segment.
func (s *shardScan) seekBackward(start protocol.TransferOffset) {
	segment, sought := getSegment(s.cursor-1), newIndexKey(s.shard, s.term, s.cursor-1)
	s.cursor = max(protocol.TransferOffset(segment)<<segmentBits, start)
	if s.index.SeekLT(append(sought, 0)) {
		if offset, isFound := parseIndexKey(s.index.Key(), sought, segment); isFound && offset >= start {
			s.cursor, s.hasEntry = offset+1, true
		}
	}
}
