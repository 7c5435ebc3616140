package orders

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// maxKnownPeriod is the length from which a scan skips a period whose debits are known.
const maxKnownPeriod = time.Minute

// ErrBeforeGenesis reports missing debits that executed before a move to a new genesis.
var ErrBeforeGenesis = errors.New("the debits precede the genesis")

// InactiveError is the result of SegmentReader.ReadThrough for an inactive shard without a block at or after the timestamp.
// The scan reads Head only if it reaches that time, because the block may have expired.
type InactiveError struct{ Head *protocol.ShardHeader }

func (e *InactiveError) Error() string {
	return fmt.Sprintf("shard %d is inactive after height %d", e.Head.Shard, e.Head.Height)
}

// SegmentReader supplies verified segments.
type SegmentReader interface {
	// ReadThrough returns a segment of shard that has its head, or a block after timestamp.
	ReadThrough(shard protocol.ShardID, timestamp protocol.Timestamp) (*receipt.IndexedSegment, error)
	// ReadParent returns a segment with the parent of child.
	ReadParent(child *protocol.ShardHeader) (*receipt.IndexedSegment, error)
}

// Scan reads archived blocks backwards from an account proof, to find the debits before a Span. It follows one shard while
// the blocks show that it owned the payer, and otherwise reads every shard.
type Scan struct {
	// ContinuesAfterFailure makes the scan read the other shards further back once one has failed. They may have the missing debits.
	ContinuesAfterFailure bool

	reader      SegmentReader
	payer       protocol.Address
	account     *receipt.Balance
	genesisTime protocol.Timestamp
	cursors     []*scanCursor // The latest known owner is first.
}

// scanCursor is the position of a Scan in one shard.
type scanCursor struct {
	shard protocol.ShardID
	first *protocol.ShardHeader // Of the latest segment, or nil.
	// timestamp is not before any unread block. It is set with first.
	timestamp protocol.Timestamp
	seekTime  protocol.Timestamp // Of the latest ReadThrough.
	isOwner   bool               // Of the payer, at first.
	err       error
}

// NewScan returns a scan for the debits of payer that account counts.
func NewScan(reader SegmentReader, payer protocol.Address, account *receipt.Balance, shardCount int, genesisTime protocol.Timestamp) *Scan {
	s := &Scan{reader: reader, payer: payer, account: account, genesisTime: genesisTime}
	for offset := range shardCount {
		s.cursors = append(s.cursors, &scanCursor{shard: protocol.ShardID((int(account.Shard) + offset) % shardCount)})
	}
	if account.Coverage.OwnedSince == 0 { // The slot has never moved, so no other shard can replace an unavailable segment.
		s.cursors = s.cursors[:1]
	}
	return s
}

// ReadBefore reads at most one segment, and returns the payer's debits in it. start is that of the Span of the account
// proof. Once that span has the debits, its start has moved back to the returned time.
func (s *Scan) ReadBefore(start protocol.Timestamp) (debits []*Debit, newStart protocol.Timestamp, err error) {
	if start < s.genesisTime {
		return nil, 0, ErrBeforeGenesis
	}
	for index, cursor := range s.cursors {
		if cursor.err == nil && (cursor.first == nil || cursor.timestamp >= start) {
			debits, isOwner := s.readSegment(cursor, start)
			if !isOwner {
				return debits, start, nil
			}
			s.cursors = slices.Insert(slices.Delete(s.cursors, index, index+1), 0, cursor)
			return debits, min(start, cursor.timestamp), nil
		}
		newStart, err = max(newStart, cursor.timestamp), cmp.Or(err, cursor.err)
	}
	if cursor := s.findNewestCursor(); err != nil && s.ContinuesAfterFailure && cursor != nil {
		debits, _ = s.readSegment(cursor, start)
		return debits, start, nil // The shard that has failed may have a later debit.
	}
	return nil, newStart, err
}

// findNewestCursor returns the cursor with the latest unread block, or nil.
func (s *Scan) findNewestCursor() (newest *scanCursor) {
	for _, cursor := range s.cursors {
		if cursor.err == nil && cursor.timestamp >= s.genesisTime && (newest == nil || cursor.timestamp > newest.timestamp) {
			newest = cursor
		}
	}
	return newest
}

// readSegment advances cursor, and reports whether its shard owned the payer from there until start.
func (s *Scan) readSegment(cursor *scanCursor, start protocol.Timestamp) (debits []*Debit, isOwner bool) {
	var segment *receipt.IndexedSegment
	if cursor.first == nil || min(cursor.timestamp, cursor.seekTime).Sub(start) > maxKnownPeriod {
		segment, cursor.err = s.reader.ReadThrough(cursor.shard, start)
		// A shard that has no block after start may have lost the slot since its head.
		cursor.seekTime, isOwner = start, cursor.err == nil && (cursor.shard == s.account.Shard || segment.GetRange().LastTime > start)
	} else {
		segment, cursor.err = s.reader.ReadParent(cursor.first)
		isOwner = cursor.isOwner
	}
	if inactive, isInactive := errors.AsType[*InactiveError](cursor.err); isInactive {
		cursor.first, cursor.timestamp, cursor.isOwner, cursor.err = receipt.NewChildHeader(inactive.Head), inactive.Head.Timestamp, false, nil
		if inactive.Head.Height == 0 {
			cursor.timestamp = s.genesisTime - 1
		}
		return nil, false
	}
	if cursor.err != nil {
		return nil, false
	}
	for _, block := range slices.Backward(segment.Blocks) {
		version := block.Header.Slots.Version
		// The shard can have lost the slot after the proof, but only in blocks that execute none of its debits.
		cursor.isOwner = cursor.shard == s.account.Shard && version >= s.account.Coverage.OwnedSince || segment.ShowsOwnership(s.payer.Slot(), version)
		isOwner = isOwner && cursor.isOwner
		for index, transfer := range slices.Backward(block.Body.Transfers) {
			if debit := block.Body.Debits[index]; transfer.Payer == s.payer && debit.Index <= s.account.DebitCount {
				debits = append(debits, &Debit{codec.Clone(transfer), debit.Index, debit.Result, block.Header.Timestamp})
			}
		}
	}
	cursor.first = &segment.Blocks[0].Header
	if cursor.timestamp = cursor.first.Timestamp; cursor.first.Height == 1 {
		cursor.timestamp = s.genesisTime - 1
	}
	return debits, isOwner
}
