package paymentstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// maxDebitPageBytes is the size of proofs from which ReadDebits takes no more.
const maxDebitPageBytes = 1 << 20

// The sizes of the last fields of a key of tableDebits.
const (
	payerPrefixSize = 12
	debitIndexSize  = 8
)

// DebitGroup proves consecutive debits of one payer.
type DebitGroup struct {
	BlockProof    []byte // Nil if the previous group is in the same block.
	TransferProof []byte
}

// newDebitKey shortens payer, whose key a collision would overwrite. A payer needs the private key of its address, so
// matching another's prefix takes 2^96 steps.
func newDebitKey(shard protocol.ShardID, segment uint64, payer protocol.Address, index protocol.DebitIndex) []byte {
	key := append(newKey(tableDebits, shard, segment), payer[:payerPrefixSize]...)
	return binary.BigEndian.AppendUint64(key, uint64(index))
}

func isFirstDebitInGroup(transfers []*protocol.Transfer, index int) bool {
	earlier := transfers[index-index%protocol.TransferGroupSize : index]
	return !slices.ContainsFunc(earlier, func(transfer *protocol.Transfer) bool { return transfer.Payer == transfers[index].Payer })
}

// debitReader builds one page from a snapshot.
type debitReader struct {
	snapshot    *pebble.Snapshot
	keys        *pebble.Iterator
	payer       protocol.Address
	first, next protocol.DebitIndex // The range that remains to be read, from next down.

	groups    []DebitGroup
	byteCount int
	shard     protocol.ShardID // Of the last group.
	height    protocol.Height
	tree      *merkle.Tree // The payload tree of that block.
}

// ReadDebits returns the groups with the debits of payer from last down to first, which must be positive. It stops
// at a debit that the store lacks, and at maxDebitPageBytes.
func (s *Store) ReadDebits(payer protocol.Address, first, last protocol.DebitIndex) (_ []DebitGroup, err error) {
	defer func() { err = s.reportDamage(err) }()
	r := &debitReader{snapshot: s.db.NewSnapshot(), payer: payer, first: first, next: last}
	defer r.snapshot.Close()
	if err := s.getFilter().checkAccount(payer); err != nil {
		return nil, err
	}
	if r.keys, err = r.snapshot.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(tableDebits)}, UpperBound: []byte{byte(tableDebits + 1)}}); err != nil {
		return nil, err
	}
	defer r.keys.Close()
	for previous := protocol.DebitIndex(0); !r.isDone() && r.next != previous; { // A slot move can lead to an earlier shard.
		previous = r.next
		for shard := range protocol.ShardID(s.ShardCount) {
			if err := r.readShard(shard); err != nil {
				return nil, err
			}
		}
	}
	return r.groups, nil
}

func (r *debitReader) isDone() bool { return r.next < r.first || r.byteCount >= maxDebitPageBytes }

func (r *debitReader) readShard(shard protocol.ShardID) error {
	stored, err := readCoverage(r.snapshot, shard)
	if err != nil || len(stored.ranges) == 0 {
		return err
	}
	oldest := getSegment(stored.ranges[0].getStart())
	for end := getSegment(protocol.NewTransferOffset(stored.getHeight(), 0)) + 1; end > oldest && !r.isDone(); {
		sought := newDebitKey(shard, end-1, r.payer, r.next)
		previous := r.next
		if r.keys.SeekLT(append(sought, 0)) && bytes.HasPrefix(r.keys.Key(), sought[:len(sought)-debitIndexSize]) {
			value, err := r.keys.ValueAndErr()
			offset, _ := binary.Uvarint(value)
			if err == nil && stored.isStored(protocol.TransferOffset(offset).GetHeight()) {
				err = r.addGroup(shard, protocol.TransferOffset(offset))
			}
			if err != nil {
				return err
			}
		}
		if r.next == previous {
			end--
		}
	}
	return r.keys.Error()
}

// addGroup adds the group of the transfer at offset, if that has the debit at next.
func (r *debitReader) addGroup(shard protocol.ShardID, offset protocol.TransferOffset) error {
	height, groupIndex := offset.GetHeight(), offset.GetIndex()/protocol.TransferGroupSize
	group, err := readValue[protocol.TransferGroup](r.snapshot, newGroupKey(shard, height, groupIndex))
	if err != nil {
		return err
	}
	previous := r.next
	for index, transfer := range slices.Backward(group.Transfers) {
		if transfer.Payer == r.payer && group.Debits[index].Index == r.next {
			r.next--
		}
	}
	if r.next == previous {
		return nil
	}
	var proofs DebitGroup
	if r.tree == nil || shard != r.shard || height != r.height {
		if r.tree, proofs.BlockProof, err = proveBlock(r.snapshot, shard, height); err != nil {
			return err
		}
		r.shard, r.height = shard, height
	}
	group.Path = r.tree.Prove(1 + groupIndex)
	proofs.TransferProof = codec.Encode(group)
	r.groups, r.byteCount = append(r.groups, proofs), r.byteCount+len(proofs.BlockProof)+len(proofs.TransferProof)
	return nil
}

// proveBlock returns the payload tree and the encoded BlockProof of a stored block.
func proveBlock(reader valueReader, shard protocol.ShardID, height protocol.Height) (*merkle.Tree, []byte, error) {
	leaves, leavesErr := readValue[payloadLeaves](reader, newKey(tableLeaves, shard, uint64(height)))
	proof, proofErr := readBlockProof(reader, shard, height)
	if err := cmp.Or(leavesErr, proofErr); err != nil {
		return nil, nil, err
	}
	return merkle.NewTree(*leaves), codec.Encode(proof), nil
}
