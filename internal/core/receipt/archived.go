package receipt

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// IndexedSegment is a verified segment with an index of its transfers.
type IndexedSegment struct {
	*protocol.Segment
	locations map[protocol.TransferKey][]transferLocation
	// ownedSlots holds the slots of the payers: a shard executes only the transfers of a slot that it owns.
	ownedSlots map[versionedSlot]bool
}

type transferLocation struct{ blockIndex, index int }

type versionedSlot struct {
	slot    protocol.Slot
	version protocol.SlotVersion
}

// NewIndexedSegment indexes segment, which the caller must have verified.
func NewIndexedSegment(segment *protocol.Segment) *IndexedSegment {
	s := &IndexedSegment{segment, make(map[protocol.TransferKey][]transferLocation), make(map[versionedSlot]bool)}
	for blockIndex, block := range segment.Blocks {
		for index, transfer := range block.Body.Transfers {
			key := transfer.Key()
			s.locations[key] = append(s.locations[key], transferLocation{blockIndex, index})
			s.ownedSlots[versionedSlot{transfer.Payer.Slot(), block.Header.Slots.Version}] = true
		}
	}
	return s
}

// ShowsOwnership reports whether a block of the segment proves that its shard owned slot at version.
func (s *IndexedSegment) ShowsOwnership(slot protocol.Slot, version protocol.SlotVersion) bool {
	return s.ownedSlots[versionedSlot{slot, version}]
}

// SegmentTimeResolution is the most by which a SegmentReader may round a timestamp up.
const SegmentTimeResolution = 4096 * time.Millisecond

// SegmentReader supplies verified segments.
type SegmentReader interface {
	// ReadAfter returns a segment of shard that ends after timestamp, as soon after it as can be verified.
	ReadAfter(shard protocol.ShardID, timestamp protocol.Timestamp) (*IndexedSegment, error)
	// ReadParent returns a segment with the parent of child.
	ReadParent(child *protocol.ShardHeader) (*IndexedSegment, error)
	// ReadChild returns a segment with the child of parent.
	ReadChild(parent *protocol.ShardHeader) (*IndexedSegment, error)
	// FindInactiveHead returns the head of shard if that is inactive, and otherwise nil. It is not older than any earlier proof.
	FindInactiveHead(shard protocol.ShardID) (*protocol.ShardHeader, error)
}

// NewChildHeader returns an argument for which SegmentReader.ReadParent reads the block of parent.
func NewChildHeader(parent *protocol.ShardHeader) *protocol.ShardHeader {
	return &protocol.ShardHeader{Shard: parent.Shard, Height: parent.Height + 1, Parent: parent.Hash()}
}

// ArchivedStatus is what the blocks of a transfer's validity period show.
type ArchivedStatus struct {
	Result
	// Final is the proving header. An executed transfer is in its block or in an ancestor.
	Final    *protocol.HeaderProof
	segment  *protocol.Segment
	location transferLocation
}

// GetExecution returns the transfer of a status with StatusCommitted, and the header of its block.
func (s *ArchivedStatus) GetExecution() (*protocol.Transfer, *protocol.ShardHeader) {
	block := s.segment.Blocks[s.location.blockIndex]
	return block.Body.Transfers[s.location.index], &block.Header
}

// ProvePayment returns the proof, without transitions, of a transfer with StatusCommitted. It returns nil if only the
// hashes of later segments link the transfer to Final.
func (s *ArchivedStatus) ProvePayment() *PaymentProof {
	if !hasRootProof(s.segment) {
		return nil
	}
	return NewSegmentProof(s.segment, s.location.blockIndex, s.location.index)
}

// hasRootProof is false for a segment that a SegmentReader has verified by the hash in its child.
func hasRootProof(segment *protocol.Segment) bool { return segment.Proof.Final.Root.Header.Height > 0 }

// SearchArchive decides a subject for which a state proof against pruned has shown StatusPruned with watermark.
//
// It reads the blocks of the subject's execution window (S7).
func SearchArchive(reader SegmentReader, subject *Subject, pruned *protocol.HeaderProof, watermark protocol.Timestamp) ArchivedStatus {
	return searchPeriod(reader, subject, pruned, blockPeriod{protocol.GetAnchorTime(subject.ValidUntil), min(subject.ValidUntil, watermark)})
}

// blockPeriod is an inclusive range of block times.
type blockPeriod struct{ start, end protocol.Timestamp }

// searchPeriod returns StatusExpired if no block of period holds the subject's key.
//
// A transfer executes only in the shard that then owns its payer (S7). The state proof names the owner at one slot
// version. Unless the period's blocks show that the same shard was the owner then, the search covers every shard. If
// it finds nothing, a block that cannot be read leaves the status at StatusPruned.
func searchPeriod(reader SegmentReader, subject *Subject, pruned *protocol.HeaderProof, period blockPeriod) ArchivedStatus {
	s := archiveSearch{reader: reader, subject: subject, period: period, slot: subject.Payer.Slot(), owner: &pruned.Header, final: pruned}
	isDecided, err := s.searchShard(s.owner.Shard)
	for shard := range protocol.ShardID(len(s.owner.Sent)) {
		if !isDecided && s.owner.Slots.Version > 0 && shard != s.owner.Shard { // No slot has moved at version 0.
			var shardErr error
			isDecided, shardErr = s.searchShard(shard)
			err = cmp.Or(err, shardErr)
		}
	}
	switch {
	case !isDecided && err != nil:
		return ArchivedStatus{Result: Result{Status: StatusPruned, Reason: fmt.Sprintf("the state has pruned the outcome: %v", err)}, Final: pruned}
	case s.found != nil:
		return *s.found
	}
	return NewExpiredStatus(subject, pruned)
}

