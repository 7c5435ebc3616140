//go:build !purego

package blsbatch

import (
	"math/big"
	"math/rand"
	"slices"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

func getValueBound() *big.Int { return new(big.Int).Lsh(fp.Modulus(), 1) }

// newRawElement stores value in the limbs of one lane, without conversion to Montgomery form.
func newRawElement(lane int, value *big.Int) (result element) {
	for limb := range result {
		shifted := new(big.Int).Rsh(value, uint(limb*limbBits))
		result[limb][lane] = shifted.And(shifted, big.NewInt(limbMask)).Uint64()
	}
	return result
}

// decodeLane checks the bounds of a lane and returns its value, computed with math/big.
func decodeLane(t *testing.T, e *element, lane int) (value fp.Element) {
	t.Helper()
	raw := new(big.Int)
	for _, limb := range slices.Backward(e[:]) {
		require.LessOrEqual(t, limb[lane], uint64(limbMask))
		raw.Lsh(raw, limbBits).Add(raw, new(big.Int).SetUint64(limb[lane]))
	}
	require.Negative(t, raw.Cmp(getValueBound()))
	radix := new(big.Int).Lsh(big.NewInt(1), limbCount*limbBits)
	value.SetBigInt(raw.Mul(raw, radix.ModInverse(radix, fp.Modulus())))
	require.Equal(t, value, e.getLane(lane))
	return value
}

func checkKernels(t *testing.T, lane int, first, second *big.Int, aFactor, bFactor int) {
	t.Helper()
	operand := fp2{newRawElement(lane, first), newRawElement(lane, second)}
	a, b := decodeLane(t, &operand.real, lane), decodeLane(t, &operand.imaginary, lane)
	scaleValue := func(factor int, value *fp.Element) *fp.Element {
		return new(fp.Element).Mul(value, new(fp.Element).SetInt64(int64(factor)))
	}
	var result fp2
	combineElements(&result.real, aFactor, &operand.real, bFactor, &operand.imaginary)
	require.Equal(t, *new(fp.Element).Add(scaleValue(aFactor, &a), scaleValue(bFactor, &b)), decodeLane(t, &result.real, lane))
	scaleFp2(&result, aFactor, &operand)
	combineFp2(&result, 1, &result, bFactor, &operand)
	require.Equal(t, *scaleValue(aFactor+bFactor, &a), decodeLane(t, &result.real, lane))
	require.Equal(t, *scaleValue(aFactor+bFactor, &b), decodeLane(t, &result.imaginary, lane))
	squareElement(&result.real, &operand.real)
	require.Equal(t, *new(fp.Element).Square(&a), decodeLane(t, &result.real, lane))
	for _, count := range []int{1, 16} {
		sumProducts(&result.real, slices.Repeat([]*element{&operand.real, &operand.imaginary}, count)...)
		require.Equal(t, *scaleValue(count, new(fp.Element).Mul(&a, &b)), decodeLane(t, &result.real, lane))

		result = operand
		sumFp2Products(&result, slices.Repeat([]*fp2{&result}, 2*count)...)
		square := operand.getLane(lane)
		square.Square(&square)
		require.Equal(t, *scaleValue(count, &square.A0), decodeLane(t, &result.real, lane))
		require.Equal(t, *scaleValue(count, &square.A1), decodeLane(t, &result.imaginary, lane))
	}
}

func TestKernelsAtValueAndFactorBounds(t *testing.T) {
	skipIfUnsupported(t)
	var values []*big.Int
	const topLimbShift = (limbCount - 1) * limbBits
	largestTopLimb := new(big.Int).Lsh(new(big.Int).Rsh(getValueBound(), topLimbShift), topLimbShift)
	largestValue := new(big.Int).Sub(getValueBound(), big.NewInt(1))
	for _, value := range []*big.Int{big.NewInt(1), big.NewInt(1 << limbBits), fp.Modulus(), largestTopLimb, largestValue} {
		values = append(values, value, new(big.Int).Sub(value, big.NewInt(1)))
	}
	for index, first := range values {
		for _, second := range values {
			for _, factors := range [][2]int{{0, 0}, {1, -1}, {64, 64}, {-64, -64}, {64, -64}} {
				checkKernels(t, index%laneCount, first, second, factors[0], factors[1])
			}
		}
	}
}

func FuzzKernelsMatchLibrary(f *testing.F) {
	skipIfUnsupported(f)
	random := rand.New(rand.NewSource(1))
	for range 20 {
		f.Add(new(big.Int).Rand(random, getValueBound()).Bytes(), new(big.Int).Rand(random, getValueBound()).Bytes(), random.Int(), -random.Int())
	}
	f.Fuzz(func(t *testing.T, first, second []byte, aFactor, bFactor int) {
		parseValue := func(data []byte) *big.Int { return new(big.Int).Mod(new(big.Int).SetBytes(data), getValueBound()) }
		checkKernels(t, len(first)%laneCount, parseValue(first), parseValue(second), aFactor%65, bFactor%65)
	})
}
