//go:build !purego

package edbatch

import (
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
// A valid batch of at most 16,383 entries always passes, and an invalid one with probability at most 2^-128. hints may cover any
// prefix of entries. A successful call sets each XSum. It needs up to 1.5 kB per entry, so the caller bounds len(entries).
func Verify(entries []Entry, hints []Hint) bool {
	if !IsSupported() || 2*len(entries) >= maxTermCount {
		return false
	}
	e := equations.Get().(*equation)
	defer equations.Put(e)
	e.indexKeys(entries)
	layout := selectWindowLayout(len(entries), len(e.firstEntries))
	if !e.computeScalars(entries, layout.computeBias()) || !e.loadPoints(entries, hints) {
		return false
	}
	e.terms.addTerms(e.keyScalars, e.points, e.keyPoints)
	e.terms.addTerms(e.coefficients, e.points, e.commitmentPoints)
	sum := e.terms.sumTerms(layout, len(e.keyScalars))
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

// SetXSums sets each XSum without verifying a signature. It reports whether IsSupported is true and every point is on the curve.
func SetXSums(entries []Entry) bool {
	e := equations.Get().(*equation)
	defer equations.Put(e)
	e.indexKeys(entries)
	return IsSupported() && e.loadPoints(entries, nil)
}

// equation holds the terms [z]R, and the terms [z k]A followed by -[sum z s]B.
type equation struct {
	terms termList
	scalarSet
	hintDecoder
	encodings []pointEncodings
	points    []affinePoint // Parallel to encodings, and followed by B.
	// Lane indices into points, parallel to coefficients and to keyScalars.
	commitmentPoints, keyPoints []int
}

// equations recycles buffers. It carries no state from one use to the next.
var equations = sync.Pool{New: func() any { return new(equation) }}

// getBasePoint returns B in lane 0.
var getBasePoint = sync.OnceValue(func() *affinePoint {
	points := make([]affinePoint, 1)
	decompressPoints(points, []pointEncodings{{[32]byte(edwards25519.NewGeneratorPoint().Bytes())}})
	return &points[0]
})

// loadPoints reports whether every R and A is on the curve.
func (e *equation) loadPoints(entries []Entry, hints []Hint) bool {
	hints = hints[:min(len(hints), (len(entries)+1)/2)]
	hintedVectors := e.arrangeEncodings(entries, min(2*len(hints), len(entries)))
	resizeBuffer(&e.points, len(e.encodings))
	if !decompressPoints(e.points[hintedVectors:], e.encodings[hintedVectors:]) ||
		len(hints) > 0 && !e.decodeHints(e.points[:hintedVectors], e.encodings[:hintedVectors], hints) {
		return false
	}
	e.keyPoints, e.points = append(e.keyPoints, len(e.points)*laneCount), append(e.points, *getBasePoint())
	for index := range entries {
		entries[index].XSum = e.addXCoordinates(e.commitmentPoints[index], e.keyPoints[e.entryKeys[index]])
	}
	return true
}

// arrangeEncodings sets encodings, commitmentPoints and keyPoints. The first hintedCount entries fill the returned number of
// vectors in the order of a hintDecoder. The points of the others follow, without repeated keys.
func (e *equation) arrangeEncodings(entries []Entry, hintedCount int) (hintedVectors int) {
	groupCount := (hintedCount + entriesPerGroup - 1) / entriesPerGroup
	hintedVectors = groupCount * pointsPerHint
	locateCommitment := func(index int) int { // Its key is in the same lane of the next vector.
		return (index/entriesPerGroup*pointsPerHint+index%2*2)*laneCount + index%entriesPerGroup/2
	}
	resizeBuffer(&e.encodings, hintedVectors)
	for index := range groupCount * entriesPerGroup {
		source, lastPair := index, (hintedCount-1)&^1
		if index >= hintedCount { // Unused lanes repeat the last pair.
			source = min(lastPair+index%2, hintedCount-1)
		}
		vector, lane := locateCommitment(index)/laneCount, locateCommitment(index)%laneCount
		e.encodings[vector][lane], e.encodings[vector+1][lane] = [32]byte(entries[source].Signature[:]), entries[source].PublicKey
	}
	pointCount := hintedVectors * laneCount
	appendEncoding := func(encoding [32]byte) int {
		if pointCount%laneCount == 0 {
			e.encodings = append(e.encodings, pointEncodings{})
		}
		e.encodings[pointCount/laneCount][pointCount%laneCount] = encoding
		pointCount++
		return pointCount - 1
	}
	e.commitmentPoints, e.keyPoints = e.commitmentPoints[:0], e.keyPoints[:0]
	for index := range entries {
		if index < hintedCount {
			e.commitmentPoints = append(e.commitmentPoints, locateCommitment(index))
		} else {
			e.commitmentPoints = append(e.commitmentPoints, appendEncoding([32]byte(entries[index].Signature[:])))
		}
	}
	for _, index := range e.firstEntries {
		if index < hintedCount {
			e.keyPoints = append(e.keyPoints, locateCommitment(index)+laneCount)
		} else {
			e.keyPoints = append(e.keyPoints, appendEncoding(entries[index].PublicKey))
		}
	}
	return hintedVectors
}

func (e *equation) addXCoordinates(first, second int) [32]byte {
	sum := e.points[first/laneCount].x.getLane(first % laneCount)
	for index, limb := range e.points[second/laneCount].x.getLane(second % laneCount) {
		sum[index] += limb
	}
	return sum.encode()
}