// NewExpiredStatus returns the status of a subject that no block of its validity period holds.
func NewExpiredStatus(subject *Subject, pruned *protocol.HeaderProof) ArchivedStatus {
	reason := fmt.Sprintf("no block up to block time %d holds the transfer", subject.ValidUntil)
	return ArchivedStatus{Result: Result{Status: StatusExpired, Reason: reason}, Final: pruned}
}

type archiveSearch struct {
	reader  SegmentReader
	subject *Subject
	period  blockPeriod
	slot    protocol.Slot         // Of the payer.
	owner   *protocol.ShardHeader // Its shard owns slot at its slot version.

	found *ArchivedStatus       // The subject's execution, or else a conflict.
	final *protocol.HeaderProof // The latest proof with a root block.
}

// searchShard reads backwards from a block after the period to one before it. It reports whether it
// found the subject, or else that shard owned the payer throughout.
func (s *archiveSearch) searchShard(shard protocol.ShardID) (isDecided bool, err error) {
	isOwner := map[protocol.SlotVersion]bool{} // At each version of the blocks so far.
	segment, err := s.readLastSegment(shard)
	if segment == nil && err == nil {
		return false, nil
	}
	for err == nil {
		if s.searchSegment(segment) {
			return true, nil
		}
		for _, block := range segment.Blocks {
			if version := block.Header.Slots.Version; !isOwner[version] {
				isOwner[version] = shard == s.owner.Shard && version == s.owner.Slots.Version || segment.ShowsOwnership(s.slot, version)
			}
		}
		first := &segment.Blocks[0].Header
		if first.Height == 1 || first.Timestamp < s.period.start {
			return !slices.Contains(slices.Collect(maps.Values(isOwner)), false), nil
		}
		segment, err = s.reader.ReadParent(first)
	}
	return s.searchForwards(shard), err
}

// readLastSegment returns a segment that ends after the period, or with the last block of an inactive shard. It returns nil if
// such a shard has no block in the period: it owns no slot before its next block is final.
func (s *archiveSearch) readLastSegment(shard protocol.ShardID) (_ *IndexedSegment, err error) {
	var head *protocol.ShardHeader
	if int(shard) >= s.owner.CountActiveShards() {
		if head, err = s.reader.FindInactiveHead(shard); err != nil {
			return nil, err
		}
	}
	switch {
	case head != nil && (head.Height == 0 || head.Timestamp < s.period.start):
		return nil, nil
	case head != nil && head.Timestamp.Sub(s.period.end) <= SegmentTimeResolution:
		return s.reader.ReadParent(NewChildHeader(head))
	}
	return s.reader.ReadAfter(shard, s.period.end)
}

// searchForwards reports whether the subject is between the start of the period and the first missing block.
func (s *archiveSearch) searchForwards(shard protocol.ShardID) bool {
	segment, err := s.reader.ReadAfter(shard, s.period.start.Add(-SegmentTimeResolution))
	for err == nil {
		last := &segment.Blocks[len(segment.Blocks)-1].Header
		if isFound := s.searchSegment(segment); isFound || last.Timestamp > s.period.end {
			return isFound
		}
		segment, err = s.reader.ReadChild(last)
	}
	return false
}

// searchSegment reports whether segment holds the subject itself.
func (s *archiveSearch) searchSegment(segment *IndexedSegment) bool {
	if hasRootProof(segment.Segment) {
		s.final = &segment.Proof.Final
	}
	for _, location := range segment.locations[s.subject.Key] {
		block, final := segment.Blocks[location.blockIndex], s.final
		outcome := NewBlockOutcome(&block.Header, block.Body.Transfers[location.index], block.Body.Debits[location.index])
		result := classifyOutcome(final, s.subject, &outcome)
		if s.found = (&ArchivedStatus{result, final, segment.Segment, location}); result.Status != StatusConflict {
			return true
		}
	}
	return false
}

// NewBlockOutcome returns the outcome of a transfer that has debit in the block of header. A block does not name the
// shards that a transfer credits, so the mask covers all of them.
func NewBlockOutcome(header *protocol.ShardHeader, transfer *protocol.Transfer, debit protocol.Debit) protocol.Outcome {
	return protocol.Outcome{
		Key: transfer.Key(), BodyHash: transfer.BodyHash(), Result: debit.Result, Timestamp: header.Timestamp,
		AnchorTime: transfer.AnchorTime, DebitIndex: debit.Index, DestinationMask: math.MaxUint64,
	}
}
