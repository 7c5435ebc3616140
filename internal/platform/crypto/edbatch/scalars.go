package edbatch

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	scalarBytes = 32
	// coefficientBytes is the length of a random batch coefficient.
	coefficientBytes = 16
)

// biasedScalar is a little-endian integer in which a window of w bits with value v represents the
// signed digit v - 2^(w-1). The padding allows an 8-byte load at every offset.
type biasedScalar [scalarBytes + 8]byte

// addBias returns the biased representation of a reduced value, which is below 2^256.
func addBias(value residue, bias *biasedScalar) (result biasedScalar) {
	var carry uint64
	for index, word := range [...]uint64{value.w0, value.w1, value.w2, value.w3} {
		word, carry = bits.Add64(word, bias.loadWord(8*index), carry)
		binary.LittleEndian.PutUint64(result[8*index:], word)
	}
	return result
}

func (s *biasedScalar) loadWord(offset int) uint64 { return binary.LittleEndian.Uint64(s[offset:]) }

// scalarSet holds the scalars of one batch equation. The entries of one key share a term, so a further
// signature of a frequent payer costs less than half as much as the first.
type scalarSet struct {
	coefficients []biasedScalar // z, by entry
	entryKeys    []int          // By entry, an index into firstEntries.
	firstEntries []int          // For each distinct encoding of A, the first entry that has it.
	keyScalars   []biasedScalar // Parallel to firstEntries, and followed by the scalar of B.

	challenges  []challenge
	keySums     []residue
	keyIndices  map[[32]byte]int
	randomBytes []byte
}

// resizeBuffer leaves arbitrary values in the elements of buffer.
func resizeBuffer[T any](buffer *[]T, length int) {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
}

// indexKeys sets entryKeys and firstEntries.
func (e *scalarSet) indexKeys(entries []Entry) {
	if e.keyIndices == nil {
		e.keyIndices = make(map[[32]byte]int)
	}
	clear(e.keyIndices)
	e.entryKeys, e.firstEntries = e.entryKeys[:0], e.firstEntries[:0]
	for index := range entries {
		keyIndex, isKnown := e.keyIndices[entries[index].PublicKey]
		if !isKnown {
			keyIndex, e.firstEntries = len(e.firstEntries), append(e.firstEntries, index)
			e.keyIndices[entries[index].PublicKey] = keyIndex
		}
		e.entryKeys = append(e.entryKeys, keyIndex)
	}
}

// computeScalars follows indexKeys. It draws the coefficients and reports whether every s is below the group order. It sums modulo that
// order; the cofactor removes what this changes for a key of mixed order.
func (e *scalarSet) computeScalars(entries []Entry, bias biasedScalar) bool {
	resizeBuffer(&e.coefficients, len(entries))
	resizeBuffer(&e.keySums, len(e.firstEntries)+1)
	clear(e.keySums)
	resizeBuffer(&e.randomBytes, coefficientBytes*len(entries))
	_, _ = rand.Read(e.randomBytes) // crypto/rand.Read never returns an error.

	resizeBuffer(&e.challenges, len(entries))
	computeChallenges(e.challenges, entries)
	baseSum := &e.keySums[len(e.firstEntries)]
	for index := range entries {
		var response [scalarBytes / 8]uint64
		if decodeWords(response[:], entries[index].Signature[32:]); !newResidue(response[:]).isReduced() {
			return false
		}
		// The random bytes are the biased representation of z, so z is uniform over 2^128 consecutive
		// integers, some negative, and its signed digits never carry into a further window.
		copy(e.coefficients[index][:coefficientBytes], e.randomBytes[index*coefficientBytes:])
		magnitude, isNegative := decodeCoefficient(&e.coefficients[index], &bias)
		keyTerm, baseTerm := multiplyByCoefficient(e.challenges[index][:], magnitude), multiplyByCoefficient(response[:], magnitude)
		if isNegative {
			baseTerm = baseTerm.negate()
		} else {
			keyTerm = keyTerm.negate()
		}
		keySum := &e.keySums[e.entryKeys[index]]
		*keySum, *baseSum = keySum.subtract(keyTerm), baseSum.subtract(baseTerm)
	}
	resizeBuffer(&e.keyScalars, len(e.keySums))
	for index, sum := range e.keySums {
		e.keyScalars[index] = addBias(sum, &bias)
	}
	return true
}

// challenge is a SHA-512 digest as a little-endian integer.
type challenge [sha512.Size / 8]uint64

// encodeChallengeInput has R and A as they were encoded, canonical or not, as ZIP-215 requires.
func (e *Entry) encodeChallengeInput() (input [96]byte) {
	copy(input[:32], e.Signature[:32])
	copy(input[32:], e.PublicKey[:])
	copy(input[64:], e.Message[:])
	return input
}

func computeChallengesPortably(challenges []challenge, entries []Entry) {
	for index := range entries {
		input := entries[index].encodeChallengeInput()
		digest := sha512.Sum512(input[:])
		decodeWords(challenges[index][:], digest[:])
	}
}

// decodeCoefficient returns the integer that the first coefficientBytes of value represent.
func decodeCoefficient(value, bias *biasedScalar) (magnitude [2]uint64, isNegative bool) {
	difference, borrow := subtractWords(residue{w0: value.loadWord(0), w1: value.loadWord(8)}, residue{w0: bias.loadWord(0), w1: bias.loadWord(8)})
	if borrow == 1 {
		difference, _ = subtractWords(residue{}, difference)
	}
	return [2]uint64{difference.w0, difference.w1}, borrow == 1
}
