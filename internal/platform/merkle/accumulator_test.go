package merkle_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
)

// TestAccumulatorEqualsTheListTree covers three tiers, and the sizes around each page boundary.
func TestAccumulatorEqualsTheListTree(t *testing.T) {
	longtest.SkipIfShort(t)
	const pageSize, tierSize = merkle.PageSize, merkle.PageSize * merkle.PageSize
	var leaves []crypto.Hash
	accumulators, pages := []merkle.Accumulator{{}}, make(map[merkle.PageID][]crypto.Hash)
	for index := range 2*tierSize + 2*pageSize {
		leaves = append(leaves, crypto.Sum(crypto.DomainRootHeader, binary.AppendUvarint(nil, uint64(index))))
		next := accumulators[index].Append(leaves[index])
		accumulators = append(accumulators, next)
		for tier := range next.CountTiers() + 1 {
			for pageIndex := max(next.CountClosedPages(tier)-1, 0); pageIndex <= next.CountClosedPages(tier); pageIndex++ {
				id := merkle.PageID{Tier: tier, Index: pageIndex}
				page, isFound := next.FindPage(id)
				require.True(t, isFound)
				pages[id] = page
			}
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, boundary := range []int{2, pageSize, 2 * pageSize, 5000, tierSize, tierSize + pageSize, 2 * tierSize, 2*tierSize + pageSize} {
		for leafCount := boundary - 1; leafCount <= boundary+1; leafCount++ {
			tree := merkle.NewTree(leaves[:leafCount])
			require.Equal(t, tree.Root(), accumulators[leafCount].Root(), leafCount)
			require.Equal(t, accumulators[leafCount+1], codec.Clone(&accumulators[leafCount]).Append(leaves[leafCount]))
			indexes := []int{0, leafCount - 1, random.IntN(leafCount), random.IntN(leafCount)}
			paths, err := merkle.ProveLeaves(indexes, leafCount, func(id merkle.PageID) ([]crypto.Hash, error) { return pages[id], nil })
			require.NoError(t, err)
			for position, index := range indexes {
				require.Equal(t, tree.Prove(index), paths[position], "leaf %d of %d", index, leafCount)
			}
		}
	}
}

// BenchmarkAccumulator measures what one root block costs, after 23 days of blocks.
func BenchmarkAccumulator(b *testing.B) {
	var accumulator merkle.Accumulator
	for range 4_000_000 {
		accumulator = accumulator.Append(crypto.Hash{1})
	}
	for b.Loop() {
		accumulator = accumulator.Append(accumulator.Root())
	}
}
