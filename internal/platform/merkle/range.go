package merkle

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// MaxRangeSiblings bounds the result of ProveRange.
const MaxRangeSiblings = 2 * maxDepth

// ProveRange returns the siblings of the leaves in [start, end), which must be a non-empty range of the
// tree: for each level from the leaves upwards, the one left of the range and then the one right of it.
func (t Tree) ProveRange(start, end int) (siblings []crypto.Hash) {
	for level, width := t.getNodes(), t.leafCount; width > 1; level, width = level[width:], getParentWidth(width) {
		if start%2 == 1 {
			siblings = append(siblings, level[start-1])
		}
		if end%2 == 1 && end < width {
			siblings = append(siblings, level[end])
		}
		start, end = start/2, getParentWidth(end)
	}
	return siblings
}

// ComputeRangeRoot returns the root of a tree of leafCount leaves, given its leaves from index start and
// their siblings from ProveRange. It first completes the queued sums.
func (b *Builder) ComputeRangeRoot(leafCount, start int, leaves, siblings []crypto.Hash) (crypto.Hash, error) {
	b.Flush()
	if start < 0 || len(leaves) == 0 || len(leaves) > leafCount-start {
		return crypto.Hash{}, fmt.Errorf("%w: %d leaves from index %d are not a range of %d leaves", ErrInvalidPath, len(leaves), start, leafCount)
	}
	level, usedCount := append(make([]crypto.Hash, 0, len(leaves)+2), leaves...), 0
	takeSibling := func() (sibling crypto.Hash) {
		usedCount++
		if usedCount <= len(siblings) {
			sibling = siblings[usedCount-1]
		}
		return sibling
	}
	for width := leafCount; width > 1; start, width = start/2, getParentWidth(width) {
		end := start + len(level)
		if start%2 == 1 {
			level = slices.Insert(level, 0, takeSibling())
		}
		if end%2 == 1 && end < width {
			level = append(level, takeSibling())
		}
		b.queueParents(level, level)
		b.Flush()
		level = level[:getParentWidth(len(level))]
	}
	if usedCount != len(siblings) {
		return crypto.Hash{}, fmt.Errorf("%w: %d siblings, expected %d", ErrInvalidPath, len(siblings), usedCount)
	}
	return hashRoot(leafCount, level[0]), nil
}
