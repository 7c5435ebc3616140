//go:build !purego

package blsbatch

import (
	"bytes"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

func FuzzTwistDecompressionMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	_, _, _, generator := bls12381.Generators()
	for flags := range byte(8) {
		for x := range byte(24) {
			f.Add((&Key{0: flags << 5, fp.Bytes - 1: x % 3, 2*fp.Bytes - 1: x / 3})[:], x)
		}
		for _, offset := range []int{0, fp.Bytes} {
			unreduced := Key{fp.Bytes - 1: 1, 2*fp.Bytes - 1: 2}
			fp.Modulus().FillBytes(unreduced[offset:][:fp.Bytes])
			unreduced[0] |= flags << 5
			f.Add(unreduced[:], flags)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, indexByte byte) {
		var encoding Key
		copy(encoding[:], data)
		index := int(indexByte % (2 * laneCount))
		points, isValid := DecompressTwistPoints(append(slices.Repeat([]Key{generator.Bytes()}, index), encoding))
		var expected bls12381.G2Affine
		err := bls12381.NewDecoder(bytes.NewReader(encoding[:]), bls12381.NoSubgroupChecks()).Decode(&expected)
		require.Equal(t, err == nil && !expected.IsInfinity(), isValid)
		if isValid {
			require.Equal(t, append(slices.Repeat([]bls12381.G2Affine{generator}, index), expected), points)
		}
	})
}
