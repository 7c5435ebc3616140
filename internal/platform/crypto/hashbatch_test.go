package crypto_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// Every size up to beyond a lane's capacity is hashed beside other sizes, at every batch length.
func TestBatchHasherMatchesSum(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	hasher, data := new(crypto.BatchHasher), make([]byte, 1600)
	for batchLength := 1; batchLength <= 33; batchLength++ {
		expected, actual := make([]crypto.Hash, len(data)), make([]crypto.Hash, len(data))
		for index, size := range rand.New(source).Perm(len(data)) {
			_, err := source.Read(data[:size])
			require.NoError(t, err)
			expected[index] = crypto.Sum(crypto.Domain(index), data[:size])
			hasher.QueueSum(&actual[index], crypto.Domain(index), data[:size])
			if index%batchLength == 0 {
				hasher.Flush()
			}
		}
		hasher.Flush()
		require.Equal(t, expected, actual, "batch length %d", batchLength)
	}
}

func TestBatchHasherMatchesSumWithoutVectorLanes(t *testing.T) {
	defer func(isSupported bool) { cpu.X86.HasAVX512F = isSupported }(cpu.X86.HasAVX512F)
	cpu.X86.HasAVX512F = false
	TestBatchHasherMatchesSum(t)
}

func BenchmarkBatchHasher(b *testing.B) {
	for _, size := range []int{74, 480} {
		hasher, data, hash := new(crypto.BatchHasher), make([]byte, size), new(crypto.Hash)
		b.Run(fmt.Sprintf("Sum/%d", size), func(b *testing.B) {
			for b.Loop() {
				*hash = crypto.Sum(crypto.DomainTrieLeaf, data)
			}
		})
		b.Run(fmt.Sprintf("QueueSum/%d", size), func(b *testing.B) {
			for b.Loop() {
				hasher.QueueSum(hash, crypto.DomainTrieLeaf, data)
			}
		})
	}
}
