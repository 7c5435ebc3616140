//go:build !purego

package blsbatch

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"golang.org/x/sys/cpu"
)

// IsSupported reports whether the processor and the operating system can run the kernels.
func IsSupported() bool { return cpu.X86.HasAVX2 && cpu.X86.HasFMA }

// IsFaster reports whether the kernels are supported, and faster than gnark-crypto for signatureCount signatures.
func IsFaster(signatureCount int) bool {
	return IsSupported() && (hasIFMA() || signatureCount >= laneCount)
}

// SumSignatures decompresses and adds signatures without a subgroup check. It reports false if IsSupported
// does, or if a signature is malformed or the identity.
func SumSignatures[S ~Signature](signatures []S) (sum bls12381.G1Jac, isValid bool) {
	if !IsSupported() {
		return sum, false
	}
	scratch, points, sums := allocateAligned[scratchSpace](), allocateAligned[g1Point](), *g1Identity
	for chunk := range slices.Chunk(signatures, laneCount) {
		if !decompressPoints(points, chunk) {
			return sum, false
		}
		sums.addPoint(points, scratch)
	}
	sums.sumLanes(scratch)
	return sums.getLane(0), true
}

// Verify reports true only if every signature S is a non-identity point of G1 and, for key sums K, secret
// random coefficients c and hashes H under tag before cofactor clearing,
//
//	e(sum [c]S, [-1/h]G) * product e([c]H, K) = 1.
//
// The ate pairing is linear on all of E(Fp) and trivial on points of order coprime to r, so the h-th power
// of this equation is the standard one with hashes [h]H. An invalid batch passes with probability at most
// 2^-64. A valid batch fails if it is empty, if IsSupported is false, or in the exceptional cases of
// setKeySum and mapToCurve.
func Verify(entries []Entry, tag string) bool {
	return checkEquation(entries, func(e *equation) bool { return e.loadSignatures() && e.loadHashes(tag) })
}

// VerifySum is Verify with coefficients of 1 and without subgroup checks. It proves that the keys of each entry have signed
// its message, but only the sum of the signatures need be valid.
func VerifySum(entries []Entry, tag string) bool {
	return checkEquation(entries, func(e *equation) bool { return e.loadSum(tag) })
}

func checkEquation(entries []Entry, loadPoints func(*equation) bool) bool {
	if !IsSupported() || len(entries) == 0 {
		return false
	}
	batch := equationPool.Get().(*equation)
	batch.entries, batch.pairs = entries, append(batch.pairs[:0], make([]pairVector, len(entries)/laneCount+1)...)
	defer func() {
		batch.entries = nil
		equationPool.Put(batch)
	}()
	if !batch.loadKeys() || !loadPoints(batch) {
		return false
	}
	product := runMillerLoop(batch.pairs, len(entries)+1, batch.scratch)
	return computeFinalExponentiation(product.getValue(), batch.scratch).IsOne()
}

// equation has one pair per entry, followed by the pair of the signature sum.
type equation struct {
	entries []Entry
	pairs   []pairVector
	keys    *[2]g2Point // The temporaries of setKeySums.
	scratch *scratchSpace
}

var equationPool = sync.Pool{New: func() any {
	return &equation{keys: allocateAligned[[2]g2Point](), scratch: allocateAligned[scratchSpace]()}
}}

func (e *equation) locatePair(index int) (vector *pairVector, lane int) {
	return &e.pairs[index/laneCount], index % laneCount
}

