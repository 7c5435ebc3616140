// Package trie owns the authenticated map that holds ledger state: a persistent (copy-on-write) binary
// Merkle trie of partitions, each of them a log-structured merge tree of fixed-size records.
//
// The first bits of a key select its partition. A partition is a list of runs, newest first, and a run
// is a sorted array of records with a Merkle tree. An update adds a run and merges runs of similar size,
// so it copies and hashes memory sequentially, and the garbage collector has few objects to mark. A
// record supersedes those with its key in older runs. The root depends on the sequence of updates, not
// only on the contents. journal/decisions/ledger-state.md has the measurements.
//
// Records are returned as strings because they alias runs that many versions of a trie share.
package trie

import (
	"encoding/binary"
	"iter"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// maxPartitionBits bounds Layout.PartitionBits, and so the depth of a trie.
const maxPartitionBits = 12

// Layout describes the records of a trie. The first KeySize bytes of a record are its key.
type Layout struct {
	KeySize       int
	RecordSize    int // even, and at least 8
	PartitionBits int
	LeafCapacity  int // records in one leaf of a run's Merkle tree
	// PaddingBits is the number of zero bits that follow the first 12 bits of each key. It affects only the speed of lookups.
	PaddingBits int
	// IsInsertOnly promises that no merge is needed to reclaim space: an update repeats a stored key only if each
	// DeleteFunc that selects the new record also selects the old one.
	IsInsertOnly bool
	// HasUnboundedMerges makes an insert-only layout seal no run. Only the roots of format 1 need it.
	HasUnboundedMerges bool
	// MergesOnDeletion makes DeleteFunc merge a small insert-only partition. Only the roots of formats 1 to 3 need it.
	MergesOnDeletion bool
}

// Root commits to a trie. The zero Root is that of an empty trie.
type Root struct {
	Hash  crypto.Hash
	Count uint32 // of the stored records, superseded ones included
}

// Code implements codec.Value.
func (r *Root) Code(c *codec.Codec) {
	r.Hash.Code(c)
	codec.Uint(c, &r.Count)
}

// Prefix selects the keys whose first BitCount bits, at most 64, equal those of Key.
type Prefix struct {
	Key      []byte
	BitCount int
}

// Trie is an immutable set of records. It is safe for concurrent use.
type Trie struct {
	layout Layout
	root   node
}

// node is the subtree of the partitions that share a path. It is empty (count 0), a single partition, a
// branch on the key bit at its depth, or a subtree that a proof omits (only hash and count).
type node struct {
	hash      crypto.Hash
	children  *[2]node
	runs      []run // of a partition, newest first
	count     uint32
	partition uint16
}

// New returns an empty trie.
func New(layout Layout) Trie { return Trie{layout: layout} }

// Root returns the commitment to the stored records.
func (t *Trie) Root() Root { return t.root.getRoot() }

// Len returns the number of stored records, superseded ones included.
func (t *Trie) Len() int { return int(t.root.count) }

// CountRecords is Len for the records that have the prefix.
func (t *Trie) CountRecords(prefix Prefix) (count int) {
	if prefix.BitCount <= t.layout.PartitionBits {
		start, end := t.root.findRange(&t.layout, prefix)
		return end - start
	}
	runs := t.findRuns(padBits(prefix.Key))
	for index := range runs {
		start, end := t.layout.findPrefix(&runs[index], prefix)
		count += end - start
	}
	return count
}

// Records iterates in key order over the current records whose keys have the prefix.
func (t *Trie) Records(prefix Prefix) iter.Seq[string] {
	return func(yield func(string) bool) {
		subtree, _ := t.root.findSubtree(prefix)
		m := merger{Layout: t.layout}
		subtree.visitPartitions(func(partition *node) bool {
			if !m.matchesPartition(prefix, partition.partition) {
				return true
			}
			for records := m.listRecords(partition.runs, prefix); records != ""; records = records[m.RecordSize:] {
				if !yield(records[:m.RecordSize]) {
					return false
				}
			}
			return true
		})
	}
}

func (n *node) getRoot() Root { return Root{Hash: n.hash, Count: n.count} }

// findSubtree returns the node that holds every record with the prefix, and the number of stored records
// before it. A partition may hold other records too.
func (n *node) findSubtree(prefix Prefix) (subtree *node, start int) {
	bits := padBits(prefix.Key)
	for depth := 0; n.children != nil && depth < prefix.BitCount; depth++ {
		side := getBit(bits, depth)
		start += side * int(n.children[0].count)
		n = &n.children[side]
	}
	return n, start
}

// findRange returns the indices of the stored records in the partitions that can have the prefix.
func (n *node) findRange(layout *Layout, prefix Prefix) (start, end int) {
	subtree, start := n.findSubtree(prefix)
	if subtree.runs != nil && !layout.matchesPartition(prefix, subtree.partition) {
		return start, start
	}
	return start, start + int(subtree.count)
}

func (n *node) visitPartitions(visit func(*node) bool) bool {
	if n.children != nil {
		return n.children[0].visitPartitions(visit) && n.children[1].visitPartitions(visit)
	}
	return n.runs == nil || visit(n)
}

// getBounds returns the lowest and the highest result of loadBits for a record with the prefix.
func (p Prefix) getBounds() (lowBits, highBits uint64) {
	freeBits := ^uint64(0) >> p.BitCount
	return padBits(p.Key) &^ freeBits, padBits(p.Key) | freeBits
}

// matchesBits compares at most bitCount of the leading bits of a key with the prefix.
func (p Prefix) matchesBits(bits uint64, bitCount int) bool {
	return (bits^padBits(p.Key))>>(64-min(p.BitCount, bitCount)) == 0
}

func (l *Layout) matchesPartition(prefix Prefix, partition uint16) bool {
	return prefix.matchesBits(l.getPartitionBits(partition), l.PartitionBits)
}

func (l *Layout) getPartition(bits uint64) uint16 { return uint16(bits >> (64 - l.PartitionBits)) }

func (l *Layout) getPartitionBits(partition uint16) uint64 {
	return uint64(partition) << (64 - l.PartitionBits)
}

// getKeyMask selects the key's part of the result of loadBits.
func (l *Layout) getKeyMask() uint64 { return ^uint64(0) << max(64-8*l.KeySize, 0) }

// loadBits returns the first 64 bits of a record.
func loadBits(record string) uint64 {
	_ = record[7] // With one bounds check, the compiler combines the loads.
	return uint64(record[0])<<56 | uint64(record[1])<<48 | uint64(record[2])<<40 | uint64(record[3])<<32 |
		uint64(record[4])<<24 | uint64(record[5])<<16 | uint64(record[6])<<8 | uint64(record[7])
}

// padBits returns the first 64 bits of a key of any length, padded with zeros.
func padBits(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// getBit returns the bit at index, counted from the most significant one.
func getBit(bits uint64, index int) int { return int(bits << (index & 63) >> 63) }
