//go:build !purego

package blsbatch

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

func decompressWithLibrary(encoding Signature) (*bls12381.G1Affine, error) {
	point := new(bls12381.G1Affine)
	return point, bls12381.NewDecoder(bytes.NewReader(encoding[:]), bls12381.NoSubgroupChecks()).Decode(point)
}

func convertToAffine(point bls12381.G1Jac) *bls12381.G1Affine {
	return new(bls12381.G1Affine).FromJacobian(&point)
}

func FuzzDecompressionMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	_, _, generator, _ := bls12381.Generators()
	// x = 0 has order 3, x = 1 is off the curve, x = 4 is outside G1, and x >= p is not canonical.
	for _, x := range []*big.Int{
		big.NewInt(0), big.NewInt(1), big.NewInt(4), fp.Modulus(), new(big.Int).Add(fp.Modulus(), big.NewInt(4)), generator.X.BigInt(new(big.Int)),
	} {
		for flags := range byte(8) {
			encoding := x.FillBytes(make([]byte, fp.Bytes))
			encoding[0] |= flags << 5
			f.Add(encoding, flags)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, laneByte byte) {
		var encoding Signature
		copy(encoding[:], data)
		lane := int(laneByte % laneCount)
		var points g1Point
		isValid := decompressPoints(&points, append(slices.Repeat([]Signature{generator.Bytes()}, lane), encoding))
		expected, err := decompressWithLibrary(encoding)
		require.Equal(t, err == nil && !expected.IsInfinity(), isValid)
		if isValid {
			require.Equal(t, expected, convertToAffine(points.getLane(lane)))
			require.Equal(t, expected.IsInSubGroup(), points.isInSubgroup(new(scratchSpace)))
		}
	})
}

func TestSumSignaturesMatchesLibrary(t *testing.T) {
	skipIfUnsupported(t)
	var distinct []Signature
	for _, entry := range newValidEntries(t, 20, 1) {
		distinct = append(distinct, entry.Signature)
	}
	opposite := distinct[0]
	opposite[0] ^= largestYFlag
	for name, signatures := range map[string][]Signature{
		"distinct": distinct,
		"equal":    slices.Repeat(distinct[:1], 20),
		"opposite": slices.Repeat([]Signature{distinct[0], opposite}, 10),
		"order 3":  slices.Repeat([]Signature{{compressedFlag}}, 30),
	} {
		expected := new(bls12381.G1Affine)
		for index, signature := range signatures {
			point, err := decompressWithLibrary(signature)
			require.NoError(t, err)
			sum, isValid := SumSignatures(signatures[:index+1])
			require.True(t, isValid)
			require.Equal(t, expected.Add(expected, point), convertToAffine(sum), "%d %s signatures", index+1, name)
		}
	}
}

func TestCoefficientsActAsDocumentedScalars(t *testing.T) {
	skipIfUnsupported(t)
	_, _, generator, _ := bls12381.Generators()
	var points g1Point
	require.True(t, decompressPoints(&points, slices.Repeat([]Signature{generator.Bytes()}, laneCount)))
	coefficients := [laneCount]uint64{0, 1, 1 << 31, 1 << 32, 1 << 63, math.MaxUint32, math.MaxUint64, 0x0123456789abcdef}
	points.multiplyByCoefficients(&coefficients, new(scratchSpace))
	eigenvalue := new(big.Int).SetUint64(seedMagnitude)
	eigenvalue.Mul(eigenvalue, eigenvalue).Sub(eigenvalue, big.NewInt(1))
	for lane, coefficient := range coefficients {
		scalar := new(big.Int).SetUint64(coefficient >> 32)
		scalar.Mul(scalar, eigenvalue).Add(scalar, new(big.Int).SetUint64(coefficient&math.MaxUint32))
		require.Equal(t, new(bls12381.G1Affine).ScalarMultiplicationBase(scalar), convertToAffine(points.getLane(lane)))
	}
}

func FuzzHashMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	for index := range byte(20) {
		f.Add(make([]byte, index), index)
	}
	f.Fuzz(func(t *testing.T, message []byte, laneByte byte) {
		lane := int(laneByte % messagesPerVector)
		var hashes g1Point
		require.True(t, hashMessages(&hashes, append(make([]Entry, lane), Entry{Message: message}), testTag, new(scratchSpace)))
		expected, err := bls12381.HashToG1(message, []byte(testTag))
		require.NoError(t, err)
		require.Equal(t, &expected, new(bls12381.G1Affine).ClearCofactor(convertToAffine(hashes.getLane(lane))))
	})
}

func TestMapToCurveReportsZeroDenominator(t *testing.T) {
	skipIfUnsupported(t)
	require.False(t, g1Map.mapToCurve(new(g1Point), new(element)))
}
