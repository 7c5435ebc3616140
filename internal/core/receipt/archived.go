package receipt

import (
	"fmt"
	"math"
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
	s := &IndexedSegment{Segment: segment, locations: make(map[protocol.TransferKey][]transferLocation), ownedSlots: make(map[versionedSlot]bool)}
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

// RoundUpSegmentTime lets transfers of about one age share a call of SegmentReader.ReadAfter, also one that fails.
func RoundUpSegmentTime(timestamp protocol.Timestamp) protocol.Timestamp {
	return timestamp | protocol.Timestamp(SegmentTimeResolution.Milliseconds()-1)
}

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
	Final *protocol.HeaderProof
	// ReadErrors holds the failures that have left the status at StatusPruned.
	ReadErrors []error
	segment    *protocol.Segment
	location   transferLocation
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

// NewExpiredStatus returns the status of a subject that no block of its validity period holds.
func NewExpiredStatus(subject *Subject, pruned *protocol.HeaderProof) ArchivedStatus {
	reason := fmt.Sprintf("no block up to block time %d holds the transfer", subject.ValidUntil)
	return ArchivedStatus{Result: Result{Status: StatusExpired, Reason: reason}, Final: pruned}
}

// NewBlockOutcome returns the outcome of a transfer that has debit in the block of header. A block does not name the
// shards that a transfer credits, so the mask covers all of them.
func NewBlockOutcome(header *protocol.ShardHeader, transfer *protocol.Transfer, debit protocol.Debit) protocol.Outcome {
	return protocol.Outcome{
		Key: transfer.Key(), BodyHash: transfer.BodyHash(), Result: debit.Result, Timestamp: header.Timestamp,
		AnchorTime: transfer.AnchorTime, DebitIndex: debit.Index, DestinationMask: math.MaxUint64,
	}
}
