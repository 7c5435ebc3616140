package trie

import "fmt"

// ProvePrefix returns a proof of all records whose keys have the prefix.
func (t *Trie) ProvePrefix(prefix Prefix) Proof {
	subtree, start := t.root.locateSubtree(prefix)
	return t.ProveRange(start, start+int(subtree.count))
}

// VerifyPrefix returns the concatenation of all records with the prefix in the trie that root commits to.
func (p *Proof) VerifyPrefix(layout Layout, root Root, prefix Prefix) ([]byte, error) {
	top, err := p.rebuildTrie(layout, root)
	if err != nil {
		return nil, err
	}
	var records []byte
	subtree, provedCount := top.findSubtree(prefix), uint32(0)
	subtree.visitRecords(layout.RecordSize, func(record string) bool {
		if provedCount++; prefix.matchesRecord(record) {
			records = append(records, record...)
		}
		return true
	})
	if provedCount != subtree.count {
		return nil, fmt.Errorf("%w: the subtree of prefix %x has %d records, expected %d", ErrInvalidProof, prefix.Key, provedCount, subtree.count)
	}
	return records, nil
}

// locateSubtree is findSubtree that also returns the index of the subtree's first record.
func (n *node) locateSubtree(prefix Prefix) (subtree *node, start int) {
	for n.children != nil && int(n.bit) < prefix.BitCount {
		side := getBit(prefix.Key, int(n.bit))
		start += side * int(n.children[0].count)
		n = &n.children[side]
	}
	return n, start
}
