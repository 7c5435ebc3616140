//go:build !purego

package edbatch

import (
	"math/big"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
)

const (
	maxInputLimb  = 1<<52 - 1
	maxOutputLimb = 1<<51 + 1<<18 - 1
)

func newPrime() *big.Int {
	return new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
}

func decodeInteger(littleEndian []byte) *big.Int {
	bigEndian := slices.Clone(littleEndian)
	slices.Reverse(bigEndian)
	return new(big.Int).SetBytes(bigEndian)
}

func encodeInteger(value *big.Int) (encoding [32]byte) {
	slices.Reverse(value.FillBytes(encoding[:]))
	return encoding
}

func convertToInteger(value limbs) *big.Int {
	result := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		result.Lsh(result, limbBits).Add(result, new(big.Int).SetUint64(limb))
	}
	return result
}

// requireFieldOperationsMatch compares each operation, with result aliasing a, against math/big.
func requireFieldOperationsMatch(t *testing.T, a, b *element) {
	t.Helper()
	prime := newPrime()
	for _, operation := range []struct {
		name      string
		compute   func(result, a, b *element)
		reference func(result, a, b *big.Int) *big.Int
		maxLimb   uint64
	}{
		{"reduce", func(_, _, _ *element) {}, func(_, a, _ *big.Int) *big.Int { return a }, maxInputLimb},
		{"add", addElements, (*big.Int).Add, maxOutputLimb},
		{"subtract", subtractElements, (*big.Int).Sub, maxOutputLimb},
		{"multiply", multiplyElements, (*big.Int).Mul, maxOutputLimb},
		{
			"square", func(result, a, _ *element) {
				pair := elementPair{1: *a}
				squarePair(&pair, &pair, 1)
				*result = pair[1]
			},
			func(result, a, _ *big.Int) *big.Int { return result.Mul(a, a) }, maxOutputLimb,
		},
	} {
		result := *a
		operation.compute(&result, &result, b)
		zeroMask, oddMask := classifyLanes(&result)
		for lane := range laneCount {
			left, right, actual := a.getLane(lane), b.getLane(lane), result.getLane(lane)
			expected := operation.reference(new(big.Int), convertToInteger(left), convertToInteger(right))
			expected.Mod(expected, prime)
			if (zeroMask>>lane&1 == 1) != (expected.Sign() == 0) || uint(oddMask>>lane&1) != expected.Bit(0) {
				t.Fatalf("%x in lane %d has zeroMask %08b and oddMask %08b", actual, lane, zeroMask, oddMask)
			}
			if new(big.Int).Mod(convertToInteger(actual), prime).Cmp(expected) != 0 || slices.Max(actual[:]) > operation.maxLimb {
				t.Fatalf("%s(%x, %x) = %x in lane %d, expected %x with limbs of at most %x",
					operation.name, left, right, actual, lane, expected, operation.maxLimb)
			}
		}
	}
}

// listLimbCombinations returns elements whose lanes cover every assignment of limbValues to 5 limbs.
func listLimbCombinations(limbValues ...uint64) []element {
	count := 1
	for range limbCount {
		count *= len(limbValues)
	}
	elements := make([]element, (count+laneCount-1)/laneCount)
	for index := range count {
		for limb, digits := 0, index; limb < limbCount; limb, digits = limb+1, digits/len(limbValues) {
			elements[index/laneCount][limb][index%laneCount] = limbValues[digits%len(limbValues)]
		}
	}
	return elements
}

func TestFieldOperationsAtLimbBounds(t *testing.T) {
	longtest.SkipIfShort(t)
	skipIfUnsupported(t)
	extremes := listLimbCombinations(0, limbMask, maxInputLimb)
	for _, a := range extremes {
		for index := range len(extremes) * laneCount {
			b := broadcastLimbs(extremes[index/laneCount].getLane(index % laneCount))
			requireFieldOperationsMatch(t, &a, &b)
		}
	}
	// These limbs combine to p - 1, p, 2p - 1 and 2p, among others.
	boundaries := listLimbCombinations(0, limbMask-19, limbMask-18, limbMask, limbMask+1,
		2*(limbMask-18)-1, 2*(limbMask-18), 2*limbMask, maxInputLimb)
	random := newRandom(4)
	for _, a := range boundaries {
		requireFieldOperationsMatch(t, &a, &boundaries[random.IntN(len(boundaries))])
	}
}

func TestRaiseToRootExponent(t *testing.T) {
	skipIfUnsupported(t)
	exponent := new(big.Int).Rsh(newPrime(), 3)
	extremes := listLimbCombinations(0, limbMask, maxInputLimb)
	for start := range len(extremes) - 1 {
		var result elementPair
		raiseToRootExponent(&result, (*elementPair)(extremes[start:]))
		for index := range result {
			for lane := range laneCount {
				expected := new(big.Int).Exp(convertToInteger(extremes[start+index].getLane(lane)), exponent, newPrime())
				requireLaneEqual(t, expected, &result[index], lane)
			}
		}
	}
}

func requireLaneEqual(t *testing.T, expected *big.Int, actual *element, lane int) {
	t.Helper()
	reduced := new(big.Int).Mod(expected, newPrime())
	require.Equal(t, reduced.Text(16), new(big.Int).Mod(convertToInteger(actual.getLane(lane)), newPrime()).Text(16), "lane %d", lane)
}

func FuzzFieldOperationsMatchBigInt(f *testing.F) {
	skipIfUnsupported(f)
	f.Add(uint64(0), uint64(0))
	f.Add(uint64(1), uint64(maxInputLimb-0xff))
	f.Fuzz(func(t *testing.T, seed, setBits uint64) {
		random := newRandom(seed)
		var a, b element
		for limb := range limbCount {
			for lane := range laneCount {
				a[limb][lane] = (random.Uint64() | setBits) & maxInputLimb
				b[limb][lane] = (random.Uint64() | setBits) & maxInputLimb
			}
		}
		requireFieldOperationsMatch(t, &a, &b)
	})
}
