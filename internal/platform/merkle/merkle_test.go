package merkle_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

func newLeaves(count int) []crypto.Hash {
	leaves := make([]crypto.Hash, count)
	for index := range leaves {
		leaves[index] = crypto.Sum(crypto.DomainOutcome, []byte(strconv.Itoa(index)))
	}
	return leaves
}

func TestPathProvesOnlyItsOwnIndexAndCount(t *testing.T) {
	const maxCount = 18
	for count := range maxCount {
		leaves := newLeaves(count)
		tree := merkle.NewTree(leaves)
		for index, leaf := range leaves {
			path := tree.Prove(index)
			require.NoError(t, path.Verify(leaf, tree.Root()))
			for path.Count = range maxCount {
				for path.Index = range maxCount {
					isValid := path.Verify(leaf, tree.Root()) == nil
					require.Equal(t, path.Index == index && path.Count == count, isValid,
						"leaf %d of %d presented as %d of %d", index, count, path.Index, path.Count)
				}
			}
		}
	}
}

func TestVerifyRejectsAlteredPath(t *testing.T) {
	leaves := newLeaves(4)
	tree := merkle.NewTree(leaves)
	for name, alter := range map[string]func(*merkle.Path, *crypto.Hash){
		"other leaf":      func(_ *merkle.Path, leaf *crypto.Hash) { *leaf = leaves[1] },
		"altered sibling": func(p *merkle.Path, _ *crypto.Hash) { p.Siblings[1][0]++ },
		"missing sibling": func(p *merkle.Path, _ *crypto.Hash) { p.Siblings = p.Siblings[:1] },
		"extra sibling":   func(p *merkle.Path, _ *crypto.Hash) { p.Siblings = append(p.Siblings, leaves[0]) },
		"negative index":  func(p *merkle.Path, _ *crypto.Hash) { p.Index = -4 },
		"maximum count":   func(p *merkle.Path, _ *crypto.Hash) { p.Count = math.MaxInt },
		"inner node as leaf": func(p *merkle.Path, leaf *crypto.Hash) {
			*leaf = crypto.Sum(crypto.DomainMerkleNode, leaves[0][:], leaves[1][:])
			p.Count, p.Siblings = 2, p.Siblings[1:]
		},
	} {
		path, leaf := tree.Prove(0), leaves[0]
		alter(&path, &leaf)
		require.ErrorIs(t, path.Verify(leaf, tree.Root()), merkle.ErrInvalidPath, name)
	}
}

func TestEmptyTreeDiffersFromZeroLeaf(t *testing.T) {
	require.NotEqual(t, merkle.NewTree(nil).Root(), merkle.NewTree([]crypto.Hash{{}}).Root())
	require.Panics(t, func() { merkle.NewTree(nil).Prove(0) })
}

func FuzzPath(f *testing.F) { codectest.Fuzz(f, new(merkle.NewTree(newLeaves(5)).Prove(2))) }

func BenchmarkNewTree1024(b *testing.B) {
	leaves := newLeaves(1024)
	for b.Loop() {
		merkle.NewTree(leaves)
	}
}
