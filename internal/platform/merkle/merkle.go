// Package merkle owns the Merkle tree over a list of hashes, and its inclusion proofs.
//
// Each level hashes adjacent pairs and promotes an unpaired last node unchanged. The root binds the
// leaf count, which fixes the depth of every index, so an inner node cannot be presented as a leaf.
package merkle

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// maxDepth bounds the siblings of a decoded path.
const maxDepth = 32

// ErrInvalidPath is wrapped by every verification error.
var ErrInvalidPath = errors.New("invalid Merkle path")

// Tree is an immutable Merkle tree.
type Tree struct {
	hashes    []crypto.Hash // The root, then all levels, leaves first.
	leafCount int
}

// RootIndex locates the root in the storage of a tree.
const RootIndex = 0

// CountHashes returns the size of the storage of a tree.
func CountHashes(leafCount int) int {
	count := 2 // The root and the top node, which is the zero hash in an empty tree.
	for width := leafCount; width > 1; width = getParentWidth(width) {
		count += width
	}
	return count
}

// WrapTree returns the tree that is stored in hashes, which has CountHashes(leafCount) elements.
func WrapTree(hashes []crypto.Hash, leafCount int) Tree {
	return Tree{hashes: hashes, leafCount: leafCount}
}

func (t Tree) getNodes() []crypto.Hash { return t.hashes[RootIndex+1:] }

// NewTree builds the tree of leaves, which may be empty. It does not retain the slice.
func NewTree(leaves []crypto.Hash) *Tree {
	var builder Builder
	tree := WrapTree(make([]crypto.Hash, CountHashes(len(leaves))), len(leaves))
	copy(builder.AddTree(tree), leaves)
	builder.Finish()
	return &tree
}

// Root returns the commitment to the leaves and their count.
func (t Tree) Root() crypto.Hash { return t.hashes[RootIndex] }

// Prove returns the path of the leaf at index, which must be in range.
func (t Tree) Prove(index int) Path {
	if index < 0 || index >= t.leafCount {
		panic(fmt.Sprintf("merkle: index %d is out of range for %d leaves", index, t.leafCount))
	}
	path := Path{Index: index, Count: t.leafCount}
	siblings := make([]crypto.Hash, 0, maxDepth)
	for level, width := t.getNodes(), t.leafCount; width > 1; level, width = level[width:], getParentWidth(width) {
		if index^1 < width {
			siblings = append(siblings, level[index^1])
		}
		index /= 2
	}
	path.Siblings = append(path.Siblings, siblings...) // One allocation; siblings is on the stack.
	return path
}

// CopyLeaves returns the hashes from which the tree was built.
func (t Tree) CopyLeaves() []crypto.Hash { return slices.Clone(t.getNodes()[:t.leafCount]) }

// Path proves that a leaf is at Index in a list of Count leaves.
type Path struct {
	Index    int
	Count    int
	Siblings []crypto.Hash // From the leaf upwards; a promoted node has none at that level.
}

// Code implements codec.Value.
func (p *Path) Code(c *codec.Codec) {
	codec.Uint(c, &p.Index)
	codec.Uint(c, &p.Count)
	codec.List(c, &p.Siblings, maxDepth)
}

// Verify checks that the path leads from leaf to root.
func (p Path) Verify(leaf, root crypto.Hash) error {
	verifier := SequenceVerifier{Root: root}
	return verifier.VerifyPath(p, leaf)
}

// ComputeRoot returns the root to which the path leads from leaf.
func (p Path) ComputeRoot(leaf crypto.Hash) (crypto.Hash, error) {
	if p.Index < 0 || p.Index >= p.Count {
		return crypto.Hash{}, newIndexError(p)
	}
	top, err := new(SequenceVerifier).computeAncestor(p, leaf, bits.Len(uint(p.Count-1)))
	return hashRoot(p.Count, top), err
}

func newIndexError(p Path) error {
	return fmt.Errorf("%w: index %d is out of range for %d leaves", ErrInvalidPath, p.Index, p.Count)
}

func getParentWidth(width int) int { return width - width/2 }

func hashNode(left, right crypto.Hash) crypto.Hash {
	return crypto.Sum(crypto.DomainMerkleNode, left[:], right[:])
}

func hashRoot(leafCount int, top crypto.Hash) crypto.Hash {
	fields := encodeRoot(leafCount, top)
	return crypto.Sum(crypto.DomainMerkleRoot, fields[:])
}

func encodeRoot(leafCount int, top crypto.Hash) (fields [8 + crypto.HashSize]byte) {
	binary.BigEndian.PutUint64(fields[:], uint64(leafCount))
	copy(fields[8:], top[:])
	return fields
}
