//go:build !purego

package blsbatch

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// maxPackedPairCount is the number of pairs that computePackedTangents processes.
const maxPackedPairCount = 2

// pairVector holds the arguments of 8 pairings e(p, q), and the multiple of q that the Miller loop updates.
type pairVector struct {
	p           g1Point
	q, multiple g2Point
}

// runMillerLoop returns the product of the Miller functions for -u of the first pairCount pairs. It
// computes lines with one pair per lane, and multiplies them into a single accumulator.
func runMillerLoop(pairs []pairVector, pairCount int, scratch *scratchSpace) *fp12 {
	product, lines := newFp12(new(bls12381.E12).SetOne()), allocateAligned[line]()
	multiplyByLines := func(isAddition bool) {
		for index := range pairs {
			vector, usedLaneCount := &pairs[index], min(laneCount, pairCount-index*laneCount)
			switch {
			case isAddition:
				vector.multiple.addPoint(&vector.q, lines, scratch)
				lines.evaluateAt(&vector.p)
			case usedLaneCount > maxPackedPairCount:
				vector.multiple.doublePoint(lines, scratch)
				lines.evaluateAt(&vector.p)
			default:
				vector.computePackedTangents(lines, scratch)
			}
			for lane := range usedLaneCount {
				product.multiplyByLine(lines, lane, scratch)
			}
		}
	}
	for index := range pairs {
		pairs[index].multiple = pairs[index].q
	}
	visitSeedBits(func() {
		product.squareInPlace(scratch)
		multiplyByLines(false)
	}, func() { multiplyByLines(true) })
	return product
}

func (l *line) evaluateAt(p *g1Point) {
	l.constant.multiplyByElement(&p.z)
	l.xTerm.multiplyByElement(&p.x)
	l.yTerm.multiplyByElement(&p.y)
}

// computePackedTangents equals doublePoint followed by evaluateAt in lanes 0 and 1. It packs up to 4
// independent products into a vector. Each comment lists the result, one value per pair of lanes, with
// e = 3 b (1 + i) z^2.
func (v *pairVector) computePackedTangents(tangent *line, scratch *scratchSpace) {
	q, coordinates := &v.multiple, &scratch[0].real
	left, right, yProducts, otherProducts, e := &scratch[1], &scratch[2], &scratch[3], &scratch[4], &scratch[5]
	shuffleFp2(left, &q.y, &q.z, 0x01010101)
	shuffleFp2(right, &q.y, &q.z, 0x01010189)
	sumFp2Products(yProducts, left, right) // yy, yy, yy, yz
	shuffleFp2(left, &q.x, &q.z, 0x89890101)
	shuffleFp2(right, left, &q.y, 0x01234589)
	sumFp2Products(otherProducts, left, right)       // zz, zz, xx, xy
	multiplyByNonResidue(e, 3*curveB, otherProducts) // e, e

	combineFp2(&tangent.constant, 1, e, -1, yProducts)
	shuffleFp2(left, otherProducts, yProducts, 0x45ef0000)
	shuffleFp2(&tangent.constant, &tangent.constant, left, 0x0189ab00) // e - yy, xx, yz
	scaleElements(&left.real, 3, &v.p.x)
	scaleElements(&left.imaginary, -2, &v.p.y)
	shuffleElements(coordinates, &v.p.z, &left.real, 0x01890000)
	shuffleElements(coordinates, coordinates, &left.imaginary, 0x01238900) // p.z, 3 p.x, -2 p.y
	tangent.constant.multiplyByElement(coordinates)
	shuffleFp2(&tangent.xTerm, &tangent.constant, &tangent.constant, 0x23000000)
	shuffleFp2(&tangent.yTerm, &tangent.constant, &tangent.constant, 0x45000000)

	shuffleFp2(left, yProducts, otherProducts, 0x00ef0067)
	combineFp2(&q.x, 2, yProducts, -6, e)
	combineFp2(&q.y, 1, yProducts, 3, e)
	shuffleFp2(right, &q.x, yProducts, 0x00010089)
	shuffleFp2(&q.y, &q.y, e, 0x01890000)
	shuffleFp2(left, left, &q.y, 0x8923ab67)   // yy + 3e, xy, e, yz
	shuffleFp2(right, right, &q.y, 0x8923ab67) // yy + 3e, 2yy - 6e, e, yy
	sumFp2Products(left, left, right)
	shuffleFp2(&q.y, left, left, 0x45000000)
	shuffleFp2(&q.z, left, left, 0x67000000)
	shuffleFp2(&q.x, left, left, 0x23000000)
	combineFp2(&q.y, 1, left, -12, &q.y)
	scaleFp2(&q.z, 8, &q.z)
}
