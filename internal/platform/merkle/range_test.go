package merkle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

func TestEveryRangeLeadsToRoot(t *testing.T) {
	var builder merkle.Builder
	var leaves []crypto.Hash
	for count := 1; count <= 40; count++ {
		leaves = append(leaves, crypto.Hash{byte(count)})
		tree := merkle.NewTree(leaves)
		for start := range count {
			for end := start + 1; end <= count; end++ {
				siblings := tree.ProveRange(start, end)
				root, err := builder.ComputeRangeRoot(count, start, leaves[start:end], siblings)
				require.NoError(t, err)
				require.Equal(t, tree.Root(), root)

				shifted, _ := builder.ComputeRangeRoot(count, start+1, leaves[start:end], siblings)
				require.NotEqual(t, root, shifted)
				_, err = builder.ComputeRangeRoot(count, start, leaves[start:end], append(siblings, crypto.Hash{}))
				require.ErrorIs(t, err, merkle.ErrInvalidPath)
			}
		}
	}
}
