//go:build !purego

package edbatch

import (
	"fmt"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// point is 8 curve points in extended coordinates: (x/z, y/z), with t = xy/z.
type point struct {
	x, y, z, t element
}

// affinePoint is 8 curve points, precomputed for addition and subtraction.
type affinePoint struct {
	yPlusX, yMinusX, xy2D, negatedXY2D, x element
}

// pointEncodings is 8 compressed points. The zero encoding is on the curve, so unused lanes can keep it.
type pointEncodings [laneCount][32]byte

// Constants of the field and the curve, equal in all lanes.
var (
	zero, one      = element{}, broadcastLimbs(limbs{1})
	sixtyFour      = broadcastLimbs(limbs{64})
	curveD         = broadcastLimbs(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	rootOfMinusOne = broadcastLimbs(limbs{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func newIdentity() point { return point{y: one, z: one} }

// decompressPoints decodes one vector for each of encodings, and reports whether all points are on the curve. As ZIP-215
// requires, it accepts a y of p or above, and a set sign bit with x = 0.
func decompressPoints(points []affinePoint, encodings []pointEncodings) bool {
	for start := 0; start < len(points); start += 2 {
		if !decompressPair(points[start:min(start+2, len(points))], encodings[start:]) {
			return false
		}
	}
	return true
}

// decodeY returns the sign bits, and sets the fraction x^2 = (y^2 - 1) / (d y^2 + 1), whose denominator is never zero.
func decodeY(y, numerator, denominator *element, encodings *pointEncodings) (signMask uint64) {
	for lane := range encodings {
		y.setLane(lane, decodeLimbs(&encodings[lane]))
		signMask |= uint64(encodings[lane][31]>>7) << lane
	}
	multiplyElements(numerator, y, y)
	multiplyElements(denominator, numerator, &curveD)
	subtractElements(numerator, numerator, &one)
	addElements(denominator, denominator, &one)
	return signMask
}

// decompressPair is decompressPoints for at most 2 vectors.
func decompressPair(points []affinePoint, encodings []pointEncodings) bool {
	var x, y, numerator, denominator elementPair
	var signMasks [len(y)]uint64
	for index := range points {
		signMasks[index] = decodeY(&y[index], &numerator[index], &denominator[index], &encodings[index])
	}
	multiplyPairs(&x, &numerator, &denominator)
	raiseToRootExponent(&x, &x)
	multiplyPairs(&x, &x, &numerator)
	for index := range points {
		if !correctRoot(&x[index], &numerator[index], &denominator[index], signMasks[index]) {
			return false
		}
		points[index].setCoordinates(&x[index], &y[index])
	}
	return true
}

// correctRoot turns a candidate into the square root of numerator / denominator whose parity is the lane's
// bit of signMask, and reports whether a root exists in every lane. If the ratio is a square, the
// candidate's square is the ratio or its negation, because p = 5 modulo 8.
func correctRoot(root, numerator, denominator *element, signMask uint64) bool {
	var product, temporary element
	multiplyElements(&product, root, root)
	multiplyElements(&product, &product, denominator)
	subtractElements(&temporary, &product, numerator)
	equalMask, _ := classifyLanes(&temporary)
	addElements(&temporary, &product, numerator)
	oppositeMask, _ := classifyLanes(&temporary)
	multiplyElements(&temporary, root, &rootOfMinusOne)
	copyLanes(root, &temporary, ^equalMask)

	_, oddMask := classifyLanes(root)
	subtractElements(&temporary, &zero, root)
	copyLanes(root, &temporary, oddMask^signMask)
	return equalMask|oppositeMask == allLanes
}

func (p *affinePoint) setCoordinates(x, y *element) {
	p.x = *x
	addElements(&p.yPlusX, y, x)
	subtractElements(&p.yMinusX, y, x)
	multiplyElements(&p.xy2D, x, y)
	multiplyElements(&p.xy2D, &p.xy2D, &curveD)
	addElements(&p.xy2D, &p.xy2D, &p.xy2D)
	subtractElements(&p.negatedXY2D, &zero, &p.xy2D)
}

// getLane panics if the lane is not on the curve, which no entry can cause: the addition formula is complete.
func (p *point) getLane(lane int) (result edwards25519.Point) {
	x, y, z, t := p.x.convertLane(lane), p.y.convertLane(lane), p.z.convertLane(lane), p.t.convertLane(lane)
	// Zeroed memory satisfies the curve equation, and would make every batch pass.
	if _, err := result.SetExtendedCoordinates(&x, &y, &z, &t); err != nil || z == (field.Element{}) {
		panic(fmt.Sprintf("edbatch: lane %d is not a curve point", lane))
	}
	return result
}
