package bounded_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/bounded"
)

func TestFairQueueServesOwnersEquallyByWeight(t *testing.T) {
	var queue bounded.FairQueue[byte, string]
	for _, item := range []string{"aaa", "a", "b", "b", "b", "b", "cc"} {
		queue.Push(item[0], item, len(item))
	}
	require.Equal(t, []int{3, 4, 10}, []int{queue.CountOwners(), queue.GetWeight('a'), queue.GetTotalWeight()})
	var order []string
	for queue.GetTotalWeight() > 0 {
		order = append(order, queue.Pop())
	}
	require.Equal(t, []string{"b", "b", "cc", "aaa", "b", "a", "b"}, order)
	require.Zero(t, queue.CountOwners())
}

func TestLightItemOvertakesHeavyItemsThatFinishTogether(t *testing.T) {
	const heavyOwnerCount, heavyWeight, lightOwner = 169, 256, -1
	var queue bounded.FairQueue[int, int]
	for owner := range heavyOwnerCount {
		queue.Push(owner, owner, heavyWeight)
	}
	for range 3 * heavyOwnerCount {
		owner := queue.Pop()
		queue.Push(owner, owner, heavyWeight)
		queue.Push(lightOwner, lightOwner, 1)
		for heavyCount := 0; ; heavyCount++ {
			if owner = queue.Pop(); owner == lightOwner {
				break
			}
			require.Less(t, heavyCount, 2)
			queue.Push(owner, owner, heavyWeight)
		}
	}
}

func TestFairQueueKeepsEachOwnersOrderThroughDeletions(t *testing.T) {
	const ownerCount = 5
	type item struct{ id, owner, weight int }
	var queue bounded.FairQueue[int, item]
	var expected []item
	random := rand.New(rand.NewPCG(1, 2))
	for id := range 20_000 {
		switch operation := random.IntN(10); {
		case operation == 0:
			isDeleted := func(queued item) bool { return (queued.id+id)%4 == 0 }
			queue.DeleteFunc(isDeleted)
			expected = slices.DeleteFunc(expected, isDeleted)
		case operation < 5 && len(expected) > 0:
			actual := queue.Pop()
			index := slices.IndexFunc(expected, func(queued item) bool { return queued.owner == actual.owner })
			require.Equal(t, expected[index], actual)
			expected = slices.Delete(expected, index, index+1)
		default:
			next := item{id, random.IntN(ownerCount), 1 + random.IntN(9)}
			queue.Push(next.owner, next, next.weight)
			expected = append(expected, next)
		}
		totalWeight := 0
		for _, queued := range expected {
			totalWeight += queued.weight
		}
		require.Equal(t, totalWeight, queue.GetTotalWeight())
	}
}
