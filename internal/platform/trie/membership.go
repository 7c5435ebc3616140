package trie

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// ProveMembership returns a proof that the trie has a record with the given key, or that it has none. It is smaller
// than the result of ProveKey, because it does not show that no newer run supersedes the record. It shows the oldest run
// with the key, whose hash changes least often.
func (t *Trie) ProveMembership(key []byte) (proof Proof, found bool) {
	runs := t.findRuns(padBits(key))
	for runIndex := range slices.Backward(runs) {
		shown := &runs[runIndex]
		if index, isInRun := t.layout.searchRun(shown, key); isInRun {
			return t.provePath(Prefix{Key: key, BitCount: t.layout.PartitionBits}, func(r *run, _ int) (firstLeaf, endLeaf int) {
				if r != shown {
					return 0, 0
				}
				return index / t.layout.LeafCapacity, t.layout.countLeaves(index + 1)
			}), true
		}
	}
	return t.ProveKey(key), false
}

// LeafProof shows that a run has the records of one leaf.
type LeafProof struct {
	Records []byte
	Path    merkle.Path
}

// FindLeaf returns the first window of p, if that is one leaf.
func (p *Proof) FindLeaf(layout Layout) (leaf LeafProof, found bool) {
	for _, node := range p.Nodes {
		for _, window := range node.Runs {
			if size := len(window.Records); size > 0 {
				path := merkle.Path{Index: int(window.FirstLeaf), Count: layout.countLeaves(int(window.Count)), Siblings: window.Siblings}
				return LeafProof{[]byte(window.Records), path}, size%layout.RecordSize == 0 && size <= layout.LeafCapacity*layout.RecordSize
			}
		}
	}
	return leaf, false
}

// ComputeRunHash returns the hash of the run to which p leads.
func (p *LeafProof) ComputeRunHash() (crypto.Hash, error) {
	return p.Path.ComputeRoot(crypto.Sum(crypto.DomainTrieLeaf, p.Records))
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
