//go:build !purego

package edbatch

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor and the operating system can run the kernels.
func IsSupported() bool { return cpu.X86.HasAVX2 && cpu.X86.HasFMA }

// IsFaster reports whether Verify is supported, and faster than VerifyPortable for entryCount entries.
func IsFaster(entryCount int) bool {
	const minIFMACount, minAVX2Count = 8, 16
	return IsSupported() && (entryCount >= minAVX2Count || hasIFMA() && entryCount >= minIFMACount)
}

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
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

// equation holds the terms [z]R in commitments, and the terms [z k]A followed by -[sum z s]B in keys.
type equation struct {
	scalarSet
	commitments, keys termList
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

// decompressPoints reports whether every R and A is on the curve.
func (e *equation) decompressPoints(entries []Entry) bool {
	e.commitments.scalars, e.keys.scalars = e.coefficients, e.keyScalars
	return e.commitments.decompressPoints(func(index int) [32]byte {
		return [32]byte(entries[index].Signature[:32])
	}) && e.keys.decompressPoints(func(index int) [32]byte { return e.publicKeys[index] })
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
