package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
)

const (
	// HistoryDuration is the age up to which every block can be downloaded and every outcome proved.
	HistoryDuration = 24 * time.Hour
	// HistoryRetention is the root time for which validators keep final blocks, and light clients the committees
	// that prove them. It has a margin for a transfer's validity period and for the download.
	HistoryRetention = HistoryDuration + time.Hour
	// MaxAgeStep bounds what a halt of the root chain adds to the age of history.
	MaxAgeStep = time.Hour
	// MaxSegmentBlocks bounds the blocks of a Segment.
	MaxSegmentBlocks = 64
	// MaxSegmentPayload bounds the payload bytes of a Segment with several blocks.
	MaxSegmentPayload = 1 << 20
)

// Segment is a run of one shard's final blocks: the unit in which history is stored and downloaded.
type Segment struct {
	Parent *ShardHeader  // Of the first block; may be nil. With it, no block time falls between two segments.
	Blocks []*ShardBlock // Consecutive and not empty.
	Proof  BlockProof    // Of the last block.
}

// Code implements codec.Value.
func (s *Segment) Code(c *codec.Codec) {
	c.Version("segment", 1)
	codec.Optional(c, &s.Parent)
	codec.PointerList(c, &s.Blocks, MaxSegmentBlocks)
	s.Proof.Code(c)
}

// VerifyBlocks checks that Proof.Final.Header commits to every block. It does not verify Proof.Final.
func (s *Segment) VerifyBlocks() error {
	if len(s.Blocks) == 0 {
		return fmt.Errorf("%w: the segment has no block", ErrInvalidProof)
	}
	last, err := s.Proof.VerifyAncestry()
	if err != nil {
		return err
	}
	if first := s.Blocks[0].Header.Height; last.Height-first != Height(len(s.Blocks)-1) {
		return fmt.Errorf("%w: %d blocks span heights %d to %d", ErrInvalidProof, len(s.Blocks), first, last.Height)
	}
	expected := last.Hash()
	for _, block := range slices.Backward(s.Blocks) {
		if hash := block.Header.Hash(); hash != expected {
			return fmt.Errorf("%w: block has hash %s, expected %s", ErrInvalidProof, hash, expected)
		}
		if err := block.CheckPayload(); err != nil {
			return err
		}
		expected = block.Header.Parent
	}
	if s.Parent != nil && s.Parent.Hash() != expected {
		return fmt.Errorf("%w: the segment's parent has hash %s, expected %s", ErrInvalidProof, s.Parent.Hash(), expected)
	}
	return nil
}

// ProveBlock returns the proof of the block at index.
func (s *Segment) ProveBlock(index int) BlockProof {
	proof := BlockProof{Final: s.Proof.Final}
	for _, block := range s.Blocks[index : len(s.Blocks)-1] {
		proof.Ancestors = append(proof.Ancestors, block.Header)
	}
	proof.Ancestors = append(proof.Ancestors, s.Proof.Ancestors...)
	return proof
}

// Split divides s, which may exceed the limits of a Segment, into segments within them.
func (s *Segment) Split() (segments []*Segment) {
	parent, start, byteCount := s.Parent, 0, uint32(0)
	for index, block := range s.Blocks {
		byteCount += block.Header.PayloadSize
		end := index + 1
		if end == len(s.Blocks) || end-start == MaxSegmentBlocks || byteCount+s.Blocks[end].Header.PayloadSize > MaxSegmentPayload {
			segments = append(segments, &Segment{Parent: parent, Blocks: s.Blocks[start:end], Proof: s.ProveBlock(index)})
			parent, start, byteCount = &block.Header, end, 0
		}
	}
	return segments
}

// GetRange returns the heights and block times of Blocks.
func (s *Segment) GetRange() SegmentRange {
	first, last := &s.Blocks[0].Header, &s.Blocks[len(s.Blocks)-1].Header
	return SegmentRange{first.Shard, first.Height, last.Height, cmp.Or(s.Parent, first).Timestamp, last.Timestamp}
}

// SegmentRange describes the first and the last block of a Segment. FirstTime is that of its Parent, if it has one.
type SegmentRange struct {
	Shard                   ShardID
	FirstHeight, LastHeight Height
	FirstTime, LastTime     Timestamp
}

// SegmentQuery selects a Segment with the block at Height. If Height is 0, it selects one with the first
// block after Timestamp, and with the parent that shows it to be the first.
type SegmentQuery struct {
	Shard     ShardID
	Height    Height
	Timestamp Timestamp
}

// Code implements codec.Value.
func (q *SegmentQuery) Code(c *codec.Codec) {
	codec.Uint(c, &q.Shard)
	codec.Uint(c, &q.Height)
	codec.Uint(c, &q.Timestamp)
}

// MatchesRange reports whether a segment with the range r answers q.
func (q SegmentQuery) MatchesRange(r SegmentRange) bool {
	if q.Height > 0 {
		return r.Shard == q.Shard && r.FirstHeight <= q.Height && q.Height <= r.LastHeight
	}
	return r.Shard == q.Shard && (r.FirstTime <= q.Timestamp || r.FirstHeight == 1) && q.Timestamp < r.LastTime
}

// String implements fmt.Stringer.
func (q SegmentQuery) String() string {
	if q.Height > 0 {
		return fmt.Sprintf("height %d of shard %d", q.Height, q.Shard)
	}
	return fmt.Sprintf("block time %d of shard %d", q.Timestamp, q.Shard)
}
