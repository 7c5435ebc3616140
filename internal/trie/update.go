package trie

import (
	"bytes"
	"slices"
	"sort"
)

// MergeFunc combines a change into stored, a copy of the existing record with the same key.
type MergeFunc func(stored, change []byte)

// ReplaceRecord is the MergeFunc that keeps the change.
func ReplaceRecord(stored, change []byte) { copy(stored, change) }

// Update returns the trie with changes applied: concatenated records in any order, each inserted or,
// if its key exists, passed to merge. It copies and hashes each affected node once.
func (t *Trie) Update(changes []byte, merge MergeFunc) Trie {
	sorted := make([][]byte, 0, len(changes)/t.layout.RecordSize)
	sorted = slices.AppendSeq(sorted, slices.Chunk(changes, t.layout.RecordSize))
	slices.SortFunc(sorted, bytes.Compare)
	result := *t
	u := updater{Layout: t.layout, merge: merge}
	u.updateNode(&result.root, 0, sorted)
	return result
}

// DeleteFunc returns the trie without the records that have the prefix and satisfy shouldDelete.
func (t *Trie) DeleteFunc(prefix Prefix, shouldDelete func(record string) bool) Trie {
	u := updater{Layout: t.layout}
	return Trie{layout: t.layout, root: u.deleteRecords(&t.root, prefix, shouldDelete)}
}

// updater is the state of one pass over a trie.
type updater struct {
	Layout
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
		*n = u.buildNode(u.mergeRecords(n.records, changes))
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
	u.updateNode(&children[0], bit+1, changes[:split])
	u.updateNode(&children[1], bit+1, changes[split:])
	*n = newBranch(bit, &children)
}

// mergeRecords returns the stored records with the changes applied. The result aliases u.buffer.
func (u *updater) mergeRecords(stored string, changes [][]byte) []byte {
	merged := u.buffer[:0]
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

// buildNode returns the subtree for sorted records with distinct keys.
func (u *updater) buildNode(records []byte) node {
	if len(records) <= u.LeafCapacity*u.RecordSize {
		return newLeaf(records, u.RecordSize)
	}
	bit := countCommonBits(records, records[len(records)-u.RecordSize:], u.KeySize)
	split := u.RecordSize * sort.Search(len(records)/u.RecordSize, func(index int) bool {
		return getBit(records[index*u.RecordSize:], bit) == 1
	})
	return newBranch(bit, &[2]node{u.buildNode(records[:split]), u.buildNode(records[split:])})
}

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
		return newLeaf(u.buffer, u.RecordSize)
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
		u.buffer = append(append(u.buffer[:0], left.records...), right.records...)
		return newLeaf(u.buffer, u.RecordSize)
	default:
		return newBranch(bit, &[2]node{left, right})
	}
}
