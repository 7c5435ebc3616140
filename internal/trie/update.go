package trie

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/salvora/salvora/internal/crypto"
)

// MergeFunc combines a change into stored, a copy of the existing record with the same key.
type MergeFunc func(stored, change []byte)

// ReplaceRecord is the MergeFunc that keeps the change.
func ReplaceRecord(stored, change []byte) { copy(stored, change) }

// Update returns the trie with changes applied: concatenated records in any order, each inserted or,
// if its key exists, passed to merge. It copies and hashes each affected node once.
func (t *Trie) Update(changes []byte, merge MergeFunc) Trie {
	result := *t
	u := updater{Layout: t.layout, nodeWriter: newNodeWriter(), merge: merge}
	u.updateNode(&result.root, 0, sortRecords(changes, t.layout.RecordSize))
	u.finishNodes()
	return result
}

// DeleteFunc returns the trie without the records that have the prefix and satisfy shouldDelete.
func (t *Trie) DeleteFunc(prefix Prefix, shouldDelete func(record string) bool) Trie {
	u := updater{Layout: t.layout, nodeWriter: newNodeWriter()}
	result := Trie{layout: t.layout, root: u.deleteRecords(&t.root, prefix, shouldDelete)}
	u.writeUnhashedNodes(&result.root)
	u.finishNodes()
	return result
}

// updater is the state of one pass over a trie.
type updater struct {
	Layout
	*nodeWriter
	merge  MergeFunc
	buffer []byte // reused for each leaf
}

// updateNode overwrites n, which no other trie shares. The keys under n and the sorted changes agree
// on their first depth bits.
func (u *updater) updateNode(n *node, depth int, changes [][]byte) {
	if len(changes) == 0 {
		return
	}
	if n.children == nil {
		u.buildNode(n, u.mergeRecords(n.records, changes))
		return
	}
	bit, children := int(n.bit), *n.children
	if bit > depth {
		// A change that differs in the bits that n skips needs a new branch above n.
		first, last := changes[0], changes[len(changes)-1]
		stored := n.findLeaf(first).records
		bit = min(bit, countCommonBits(stored, first, u.KeySize), countCommonBits(stored, last, u.KeySize))
		if bit < int(n.bit) {
			children = [2]node{}
			children[getBit(stored, bit)] = *n
		}
	}
	split := sort.Search(len(changes), func(index int) bool { return getBit(changes[index], bit) == 1 })
	for side, subset := range [2][][]byte{changes[:split], changes[split:]} {
		if len(subset) <= MaxPrefetchKeys && len(changes) > MaxPrefetchKeys {
			u.updateGroup(&children[side], bit+1, subset)
		} else {
			u.updateNode(&children[side], bit+1, subset)
		}
	}
	u.writeBranch(n, bit, &children)
}

// updateGroup is updateNode for changes whose paths fit in the processor's cache. It loads the paths
// together, and hashes the new nodes before they are evicted.
func (u *updater) updateGroup(n *node, depth int, changes [][]byte) {
	n.prefetchLeaves(changes)
	u.updateNode(n, depth, changes)
	u.hashNodes(MaxPrefetchKeys / 2)
}

// sortRecords splits concatenated records and sorts them. Sorting integers made of each record's first
// bits and its index is several times faster than comparing slices, and leaves only ties unsorted.
func sortRecords(records []byte, recordSize int) [][]byte {
	order := make([]uint64, len(records)/recordSize)
	indexMask := uint64(1)<<bits.Len(uint(len(order))) - 1
	for index := range order {
		var prefix [8]byte
		copy(prefix[:], records[index*recordSize:])
		order[index] = binary.BigEndian.Uint64(prefix[:])&^indexMask | uint64(index)
	}
	slices.Sort(order)
	sorted := make([][]byte, len(order))
	for rank, entry := range order {
		sorted[rank] = records[int(entry&indexMask)*recordSize:][:recordSize]
	}
	slices.SortFunc(sorted, bytes.Compare)
	return sorted
}

// mergeRecords returns the stored records with the changes applied. The result aliases u.buffer.
func (u *updater) mergeRecords(stored string, changes [][]byte) []byte {
	merged := slices.Grow(u.buffer[:0], len(stored)+len(changes)*u.RecordSize)
	for _, change := range changes {
		key, end := change[:u.KeySize], 0
		for end < len(stored) && stored[end:end+u.KeySize] <= string(key) {
			end += u.RecordSize
		}
		merged, stored = append(merged, stored[:end]...), stored[end:]
		if last := merged[max(0, len(merged)-u.RecordSize):]; bytes.HasPrefix(last, key) {
			u.merge(last, change)
		} else {
			merged = append(merged, change...)
		}
	}
	merged = append(merged, stored...)
	u.buffer = merged
	return merged
}

// buildNode sets n to the subtree of sorted records with distinct keys.
func (u *updater) buildNode(n *node, records []byte) {
	if len(records) <= u.LeafCapacity*u.RecordSize {
		u.writeLeaf(n, records, u.RecordSize)
		return
	}
	bit := countCommonBits(records, records[len(records)-u.RecordSize:], u.KeySize)
	split := u.RecordSize * sort.Search(len(records)/u.RecordSize, func(index int) bool {
		return getBit(records[index*u.RecordSize:], bit) == 1
	})
	children := new([2]node)
	u.buildNode(&children[0], records[:split])
	u.buildNode(&children[1], records[split:])
	u.writeBranch(n, bit, children)
}

// deleteRecords leaves the hashes of new nodes zero, because a collapsing parent may still move them.
func (u *updater) deleteRecords(n *node, prefix Prefix, shouldDelete func(string) bool) node {
	if n.children == nil {
		u.buffer = u.buffer[:0]
		n.visitRecords(u.RecordSize, func(record string) bool {
			if !prefix.matchesRecord(record) || !shouldDelete(record) {
				u.buffer = append(u.buffer, record...)
			}
			return true
		})
		if len(u.buffer) == len(n.records) {
			return *n
		}
		return node{records: string(u.buffer), count: uint32(len(u.buffer) / u.RecordSize)}
	}
	bit, children := int(n.bit), *n.children
	for side := range children {
		if bit >= prefix.BitCount || side == getBit(prefix.Key, bit) {
			children[side] = u.deleteRecords(&n.children[side], prefix, shouldDelete)
		}
	}
	left, right := children[0], children[1]
	switch count := left.count + right.count; {
	case count == n.count:
		return *n
	case left.count == 0:
		return right
	case right.count == 0:
		return left
	case int(count) <= u.LeafCapacity:
		return node{records: left.records + right.records, count: count}
	default:
		return node{children: &[2]node{left, right}, count: count, bit: n.bit}
	}
}

// writeUnhashedNodes passes the new nodes of deleteRecords to the nodeWriter.
func (u *updater) writeUnhashedNodes(n *node) {
	switch {
	case n.hash != crypto.Hash{}:
	case n.children == nil:
		u.writeLeaf(n, append(u.buffer[:0], n.records...), u.RecordSize)
	default:
		u.writeUnhashedNodes(&n.children[0])
		u.writeUnhashedNodes(&n.children[1])
		u.writeBranch(n, int(n.bit), n.children)
	}
}
