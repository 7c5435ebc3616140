//go:build !purego

package blsbatch

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// g2Point is 8 points of G2 in homogeneous projective coordinates. z = 0 marks an undefined result.
type g2Point struct{ x, y, z fp2 }

// line is 8 functions constant * z + xTerm * x * w^2 + yTerm * y * w^3 of a point (x : y : z) of E(Fp).
// Each is defined up to a factor in Fp2, which the final exponentiation removes.
type line struct{ constant, xTerm, yTerm fp2 }

func shuffleG2(result, a, b *g2Point, pattern shufflePattern) {
	shuffleFp2(&result.x, &a.x, &b.x, pattern)
	shuffleFp2(&result.y, &a.y, &b.y, pattern)
	shuffleFp2(&result.z, &a.z, &b.z, pattern)
}

// setLane skips the conversion of the Montgomery radix, which would scale all coordinates equally.
func (p *g2Point) setLane(lane int, point *bls12381.G2Affine) {
	z := bls12381.E2{A0: fp.One()}
	p.x.setLimbs(lane, &point.X)
	p.y.setLimbs(lane, &point.Y)
	p.z.setLimbs(lane, &z)
}

// addPoint adds q and, unless chord is nil, computes the line through both points. The result has z = 0
// exactly if an operand has, or if the operands are equal or opposite.
func (p *g2Point) addPoint(q *g2Point, chord *line, scratch *scratchSpace) {
	deltaX, deltaY, squared, cubed, xFactor := &scratch[0], &scratch[1], &scratch[2], &scratch[3], &scratch[4]
	sumFp2Products(deltaX, &q.x, &p.z)
	sumFp2Products(deltaY, &q.y, &p.z)
	sumFp2Products(&p.x, &p.x, &q.z)
	sumFp2Products(&p.y, &p.y, &q.z)
	sumFp2Products(&p.z, &p.z, &q.z)
	combineFp2(deltaX, 1, &p.x, -1, deltaX)
	combineFp2(deltaY, -1, &p.y, 1, deltaY) // The slope is -deltaY / deltaX.
	if chord != nil {
		sumFp2Products(&chord.constant, deltaY, &q.x, deltaX, &q.y)
		scaleFp2(&chord.constant, -1, &chord.constant)
		sumFp2Products(&chord.xTerm, deltaY, &q.z)
		sumFp2Products(&chord.yTerm, deltaX, &q.z)
	}
	sumFp2Products(squared, deltaX, deltaX)
	sumFp2Products(xFactor, deltaY, deltaY)
	sumFp2Products(cubed, squared, deltaX)
	sumFp2Products(xFactor, xFactor, &p.z)
	sumFp2Products(&p.x, &p.x, squared)
	combineFp2(xFactor, 1, xFactor, 1, cubed)
	scaleFp2(&p.y, -1, &p.y)
	combineFp2(xFactor, 1, xFactor, -2, &p.x)
	combineFp2(&p.x, 1, xFactor, -1, &p.x)
	sumFp2Products(&p.y, &p.y, cubed, &p.x, deltaY)
	sumFp2Products(&p.x, xFactor, deltaX)
	sumFp2Products(&p.z, &p.z, cubed)
}

// doublePoint doubles p and computes the tangent at its previous value.
func (p *g2Point) doublePoint(tangent *line, scratch *scratchSpace) {
	yy, yz, tripleBZZ, factor := &scratch[0], &scratch[1], &scratch[2], &scratch[3]
	sumFp2Products(factor, &p.z, &p.z)
	sumFp2Products(yy, &p.y, &p.y)
	sumFp2Products(yz, &p.y, &p.z)
	sumFp2Products(&tangent.xTerm, &p.x, &p.x)
	multiplyByNonResidue(tripleBZZ, 3*curveB, factor)
	sumFp2Products(&p.x, &p.x, &p.y)
	combineFp2(factor, 2, yy, -6, tripleBZZ)
	combineFp2(&tangent.constant, 1, tripleBZZ, -1, yy)
	scaleFp2(&tangent.xTerm, 3, &tangent.xTerm)
	scaleFp2(&tangent.yTerm, -2, yz)
	sumFp2Products(&p.x, &p.x, factor)
	combineFp2(&p.y, 1, yy, 6, tripleBZZ)
	scaleFp2(factor, -3, tripleBZZ)
	scaleFp2(yz, 8, yz)
	sumFp2Products(&p.y, &p.y, yy, factor, tripleBZZ)
	sumFp2Products(&p.z, yy, yz)
}

// addSelectedLanes overwrites addend.
func (p *g2Point) addSelectedLanes(addend *g2Point, isSelected func(lane int) bool, scratch *scratchSpace) {
	addend.addPoint(p, nil, scratch)
	shuffleG2(p, p, addend, newBlendPattern(isSelected))
}

// setKeySums sets one lane to the key sum of each of up to 8 entries. It reports false if an entry has no keys, or if
// two partial sums are equal or opposite, which requires repeated keys or signers who chose related keys.
func (p *g2Point) setKeySums(entries []Entry, temporaries *[2]g2Point, scratch *scratchSpace) bool {
	const mergeAdditionCount = 3 // of the lanes in setKeySum
	maxKeyCount, separateAdditionCount := 0, 0
	for lane, entry := range entries {
		if len(entry.Keys) == 0 {
			return false
		}
		p.setLane(lane, entry.Keys[0])
		maxKeyCount = max(maxKeyCount, len(entry.Keys))
		separateAdditionCount += len(entry.Keys)/laneCount + mergeAdditionCount
	}
	sum, addend := &temporaries[0], &temporaries[1]
	if maxKeyCount <= separateAdditionCount {
		for index := 1; index < maxKeyCount; index++ {
			for lane, entry := range entries {
				addend.setLane(lane, entry.Keys[min(index, len(entry.Keys)-1)])
			}
			p.addSelectedLanes(addend, func(lane int) bool { return lane < len(entries) && index < len(entries[lane].Keys) }, scratch)
		}
	} else {
		for lane, entry := range entries {
			sum.setKeySum(entry.Keys, addend, scratch)
			shuffleG2(p, p, sum, identityPattern.replaceLane(lane, 0))
		}
	}
	for lane := range entries {
		if p.z.getLane(lane) == (bls12381.E2{}) {
			return false
		}
	}
	return true
}

// setKeySum spreads keys over all lanes, and leaves their sum in lane 0. It overwrites addend.
func (p *g2Point) setKeySum(keys []*bls12381.G2Affine, addend *g2Point, scratch *scratchSpace) {
	addLanes := func(count int) { p.addSelectedLanes(addend, func(lane int) bool { return lane < count }, scratch) }
	sumCount := min(len(keys), laneCount)
	for lane, key := range keys[:sumCount] {
		p.setLane(lane, key)
	}
	for chunk := range slices.Chunk(keys[sumCount:], laneCount) {
		for lane, key := range chunk {
			addend.setLane(lane, key)
		}
		addLanes(len(chunk))
	}
	for sumCount > 1 {
		mergedCount := sumCount / 2
		sumCount -= mergedCount
		shuffleG2(addend, p, p, newShiftPattern(sumCount))
		addLanes(mergedCount)
	}
}
