package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
)

func TestS10TruncatedPathProvesOnlyItsOwnLeaf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for leafCount := 1; leafCount <= 40; leafCount++ {
		leaves := make([]crypto.Hash, leafCount)
		for index := range leaves {
			leaves[index][0] = byte(index + 1)
		}
		tree, previousIndex := NewTree(leaves), random.IntN(leafCount)
		verifier := SequenceVerifier{Root: tree.Root()}
		require.NoError(t, verifier.VerifyPath(tree.Prove(previousIndex), leaves[previousIndex]))
		requireRefused := func(path Path, leaf crypto.Hash) {
			clone := verifier
			require.ErrorIs(t, clone.VerifyPath(path, leaf), ErrInvalidPath)
		}
		for range 100 {
			index := random.IntN(leafCount)
			path := tree.Prove(index).TruncateAfter(previousIndex)
			for other, leaf := range append(slices.Clone(leaves), crypto.Hash{}) {
				if other != index {
					requireRefused(path, leaf)
				}
			}
			requireRefused(Path{index, leafCount + 1, path.Siblings}, leaves[index])
			requireRefused(Path{index, leafCount, append(slices.Clone(path.Siblings), leaves[0])}, leaves[index])
			require.NoError(t, verifier.VerifyPath(path, leaves[index]))
			previousIndex = index
		}
	}
}

func TestS10InvalidPathDoesNotAuthenticateItsSiblings(t *testing.T) {
	tree, forged := NewTree([]crypto.Hash{{1}, {2}, {3}, {4}}), crypto.Hash{9}
	verifier := SequenceVerifier{Root: tree.Root()}
	require.NoError(t, verifier.VerifyPath(tree.Prove(0), crypto.Hash{1}))
	require.Error(t, verifier.VerifyPath(Path{2, 4, []crypto.Hash{forged}}, crypto.Hash{3}))
	require.Error(t, verifier.VerifyPath(Path{3, 4, nil}, forged))
}
