package trie

import (
	"fmt"
	"slices"
)

// Range is the verified part of a trie that holds the records in a range of indices.
type Range struct {
	layout     Layout
	top        node
	start, end int
}

// VerifyRange returns the records whose indices are in [start, end) in the trie that root commits to.
// The range may extend past the last record.
func (p *Proof) VerifyRange(layout Layout, root Root, start, end int) (*Range, error) {
	top, err := p.rebuildTrie(layout, root)
	if err != nil {
		return nil, err
	}
	verified, size := &Range{layout: layout, top: *top, start: start, end: end}, 0
	top.visitRange(layout.RecordSize, start, end, func(records string) { size += len(records) })
	if count, expected := size/layout.RecordSize, top.countOverlap(start, end); count != expected {
		return nil, fmt.Errorf("%w: range [%d, %d) has %d records, expected %d", ErrInvalidProof, start, end, count, expected)
	}
	return verified, nil
}

// CopyRecords returns the concatenated records in key order.
func (r *Range) CopyRecords() []byte {
	copied := slices.Grow([]byte(nil), r.top.countOverlap(r.start, r.end)*r.layout.RecordSize)
	r.top.visitRange(r.layout.RecordSize, r.start, r.end, func(records string) { copied = append(copied, records...) })
	return copied
}

// AddRange returns a partial trie that also holds the nodes of added, which it neither copies nor hashes
// again. t must be empty, or made of ranges with the same root. The result is an ordinary trie once the
// ranges cover every index, and until then supports only AddRange.
func (t *Trie) AddRange(added *Range) Trie {
	return Trie{layout: t.layout, root: mergeNodes(&t.root, &added.top)}
}

// OmitBefore returns a partial trie without the subtrees below index start, whose memory can then be
// freed. It supports only OmitBefore and proofs of ranges from start.
func (t *Trie) OmitBefore(start int) Trie {
	return Trie{layout: t.layout, root: t.root.omitBefore(start)}
}

// mergeNodes returns the union of two partial copies of one subtree.
func mergeNodes(held, added *node) node {
	if held.count == 0 || held.isOmitted() {
		return *added
	}
	merged := *held
	if added.children != nil {
		left, right := mergeNodes(&held.children[0], &added.children[0]), mergeNodes(&held.children[1], &added.children[1])
		merged.children, merged.height = &[2]node{left, right}, 1+max(left.height, right.height)
	}
	return merged
}

func (n *node) omitBefore(start int) node {
	if start >= int(n.count) {
		return node{hash: n.hash, count: n.count}
	}
	kept := *n
	if start > 0 && n.children != nil {
		left, right := &n.children[0], &n.children[1]
		kept.children = &[2]node{left.omitBefore(start), right.omitBefore(start - int(left.count))}
	}
	return kept
}

// visitRange calls visit with the concatenated records that each leaf has in [start, end).
func (n *node) visitRange(recordSize, start, end int, visit func(records string)) {
	switch count := n.countOverlap(start, end); {
	case count == 0 || n.isOmitted():
	case n.children == nil:
		visit(n.records[max(start, 0)*recordSize:][:count*recordSize])
	default:
		leftCount := int(n.children[0].count)
		n.children[0].visitRange(recordSize, start, end, visit)
		n.children[1].visitRange(recordSize, start-leftCount, end-leftCount, visit)
	}
}
