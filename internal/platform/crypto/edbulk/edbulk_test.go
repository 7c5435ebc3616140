package edbulk

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRequests(count int) (requests []Request, seeds [][32]byte) {
	random := rand.NewChaCha8([32]byte{byte(count)})
	for range count {
		var request Request
		_, _ = random.Read(request.Seed[:])
		_, _ = random.Read(request.Message[:])
		request.PublicKey = [32]byte(ed25519.NewKeyFromSeed(request.Seed[:])[ed25519.SeedSize:])
		requests, seeds = append(requests, request), append(seeds, request.Seed)
	}
	return requests, seeds
}

func TestResultsEqualTheStandardLibrary(t *testing.T) {
	for _, count := range []int{0, 1, 2, 3000} {
		requests, seeds := newRequests(count)
		publicKeys, signatures := DerivePublicKeys(seeds), SignRequests(requests)
		require.Len(t, signatures, count)
		for index, request := range requests {
			require.Equal(t, request.PublicKey, publicKeys[index])
			require.Equal(t, ed25519.Sign(ed25519.NewKeyFromSeed(request.Seed[:]), request.Message[:]), signatures[index][:])
		}
	}
}

func BenchmarkBatchOf1000(b *testing.B) {
	requests, seeds := newRequests(1000)
	b.Run("derive", func(b *testing.B) {
		for b.Loop() {
			DerivePublicKeys(seeds)
		}
	})
	b.Run("sign", func(b *testing.B) {
		for b.Loop() {
			SignRequests(requests)
		}
	})
	b.Run("table", func(b *testing.B) {
		for b.Loop() {
			newBaseTable()
		}
	})
}
