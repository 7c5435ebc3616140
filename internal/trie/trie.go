// Package trie owns the authenticated map that holds ledger state: a persistent (copy-on-write)
// binary Merkle trie of fixed-size records.
//
// A set of at most Layout.LeafCapacity records is one leaf. A larger set is a branch on the first
// bit at which its keys differ. The shape, and so the root hash, depends only on the contents.
// Every branch commits to the record count of each child, so a proof also authenticates the index
// of each record in key order.
//
// Records are returned as strings because they alias leaves that many versions of a trie share.
package trie

import (
	"iter"
	"math/bits"
	"runtime"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/crypto"
)

const (
	// MaxPrefetchKeys is the number of paths that are loaded together. They fit in a core's own cache.
	MaxPrefetchKeys = 64

	cacheLineSize = 64
)

// Layout describes the records of a trie. The first KeySize bytes of a record are its key.
type Layout struct {
	KeySize      int
	RecordSize   int
	LeafCapacity int
}

// Root commits to the contents of a trie. The zero Root is that of an empty trie.
type Root struct {
	Hash  crypto.Hash
	Count uint32
}

// Code implements codec.Value.
func (r *Root) Code(c *codec.Codec) {
	r.Hash.Code(c)
	codec.Uint(c, &r.Count)
}

// Prefix selects the keys whose first BitCount bits equal those of Key.
type Prefix struct {
	Key      []byte
	BitCount int
}

// Trie is an immutable set of records. It is safe for concurrent use.
type Trie struct {
	layout Layout
	root   node
}

// node is a branch, a leaf, the empty trie (count 0) or a subtree that a proof omits (only hash and
// count). It fills one cache line and is stored in its parent, so rehashing a path never reads a
// sibling's memory. Leaves hold no pointers, so the garbage collector does not scan them.
type node struct {
	hash     crypto.Hash
	children *[2]node
	records  string // concatenated in key order
	count    uint32
	bit      uint16 // index of the key bit that selects a child
	height   uint16 // branches on the longest path to a leaf
}

// New returns an empty trie.
func New(layout Layout) Trie { return Trie{layout: layout} }

// Root returns the commitment to the contents.
func (t *Trie) Root() Root { return Root{Hash: t.root.hash, Count: t.root.count} }

// Len returns the number of records.
func (t *Trie) Len() int { return int(t.root.count) }

// Get returns the record with the given key.
func (t *Trie) Get(key []byte) (record string, found bool) {
	return t.layout.findRecord(t.root.findLeaf(key).records, key)
}

// Prefetch loads the paths and leaves of at most MaxPrefetchKeys keys into the processor's cache. It
// descends one level at a time for all keys, so that their cache misses overlap.
func (t *Trie) Prefetch(keys [][]byte) { t.root.prefetchLeaves(keys) }

// CountRecords returns the number of records whose keys have the prefix.
func (t *Trie) CountRecords(prefix Prefix) int {
	subtree, count := t.root.findSubtree(prefix), 0
	isLeaf := subtree.children == nil
	subtree.visitRecords(t.layout.RecordSize, func(record string) bool {
		if prefix.matchesRecord(record) {
			count++
		}
		return isLeaf
	})
	if isLeaf {
		return count
	}
	// The keys of this branch agree on all bits of the prefix, so the first one decides for all.
	return count * int(subtree.count)
}

// Records iterates in key order over the records whose keys have the prefix.
func (t *Trie) Records(prefix Prefix) iter.Seq[string] {
	return func(yield func(string) bool) {
		t.root.findSubtree(prefix).visitRecords(t.layout.RecordSize, func(record string) bool {
			return !prefix.matchesRecord(record) || yield(record)
		})
	}
}

func (l Layout) findRecord(records string, key []byte) (record string, found bool) {
	for ; records != ""; records = records[l.RecordSize:] {
		if records[:l.KeySize] == string(key) {
			return records[:l.RecordSize], true
		}
	}
	return "", false
}

// findLeaf returns the only leaf that can hold key.
func (n *node) findLeaf(key []byte) *node {
	for n.children != nil {
		n = &n.children[getBit(key, int(n.bit))]
	}
	return n
}

func (n *node) prefetchLeaves(keys [][]byte) {
	var cursors [MaxPrefetchKeys]*node
	for index := range keys {
		cursors[index] = n
	}
	checksum := uint32(0) // keeps the compiler from removing the loads
	for hasBranches := true; hasBranches; {
		hasBranches = false
		for index, key := range keys {
			if cursor := cursors[index]; cursor.children != nil {
				checksum += cursor.children[0].count + cursor.children[1].count
				cursors[index], hasBranches = &cursor.children[getBit(key, int(cursor.bit))], true
			}
		}
	}
	for _, leaf := range cursors[:len(keys)] {
		for offset := len(leaf.records) - 1; offset >= 0; offset -= cacheLineSize {
			checksum += uint32(leaf.records[offset] + leaf.records[0])
		}
	}
	runtime.KeepAlive(checksum)
}

// findSubtree returns the node that holds every record with the prefix. A leaf may hold others too.
func (n *node) findSubtree(prefix Prefix) *node {
	for n.children != nil && int(n.bit) < prefix.BitCount {
		n = &n.children[getBit(prefix.Key, int(n.bit))]
	}
	return n
}

func (n *node) visitRecords(recordSize int, yield func(string) bool) bool {
	if n.children != nil {
		return n.children[0].visitRecords(recordSize, yield) && n.children[1].visitRecords(recordSize, yield)
	}
	for records := n.records; records != ""; records = records[recordSize:] {
		if !yield(records[:recordSize]) {
			return false
		}
	}
	return true
}

func (p Prefix) matchesRecord(record string) bool {
	return countCommonBits(record, p.Key, (p.BitCount+7)/8) >= p.BitCount
}

type byteSequence interface{ string | []byte }

// getBit returns the bit of key at index, counted from the most significant bit of the first byte.
func getBit[K byteSequence](key K, index int) int {
	return int(key[index>>3]>>(7-index&7)) & 1
}

// countCommonBits returns the length of the common prefix of the first size bytes of a and b.
func countCommonBits[K byteSequence](a K, b []byte, size int) int {
	for index := range size {
		if difference := a[index] ^ b[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return 8 * size
}
