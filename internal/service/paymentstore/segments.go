package paymentstore

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// Gap is a run of blocks that are neither stored nor pruned. The block after it is stored, if there is one.
type Gap struct {
	Shard      protocol.ShardID
	LastHeight protocol.Height
}

// ListGapEnds returns the header after each Gap of shard, lowest first. isFirstOpen reports that no block is
// stored before the first gap.
func (s *Store) ListGapEnds(shard protocol.ShardID) (headers []*protocol.ShardHeader, isFirstOpen bool, err error) {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	stored, err := readCoverage(snapshot, shard)
	if err != nil {
		return nil, false, s.reportDamage(err)
	}
	for index, heights := range stored.ranges {
		if stored.isMissing(heights.first - 1) {
			block, err := readBlock(snapshot, shard, heights.first)
			if err != nil {
				return nil, false, s.reportDamage(err)
			}
			headers, isFirstOpen = append(headers, &block.header), isFirstOpen || index == 0
		}
	}
	return headers, isFirstOpen, nil
}

// FindStoredHeight returns the highest stored height of shard up to maxHeight, or 0.
func (s *Store) FindStoredHeight(shard protocol.ShardID, maxHeight protocol.Height) (protocol.Height, error) {
	stored, err := readCoverage(s.db, shard)
	if err != nil {
		return 0, s.reportDamage(err)
	}
	for _, heights := range slices.Backward(stored.ranges) {
		if heights.first <= maxHeight {
			return min(heights.last, maxHeight), nil
		}
	}
	return 0, nil
}

// FindGapStart returns the first height of the Gap of shard that ends at lastHeight.
func (s *Store) FindGapStart(shard protocol.ShardID, lastHeight protocol.Height) (protocol.Height, error) {
	storedHeight, err := s.FindStoredHeight(shard, lastHeight)
	if err != nil {
		return 0, err
	}
	stored, err := readCoverage(s.db, shard)
	if err != nil {
		return 0, s.reportDamage(err)
	}
	return max(storedHeight, stored.prunedHeight) + 1, nil
}

// ReadSegment returns the longest segment that ends at height, or nil if that block is not stored, or may not be whole.
func (s *Store) ReadSegment(shard protocol.ShardID, height protocol.Height) (_ *protocol.Segment, err error) {
	defer func() { err = s.reportDamage(err) }()
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	stored, err := readCoverage(snapshot, shard)
	isStored := func(height protocol.Height) bool { return height > stored.prunedHeight && !stored.isMissing(height) }
	if err != nil || !isStored(height) || s.getFilter() != nil {
		return nil, err
	}
	return assembleSegment(snapshot, shard, height, isStored)
}

// ReadSegmentAfter returns a segment that ends at the first block after timestamp, or nil unless that block and its parent are stored.
func (s *Store) ReadSegmentAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (_ *protocol.Segment, err error) {
	defer func() { err = s.reportDamage(err) }()
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	stored, err := readCoverage(snapshot, shard)
	if err != nil || s.getFilter() != nil {
		return nil, err
	}
	for _, heights := range stored.ranges {
		height, err := findHeight(snapshot, shard, heights, func(header *protocol.ShardHeader) bool { return header.Timestamp > timestamp }) // The sum can overflow.
		if err != nil || height == heights.first && height > 1 {
			return nil, err
		}
		if height > heights.last {
			continue
		}
		segment, err := assembleSegment(snapshot, shard, height, func(height protocol.Height) bool { return height > heights.first || height == 1 })
		if err != nil || segment.Blocks[0].Header.Height == 1 {
			return segment, err
		}
		parent, err := readBlock(snapshot, shard, segment.Blocks[0].Header.Height-1)
		if err != nil {
			return nil, err
		}
		segment.Parent = &parent.header
		return segment, nil
	}
	return nil, nil
}

// assembleSegment returns the block at height, and the readable blocks before it for which isIncluded holds.
func assembleSegment(reader valueReader, shard protocol.ShardID, height protocol.Height, isIncluded func(protocol.Height) bool) (*protocol.Segment, error) {
	proof, err := readBlockProof(reader, shard, height)
	if err != nil {
		return nil, err
	}
	segment := &protocol.Segment{Proof: *proof}
	for byteCount := uint32(0); isIncluded(height) && len(segment.Blocks) < protocol.MaxSegmentBlocks; height-- {
		block, err := assembleBlock(reader, shard, height)
		if len(segment.Blocks) > 0 && (err != nil || byteCount+block.Header.PayloadSize > protocol.MaxSegmentPayload) {
			break
		}
		if err != nil {
			return nil, err
		}
		segment.Blocks, byteCount = slices.Insert(segment.Blocks, 0, block), byteCount+block.Header.PayloadSize
	}
	return segment, nil
}

func assembleBlock(reader valueReader, shard protocol.ShardID, height protocol.Height) (*protocol.ShardBlock, error) {
	record, recordErr := readBlock(reader, shard, height)
	body, bodyErr := readBody(reader, shard, height)
	if err := cmp.Or(recordErr, bodyErr); err != nil {
		return nil, err
	}
	for groupIndex := 0; len(body.Transfers) < len(body.Debits); groupIndex++ {
		group, err := readValue[protocol.TransferGroup](reader, newGroupKey(shard, height, groupIndex))
		if err != nil {
			return nil, err
		}
		body.Transfers = append(body.Transfers, group.Transfers...)
	}
	if body.WitnessHash != nil {
		if err := readInto(reader, newKey(tableWitnesses, shard, uint64(height)), blockWitnesses(body.Transfers)); err != nil {
			return nil, err
		}
	}
	return &protocol.ShardBlock{Header: record.header, Body: *body}, nil
}
