//go:build !purego

package edbatch

import (
	"math/big"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

// listEdgeEncodings returns the points of small order, and each y in [0, 19) and [p - 19, 2^255) with
// both sign bits. This includes every non-canonical encoding.
func listEdgeEncodings() (encodings [][32]byte) {
	for offset := range int64(19) {
		for _, start := range []*big.Int{new(big.Int), new(big.Int).Sub(newPrime(), big.NewInt(19)), newPrime()} {
			y := start.Add(start, big.NewInt(offset))
			encodings = append(encodings, encodeInteger(y), encodeInteger(new(big.Int).SetBit(y, 255, 1)))
		}
	}
	for _, torsion := range curve.EIGHT_TORSION {
		encoding := [32]byte(*new(curve.CompressedEdwardsY).SetEdwardsPoint(torsion))
		if !slices.Contains(encodings, encoding) {
			encodings = append(encodings, encoding)
		}
	}
	return encodings
}

func decompressWithLibrary(encoding curve.CompressedEdwardsY) (*curve.EdwardsPoint, error) {
	return curve.NewEdwardsPoint().SetCompressedY(&encoding)
}

func listSmallOrderEncodings() [][32]byte {
	return slices.DeleteFunc(listEdgeEncodings(), func(encoding [32]byte) bool {
		value, err := decompressWithLibrary(encoding)
		return err != nil || !value.IsSmallOrder()
	})
}

func multiplyIntegers(a, b *big.Int) *big.Int { return new(big.Int).Mul(a, b) }

func newCurveD() *big.Int {
	return multiplyIntegers(big.NewInt(-121665), new(big.Int).ModInverse(big.NewInt(121666), newPrime()))
}

// The addition kernel delays carries, so its intermediate limbs exceed those of the field kernels. The
// formula is polynomial, so the operands need not be on the curve.
func TestAddPointsAtLimbBounds(t *testing.T) {
	skipIfUnsupported(t)
	random, extremes := newRandom(5), listLimbCombinations(0, maxInputLimb)
	drawElement := func() element { return extremes[random.IntN(len(extremes))] }
	for range 500 {
		p := point{drawElement(), drawElement(), drawElement(), drawElement()}
		q := point{drawElement(), drawElement(), drawElement(), drawElement()}
		var sum point
		addPoints(&sum, &p, &q)
		for lane := range laneCount {
			doubleProduct := func(a, b element) *big.Int {
				product := multiplyIntegers(convertToInteger(a.getLane(lane)), convertToInteger(b.getLane(lane)))
				return product.Lsh(product, 1)
			}
			c, d := multiplyIntegers(doubleProduct(p.t, q.t), newCurveD()), doubleProduct(p.z, q.z)
			e := new(big.Int).Add(doubleProduct(p.x, q.y), doubleProduct(p.y, q.x))
			h := new(big.Int).Add(doubleProduct(p.x, q.x), doubleProduct(p.y, q.y))
			f, g := new(big.Int).Sub(d, c), new(big.Int).Add(d, c)
			requireLaneEqual(t, multiplyIntegers(e, f), &sum.x, lane)
			requireLaneEqual(t, multiplyIntegers(g, h), &sum.y, lane)
			requireLaneEqual(t, multiplyIntegers(f, g), &sum.z, lane)
			requireLaneEqual(t, multiplyIntegers(e, h), &sum.t, lane)
		}
	}
}

// FuzzScalarMultiplicationMatchesLibrary compares decompression and the exact product, including the
// small-order component that Verify discards.
func FuzzScalarMultiplicationMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	for index, encoding := range listEdgeEncodings() {
		randomEncoding := drawBytes(newRandom(uint64(index)))
		f.Add(encoding[:], randomEncoding[:])
		f.Add(randomEncoding[:], encoding[:])
	}
	f.Fuzz(func(t *testing.T, pointInput, scalarInput []byte) {
		var encoding, scalarEncoding [32]byte
		copy(encoding[:], pointInput)
		copy(scalarEncoding[:], scalarInput)
		multiplier, err := scalar.NewFromBytesModOrder(scalarEncoding[:])
		require.NoError(t, err)
		base, err := decompressWithLibrary(encoding)
		terms, points := new(termList), make([]affinePoint, 1)
		require.Equal(t, err == nil, decompressPoints(points, []pointEncodings{{encoding}}))
		if err != nil {
			return
		}
		expected := *new(curve.CompressedEdwardsY).SetEdwardsPoint(base.Mul(base, multiplier))
		for _, termCount := range []int{1, minMediumWindowTerms, minWideWindowTerms} {
			layout := selectWindowLayout(0, termCount)
			bias := layout.computeBias()
			require.NoError(t, multiplier.ToBytes(scalarEncoding[:]))
			var value [4]uint64
			decodeWords(value[:], scalarEncoding[:])
			terms.addTerms([]biasedScalar{addBias(newResidue(value[:]), &bias)}, points, []int{0})
			product := terms.sumTerms(layout, 1)
			require.Equal(t, expected[:], product.Bytes(), "layout %v", layout)
		}
	})
}
