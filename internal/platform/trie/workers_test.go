package trie_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/trie"
)

func TestRootDoesNotDependOnTheNumberOfCores(t *testing.T) {
	longtest.SkipIfShort(t)
	listRoots := func(coreCount int) (roots []trie.Root) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
		layout := trie.Layout{KeySize: 8, RecordSize: 16, PartitionBits: 12, LeafCapacity: 4}
		current, random := trie.New(layout), rand.NewChaCha8([32]byte{})
		for index := range 30 {
			records := make([]byte, (400+200*index)*layout.RecordSize)
			_, _ = random.Read(records)
			current = current.Put(records)
			roots = append(roots, current.Root())
		}
		return roots
	}
	expected := listRoots(1)
	for _, coreCount := range []int{2, 7} {
		require.Equal(t, expected, listRoots(coreCount), "%d cores", coreCount)
	}
}
