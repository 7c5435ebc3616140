package ledger

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// fullCopySize is the size of a move up to which every copy is complete, so that a lost one delays no other.
const fullCopySize = 1 << 20

// SlotCopy proves all records of a move's slots after one block of its source.
type SlotCopy struct {
	Header  protocol.ShardHeader
	Summary protocol.StateSummary
	Proofs  []trie.Proof // Of each table, for each slot.
}

// Code implements codec.Value.
func (s *SlotCopy) Code(c *codec.Codec) {
	s.Header.Code(c)
	s.Summary.Code(c)
	codec.ListFunc(c, &s.Proofs, protocol.MaxMoveSlots*int(protocol.SlotTableCount), func(c *codec.Codec, proof *trie.Proof) { proof.CodePath(c) })
}

// SlotRecords is a verified SlotCopy. Blocks of the destination import what they lack of it.
type SlotRecords struct {
	StartHeight protocol.RootHeight // Of the move.
	Header      protocol.ShardHeader
	records     [protocol.SlotTableCount][]byte // In key order.
	bases       []trie.Base                     // By index in SlotCopy.Proofs.
}

// CopySlots returns the records of slots with their proofs, or false if they exceed protocol.MaxMoveSize or a message.
func (s *State) CopySlots(slots []protocol.Slot) (*SlotCopy, bool) { return s.copySlots(slots, false) }

// CopySlotChanges is CopySlots for a recipient of an earlier copy. Above fullCopySize, it omits the oldest run of
// accounts, which holds at least four fifths of them.
func (s *State) CopySlotChanges(slots []protocol.Slot) (*SlotCopy, bool) {
	return s.copySlots(slots, true)
}

func (s *State) copySlots(slots []protocol.Slot, mayOmit bool) (*SlotCopy, bool) {
	slotCopy, size := &SlotCopy{Header: *s.header, Summary: s.summary}, 0
	for _, slot := range slots {
		size += getSlotSize(s, slot)
	}
	if size > protocol.MaxMoveSize {
		return nil, false
	}
	for _, slot := range slots {
		for table := range protocol.SlotTableCount {
			prove := s.tables[table].ProvePrefix
			if mayOmit && size > fullCopySize && table == protocol.TableAccounts {
				prove = s.tables[table].ProvePrefixChanges
			}
			slotCopy.Proofs = append(slotCopy.Proofs, prove(getSlotPrefix(slot)))
		}
	}
	return slotCopy, codec.MeasureSize(slotCopy) <= protocol.MaxPayloadSize
}

// Verify checks that the copy holds every record of the move's slots. The caller authenticates Header.
// previous is nil, or an earlier result for move. The error wraps trie.ErrUnknownBase if the copy needs another.
func (s *SlotCopy) Verify(move *protocol.SlotMove, previous *SlotRecords) (*SlotRecords, error) {
	const tableCount = int(protocol.SlotTableCount)
	if err := cmp.Or(
		compareField("shard", s.Header.Shard, move.Source),
		compareField("proof count", len(s.Proofs), len(move.Slots)*tableCount),
		s.Summary.Verify(&s.Header),
	); err != nil {
		return nil, err
	}
	verified := &SlotRecords{StartHeight: move.StartHeight, Header: s.Header, bases: make([]trie.Base, len(s.Proofs))}
	if previous != nil {
		copy(verified.bases, previous.bases)
	}
	for index := range s.Proofs {
		slot, table := move.Slots[index/tableCount], protocol.Table(index%tableCount)
		records, err := s.Proofs[index].VerifyPrefixChanges(table.GetLayout(), s.Summary.Tables[table], getSlotPrefix(slot), &verified.bases[index])
		if err != nil {
			return nil, fmt.Errorf("table %d of slot %d: %w", table, slot, err)
		}
		verified.records[table] = append(verified.records[table], records...)
	}
	return verified, nil
}

// hashSlots returns a digest of the current records of slots. Unlike a trie root, it does not depend on
// the order in which they were written.
func (s *State) hashSlots(slots []protocol.Slot) protocol.Hash {
	var digests, records []byte
	for _, slot := range slots {
		for table := range protocol.SlotTableCount {
			records = records[:0]
			for record := range s.tables[table].Records(getSlotPrefix(slot)) {
				if !isClosedHold(table, record) {
					records = append(records, record...)
				}
			}
			digest := crypto.Sum(crypto.DomainSlotRecords, records)
			digests = append(digests, digest[:]...)
		}
	}
	return crypto.Sum(crypto.DomainSlotDigest, digests)
}
