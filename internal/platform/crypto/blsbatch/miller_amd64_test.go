//go:build !purego

package blsbatch

import (
	"math/big"
	"math/rand"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"
)

func FuzzPairingMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	for count := range uint8(10) {
		f.Add(int64(count), count)
	}
	f.Fuzz(func(t *testing.T, seed int64, countByte uint8) {
		random, count := rand.New(rand.NewSource(seed)), int(countByte%17)+1
		p, q := make([]bls12381.G1Affine, count), make([]bls12381.G2Affine, count)
		batch := equation{pairs: make([]pairVector, (count+laneCount-1)/laneCount), scratch: new(scratchSpace)}
		for index := range count {
			vector, lane := batch.locatePair(index)
			vector.q.setLane(lane, q[index].ScalarMultiplicationBase(new(big.Int).Rand(random, fr.Modulus())))
			point := *g1Identity
			if random.Intn(8) > 0 {
				p[index].ScalarMultiplicationBase(new(big.Int).Rand(random, fr.Modulus()))
				require.True(t, decompressPoints(&point, []Signature{p[index].Bytes()}))
			}
			vector.p.copyLane(lane, &point, 0)
		}
		expected, err := bls12381.Pair(p, q)
		require.NoError(t, err)
		product := runMillerLoop(batch.pairs, count, batch.scratch).getValue()
		// The loop runs over -u, so it computes the inverse of the pairing.
		require.Equal(t, expected.Conjugate(&expected), computeFinalExponentiation(product, batch.scratch))
	})
}
