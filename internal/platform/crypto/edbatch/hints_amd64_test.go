//go:build !purego

package edbatch

import (
	"math/big"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/stretchr/testify/require"
)

// computeXSumWithLibrary omits a point that is not on the curve.
func computeXSumWithLibrary(entry *Entry) [32]byte {
	var sum field.Element
	for _, encoding := range [][]byte{entry.PublicKey[:], entry.Signature[:32]} {
		if value, err := new(edwards25519.Point).SetBytes(encoding); err == nil {
			x, _, _, _ := value.ExtendedCoordinates() // A decoded point has z = 1.
			sum.Add(&sum, x)
		}
	}
	return [32]byte(sum.Bytes())
}

func computeHintsWithLibrary(entries []Entry) (hints []Hint) {
	for pair := range slices.Chunk(entries, 2) {
		hints = append(hints, NewHint(new(computeXSumWithLibrary(&pair[0])), new(computeXSumWithLibrary(&pair[len(pair)-1]))))
	}
	return hints
}

// listRecoveredGroups reports for each group whether its hints replaced the square roots.
func listRecoveredGroups(t *testing.T, entries []Entry, hints []Hint) (isRecovered []bool) {
	t.Helper()
	var e equation
	e.indexKeys(entries)
	require.True(t, e.loadPoints(entries, hints))
	for index := range entries {
		require.Equal(t, computeXSumWithLibrary(&entries[index]), e.addXCoordinates(e.commitmentPoints[index], e.keyPoints[e.entryKeys[index]]))
	}
	for index := range e.groups {
		isEqual := true
		for root, x := range e.groups[index].x {
			isEqual = isEqual && x == e.points[index*pointsPerHint+root].x
		}
		isRecovered = append(isRecovered, isEqual)
	}
	return isRecovered
}

func TestHintsReplaceAllSquareRoots(t *testing.T) {
	skipIfUnsupported(t)
	entries := newValidEntries(3 * entriesPerGroup)
	for index := 4; index < 8; index++ {
		entries[index].PublicKey = entries[0].PublicKey
	}
	entries[9] = entries[8]
	for size := 1; size <= len(entries); size++ {
		require.NotContains(t, listRecoveredGroups(t, entries[:size], computeHintsWithLibrary(entries[:size])), false, "size %d", size)
	}
}

func TestFailedHintAffectsOnlyItsGroup(t *testing.T) {
	skipIfUnsupported(t)
	const index = entriesPerGroup + 2
	for name, change := range map[string]func(entry *Entry, hints []Hint){
		"false hint": func(_ *Entry, hints []Hint) { hints[index/2][0]++ },
		"zero hint":  func(_ *Entry, hints []Hint) { hints[index/2] = Hint{} },
		"other sign": func(entry *Entry, _ []Hint) { entry.PublicKey[31] ^= 0x80 },
	} {
		entries := newValidEntries(3 * entriesPerGroup)
		hints := computeHintsWithLibrary(entries)
		change(&entries[index], hints)
		require.Equal(t, []bool{true, false, true}, listRecoveredGroups(t, entries, hints), name)
	}
	entries := newValidEntries(3 * entriesPerGroup)
	copy(entries[index].Signature[:], entries[index].PublicKey[:])
	entries[index].Signature[31] ^= 0x80
	require.Equal(t, []bool{true, false, true}, listRecoveredGroups(t, entries, computeHintsWithLibrary(entries)), "opposite points")
}

func TestHintsDecodeEdgeEncodingsLikeLibrary(t *testing.T) {
	skipIfUnsupported(t)
	for _, encoding := range listEdgeEncodings() {
		for position := range pointsPerHint {
			entries := newValidEntries(2)
			copy([][]byte{entries[0].Signature[:], entries[0].PublicKey[:], entries[1].Signature[:], entries[1].PublicKey[:]}[position], encoding[:])
			if _, err := decompressWithLibrary(encoding); err == nil {
				listRecoveredGroups(t, entries, computeHintsWithLibrary(entries))
				continue
			}
			var e equation
			e.indexKeys(entries)
			require.False(t, e.loadPoints(entries, computeHintsWithLibrary(entries)), "encoding %x at position %d", encoding, position)
		}
	}
}

func TestXSumsMatchLibrary(t *testing.T) {
	skipIfUnsupported(t)
	for _, setXSums := range []func([]Entry) bool{
		SetXSums,
		func(entries []Entry) bool { return Verify(entries, nil) },
		func(entries []Entry) bool { return Verify(entries, computeHintsWithLibrary(entries)) },
	} {
		entries := slices.Repeat(newValidEntries(11), 2)
		require.True(t, setXSums(entries))
		for index := range entries {
			require.Equal(t, computeXSumWithLibrary(&entries[index]), entries[index].XSum)
		}
	}
}

func FuzzResiduesMatchBigIntegers(f *testing.F) {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	for _, offset := range []int64{-1, 0, 1} { // The remainder before the last steps of the division is at its bounds.
		for _, lowBytes := range [][]byte{nil, make([]byte, 8), slices.Repeat([]byte{0xff}, 8), slices.Repeat([]byte{0xff}, 32)} {
			for _, high := range []*big.Int{order, new(big.Int).Lsh(big.NewInt(1), 252), new(big.Int).Lsh(big.NewInt(1), 255)} {
				encoding := encodeInteger(new(big.Int).Add(high, big.NewInt(offset)))
				f.Add(slices.Concat(lowBytes, encoding[:]), uint64(1), uint64(0))
			}
		}
	}
	f.Add(slices.Repeat([]byte{0xff}, 64), ^uint64(0), ^uint64(0))
	f.Fuzz(func(t *testing.T, input []byte, low, high uint64) {
		encoding, words := make([]byte, 64), make([]uint64, 8)
		copy(encoding, input)
		decodeWords(words, encoding)
		require.Equal(t, decodeInteger(encoding[:32]).Cmp(order) < 0, newResidue(words).isReduced())
		coefficient := new(big.Int).Lsh(new(big.Int).SetUint64(high), 64)
		expected := multiplyIntegers(decodeInteger(encoding), coefficient.Add(coefficient, new(big.Int).SetUint64(low)))
		product := multiplyByCoefficient(words, [2]uint64{low, high})
		for _, actual := range []residue{product, product.negate()} {
			require.Equal(t, encodeInteger(expected.Mod(expected, order)), [32]byte(new(addBias(actual, new(biasedScalar)))[:]))
			expected.Neg(expected)
		}
	})
}
