package trie

import "fmt"

// ProveMembership returns a proof that the trie has a record with the given key, or that it has none. It is smaller
// than the result of ProveKey, because it does not show that no newer run supersedes the record.
func (t *Trie) ProveMembership(key []byte) (proof Proof, found bool) {
	if _, found = t.Get(key); !found {
		return t.ProveKey(key), false
	}
	isShown := false
	return t.provePath(Prefix{Key: key, BitCount: t.layout.PartitionBits}, func(r *run, _ int) (firstLeaf, endLeaf int) {
		index, isInRun := t.layout.searchRun(r, key)
		if isShown || !isInRun {
			return 0, 0
		}
		isShown = true
		return index / t.layout.LeafCapacity, t.layout.countLeaves(index + 1)
	}), true
}

// VerifyMembership reports whether the trie that root commits to has a record with the given key. It refuses more
// leaves than ProveMembership can show, so a sender cannot pad the proof.
func (p *Proof) VerifyMembership(layout Layout, root Root, key []byte) (found bool, err error) {
	rebuilt, err := p.rebuildTrie(layout, root)
	if err != nil {
		return false, err
	}
	partitions, err := rebuilt.selectPartitions(rebuilt.top.findRange(&layout, Prefix{Key: key, BitCount: layout.PartitionBits}))
	if err != nil {
		return false, err
	}
	leafCount, maxLeafCount, isAbsent := 0, 0, true
	for _, partition := range rebuilt.partitions {
		for _, window := range partition.windows {
			leafCount += len(window.leaves)
		}
	}
	for _, partition := range partitions {
		for _, window := range partition.windows {
			record, isDecided := layout.searchWindow(window.RunProof, key)
			found, isAbsent, maxLeafCount = found || record != "", isAbsent && isDecided, maxLeafCount+2 // One leaf for each neighbor.
		}
	}
	switch {
	case found:
		maxLeafCount = 1
	case !isAbsent:
		return false, fmt.Errorf("%w: a neighbor of key %x is omitted", ErrInvalidProof, key)
	}
	if leafCount > maxLeafCount {
		return false, fmt.Errorf("%w: it shows %d leaves, expected at most %d", ErrInvalidProof, leafCount, maxLeafCount)
	}
	return found, nil
}