// loadSignatures stores each signature in its entry's pair, and reports whether all are non-identity
// points of G1. The pairing ignores other components, so only this check makes signatures unique (S14).
func (e *equation) loadSignatures() bool {
	if len(e.entries) == 1 { // Scalar code is faster than a vector with one used lane.
		var point bls12381.G1Affine
		if _, err := point.SetBytes(e.entries[0].Signature[:]); err != nil || point.IsInfinity() {
			return false
		}
		e.pairs[0].p = g1Point{*broadcastElement(point.X), *broadcastElement(point.Y), *one}
		return true
	}
	for start := 0; start < len(e.entries); start += laneCount {
		signatures := make([]Signature, 0, laneCount)
		for _, entry := range e.entries[start:min(start+laneCount, len(e.entries))] {
			signatures = append(signatures, entry.Signature)
		}
		vector, _ := e.locatePair(start)
		if !decompressPoints(&vector.p, signatures) || !vector.p.isInSubgroup(e.scratch) {
			return false
		}
	}
	return true
}

func (e *equation) loadKeys() bool {
	for start := 0; start < len(e.entries); start += laneCount {
		chunk, sums := e.entries[start:min(start+laneCount, len(e.entries))], &e.pairs[start/laneCount].q
		if !sums.setKeySums(chunk, e.keys, e.scratch) {
			return false
		}
	}
	vector, lane := e.locatePair(len(e.entries))
	vector.q.setLane(lane, GetScaledGenerator())
	return true
}

// loadHashes replaces each signature S by [c]H, and stores the sum of all [c]S in the last pair.
func (e *equation) loadHashes(tag string) bool {
	// The first half of the lanes of terms holds hashes, and the second half their signatures.
	terms, sums := allocateAligned[g1Point](), *g1Identity
	for start := 0; start < len(e.entries); start += messagesPerVector {
		chunk := e.entries[start:min(start+messagesPerVector, len(e.entries))]
		if !hashMessages(terms, chunk, tag, e.scratch) {
			return false
		}
		shuffleG1(terms, terms, g1Identity, 0x01238888)
		vector, firstLane := e.locatePair(start)
		for offset := range chunk {
			terms.copyLane(messagesPerVector+offset, &vector.p, firstLane+offset)
		}
		if len(e.entries) > 1 { // The error of a single entry cannot cancel.
			terms.multiplyByCoefficients(drawCoefficients(), e.scratch)
		}
		for offset := range chunk {
			vector.p.copyLane(firstLane+offset, terms, offset)
		}
		sums.addPoint(terms, e.scratch)
	}
	shuffleG1(&sums, &sums, g1Identity, newShiftPattern(messagesPerVector))
	sums.sumLanes(e.scratch)
	vector, lane := e.locatePair(len(e.entries))
	vector.p.copyLane(lane, &sums, 0)
	return true
}

// loadSum stores each hash in its entry's pair, and the sum of the signatures in the last pair.
func (e *equation) loadSum(tag string) bool {
	signatures, hashes := make([]Signature, len(e.entries)), allocateAligned[g1Point]()
	for index := range e.entries {
		signatures[index] = e.entries[index].Signature
	}
	sum, isValid := SumSignatures(signatures)
	if !isValid || sum.Z.IsZero() {
		return false
	}
	point := new(bls12381.G1Affine).FromJacobian(&sum)
	vector, lane := e.locatePair(len(e.entries))
	vector.p.copyLane(lane, &g1Point{*broadcastElement(point.X), *broadcastElement(point.Y), *one}, 0)
	for start := 0; start < len(e.entries); start += messagesPerVector {
		chunk := e.entries[start:min(start+messagesPerVector, len(e.entries))]
		if !hashMessages(hashes, chunk, tag, e.scratch) {
			return false
		}
		vector, firstLane := e.locatePair(start)
		for offset := range chunk {
			vector.p.copyLane(firstLane+offset, hashes, offset)
		}
	}
	return true
}

// drawCoefficients returns 4 secret random coefficients, repeated in both halves of the lanes.
func drawCoefficients() *[laneCount]uint64 {
	var randomBytes [8 * messagesPerVector]byte
	_, _ = rand.Read(randomBytes[:]) // crypto/rand.Read never returns an error.
	var coefficients [laneCount]uint64
	for lane := range coefficients {
		coefficients[lane] = binary.LittleEndian.Uint64(randomBytes[8*(lane%messagesPerVector):])
	}
	return &coefficients
}
