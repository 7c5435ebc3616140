package merkle

import (
	"fmt"
	"math/bits"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// TruncateAfter returns p without the siblings that a SequenceVerifier knows from the path of previousIndex.
// A run of adjacent leaves keeps one sibling for each leaf on average.
func (p Path) TruncateAfter(previousIndex int) Path {
	siblingCount, width := 0, p.Count
	for level := range getJoinLevel(p.Index, previousIndex) {
		if p.Index>>level^1 < width {
			siblingCount++
		}
		width = getParentWidth(width)
	}
	p.Siblings = p.Siblings[:siblingCount]
	return p
}

// getJoinLevel returns the level at which the ancestors of two leaves are siblings, or 0 for the same leaf.
func getJoinLevel(index, otherIndex int) int { return max(bits.Len(uint(index^otherIndex))-1, 0) }

// SequenceVerifier verifies a complete path, and then paths that are each truncated after the previous one.
type SequenceVerifier struct {
	Root crypto.Hash

	// The previous path, with its node and sibling at each level. count is 0 unless that path was valid.
	index, count    int
	nodes, siblings [bits.UintSize]crypto.Hash
}

// VerifyPath checks that p leads from leaf to Root. After an error, the next path must be complete.
func (v *SequenceVerifier) VerifyPath(p Path, leaf crypto.Hash) error {
	previousCount, topLevel := v.count, getJoinLevel(p.Index, v.index)
	switch v.count = 0; {
	case p.Index < 0 || p.Index >= p.Count:
		return newIndexError(p)
	case previousCount == 0:
		topLevel = bits.Len(uint(p.Count - 1))
	case p.Count != previousCount:
		return fmt.Errorf("%w: leaf count is %d, expected %d", ErrInvalidPath, p.Count, previousCount)
	case p.Index != v.index:
		v.nodes[topLevel], v.siblings[topLevel] = v.siblings[topLevel], v.nodes[topLevel]
	}
	computed, err := v.computeAncestor(p, leaf, topLevel)
	if err != nil {
		return err
	}
	expected := v.nodes[topLevel]
	if previousCount == 0 {
		computed, expected = hashRoot(p.Count, computed), v.Root
	}
	if computed != expected {
		return fmt.Errorf("%w: computed root %s, expected %s", ErrInvalidPath, computed, expected)
	}
	v.index, v.count, v.nodes[0] = p.Index, p.Count, leaf
	return nil
}

// computeAncestor returns the node above leaf at topLevel, and records the levels below it.
func (v *SequenceVerifier) computeAncestor(p Path, leaf crypto.Hash, topLevel int) (crypto.Hash, error) {
	node, siblings := leaf, p.Siblings
	for level, width := 0, p.Count; level < topLevel; level, width = level+1, getParentWidth(width) {
		index := p.Index >> level
		v.nodes[level] = node
		if index^1 >= width {
			continue
		}
		if len(siblings) == 0 {
			return node, fmt.Errorf("%w: %d siblings are too few for %d leaves", ErrInvalidPath, len(p.Siblings), p.Count)
		}
		v.siblings[level], siblings = siblings[0], siblings[1:]
		if index%2 == 0 {
			node = hashNode(node, v.siblings[level])
		} else {
			node = hashNode(v.siblings[level], node)
		}
	}
	if len(siblings) > 0 {
		return node, fmt.Errorf("%w: %d unused siblings", ErrInvalidPath, len(siblings))
	}
	return node, nil
}
