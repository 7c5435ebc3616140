package edbatch

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

const (
	scalarBytes = 32
	// coefficientBytes is the length of a random batch coefficient.
	coefficientBytes = 16
)

// biasedScalar is a little-endian integer in which a window of w bits with value v represents the
// signed digit v - 2^(w-1). The padding allows an 8-byte load at every offset.
type biasedScalar [scalarBytes + 8]byte

// addBias converts an integer below 2^253 to its biased representation, which is below 2^256.
func (s *biasedScalar) addBias(bias *biasedScalar) {
	var sum, carry uint64
	for offset := 0; offset < scalarBytes; offset += 8 {
		sum, carry = bits.Add64(s.loadWord(offset), bias.loadWord(offset), carry)
		binary.LittleEndian.PutUint64(s[offset:], sum)
	}
}

func (s *biasedScalar) loadWord(offset int) uint64 { return binary.LittleEndian.Uint64(s[offset:]) }

// scalarSet holds the scalars of one batch equation. The entries of one key share a term, so a further
// signature of a frequent payer costs less than half as much as the first.
type scalarSet struct {
	coefficients []biasedScalar // z, by entry
	publicKeys   [][32]byte     // The distinct encodings among all A and B.
	keyScalars   []biasedScalar // Parallel to publicKeys, like keySums.

	keySums     []edwards25519.Scalar
	keyIndices  map[[32]byte]int
	randomBytes []byte
}

// addKeyTerm adds modulo the group order. The cofactor removes what that changes for a key of mixed order.
func (e *scalarSet) addKeyTerm(publicKey *[32]byte, value *edwards25519.Scalar) {
	if index, isKnown := e.keyIndices[*publicKey]; isKnown {
		e.keySums[index].Add(&e.keySums[index], value)
		return
	}
	if e.keyIndices == nil {
		e.keyIndices = make(map[[32]byte]int)
	}
	e.keyIndices[*publicKey] = len(e.publicKeys)
	e.publicKeys, e.keySums = append(e.publicKeys, *publicKey), append(e.keySums, *value)
}

// resizeBuffer leaves arbitrary values in the elements of buffer.
func resizeBuffer[T any](buffer *[]T, length int) {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
}

// computeScalars draws the coefficients and reports whether every s is below the group order.
func (e *scalarSet) computeScalars(entries []Entry, bias biasedScalar) bool {
	resizeBuffer(&e.coefficients, len(entries))
	clear(e.keyIndices)
	e.publicKeys, e.keySums = e.publicKeys[:0], e.keySums[:0]
	resizeBuffer(&e.randomBytes, coefficientBytes*len(entries))
	_, _ = rand.Read(e.randomBytes) // crypto/rand.Read never returns an error.

	coefficientBias := decodeCoefficient(&bias)
	var response, product, baseScalar edwards25519.Scalar
	for index := range entries {
		entry := &entries[index]
		if _, err := response.SetCanonicalBytes(entry.Signature[32:]); err != nil {
			return false
		}

		// The random bytes are the biased representation of z, so z is uniform over 2^128 consecutive
		// integers, some negative, and its signed digits never carry into a further window.
		copy(e.coefficients[index][:coefficientBytes], e.randomBytes[index*coefficientBytes:])
		coefficient := decodeCoefficient(&e.coefficients[index])
		coefficient.Subtract(&coefficient, &coefficientBias)

		challenge := computeChallenge(entry)
		e.addKeyTerm(&entry.PublicKey, product.Multiply(&coefficient, &challenge))
		baseScalar.Subtract(&baseScalar, product.Multiply(&coefficient, &response))
	}
	e.addKeyTerm((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), &baseScalar)
	resizeBuffer(&e.keyScalars, len(e.keySums))
	for index := range e.keySums {
		e.keyScalars[index] = encodeScalar(&e.keySums[index], &bias)
	}
	return true
}

// computeChallenge hashes R and A as they were encoded, canonical or not, as ZIP-215 requires.
func computeChallenge(entry *Entry) (challenge edwards25519.Scalar) {
	var input [96]byte
	copy(input[:32], entry.Signature[:32])
	copy(input[32:], entry.PublicKey[:])
	copy(input[64:], entry.Message[:])
	digest := sha512.Sum512(input[:])
	requireScalar(challenge.SetUniformBytes(digest[:]))
	return challenge
}

// decodeCoefficient returns the first coefficientBytes of value as an unsigned integer.
func decodeCoefficient(value *biasedScalar) (result edwards25519.Scalar) {
	var encoding [scalarBytes]byte
	copy(encoding[:], value[:coefficientBytes])
	requireScalar(result.SetCanonicalBytes(encoding[:]))
	return result
}

func encodeScalar(value *edwards25519.Scalar, bias *biasedScalar) (result biasedScalar) {
	copy(result[:], value.Bytes())
	result.addBias(bias)
	return result
}

// requireScalar panics if a scalar conversion failed, which no entry can cause.
func requireScalar(_ *edwards25519.Scalar, err error) {
	if err != nil {
		panic(fmt.Errorf("edbatch: convert scalar: %w", err))
	}
}
