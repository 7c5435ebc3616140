//go:build !purego

package edbatch

import (
	"crypto/rand"
	"crypto/sha512"
	"fmt"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor and the operating system can run the kernels.
func IsSupported() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

// Verify reports whether IsSupported is true and every entry is valid under ZIP-215. For public keys
// A, signatures (R, s), challenges k and secret random coefficients z, it checks
//
//	[8] (sum [z]R + sum [z k]A - [sum z s]B) = identity.
//
// A valid batch always passes, and any other batch with probability at most 2^-128. It needs about
// 420 bytes per entry, so the caller bounds len(entries).
func Verify(entries []Entry) bool {
	if !IsSupported() {
		return false
	}
	layout := selectWindowLayout(len(entries))
	batch := equations.Get().(*equation)
	defer equations.Put(batch)
	if !batch.computeScalars(entries, layout.computeBias()) || !batch.decompressPoints(entries) {
		return false
	}
	sum := batch.buckets.sumTerms(layout, batch.commitments, batch.keys)
	sum.multiplyByPowerOfTwo(cofactorBits)
	return sum.isFirstLaneIdentity()
}

// equation holds the terms [z]R in commitments, and the terms [z k]A followed by -[sum z s]B in keys.
type equation struct {
	commitments, keys termList
	randomBytes       []byte
	buckets           bucketTable
}

// equations recycles buffers. It carries no state from one use to the next.
var equations = sync.Pool{New: func() any {
	return &equation{
		commitments: termList{scalarLength: coefficientBytes},
		keys:        termList{scalarLength: scalarBytes},
		buckets:     newBucketTable(),
	}
}}

// resizeBuffer leaves arbitrary values in the elements of buffer.
func resizeBuffer[T any](buffer *[]T, length int) {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
}

// computeScalars draws the coefficients and reports whether every s is below the group order.
func (e *equation) computeScalars(entries []Entry, bias biasedScalar) bool {
	resizeBuffer(&e.commitments.scalars, len(entries))
	resizeBuffer(&e.keys.scalars, len(entries)+1)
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
		copy(e.commitments.scalars[index][:coefficientBytes], e.randomBytes[index*coefficientBytes:])
		coefficient := decodeCoefficient(&e.commitments.scalars[index])
		coefficient.Subtract(&coefficient, &coefficientBias)

		challenge := computeChallenge(entry)
		e.keys.scalars[index] = encodeScalar(product.Multiply(&coefficient, &challenge), &bias)
		baseScalar.Subtract(&baseScalar, product.Multiply(&coefficient, &response))
	}
	e.keys.scalars[len(entries)] = encodeScalar(&baseScalar, &bias)
	return true
}

// decompressPoints reports whether every R and A is on the curve.
func (e *equation) decompressPoints(entries []Entry) bool {
	return e.commitments.decompressPoints(func(index int) [32]byte {
		return [32]byte(entries[index].Signature[:32])
	}) && e.keys.decompressPoints(func(index int) [32]byte {
		if index == len(entries) {
			return *curve.ED25519_BASEPOINT_COMPRESSED
		}
		return entries[index].PublicKey
	})
}

// decompressPoints decodes one point per scalar and reports whether all are on the curve.
func (l *termList) decompressPoints(getEncoding func(index int) [32]byte) bool {
	resizeBuffer(&l.points, (len(l.scalars)+laneCount-1)/laneCount)
	index := 0
	for points := range slices.Chunk(l.points, 2) {
		var encodings [2][laneCount][32]byte // Unused lanes have y = 0, which is on the curve.
		for offset := range min(2*laneCount, len(l.scalars)-index) {
			encodings[offset/laneCount][offset%laneCount] = getEncoding(index)
			index++
		}
		if !decompressPair(points, &encodings) {
			return false
		}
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
