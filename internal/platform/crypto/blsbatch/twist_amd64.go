//go:build !purego

package blsbatch

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// DecompressTwistPoints decodes points without a subgroup check. It reports false if IsSupported does, if an
// encoding is malformed or the identity, or in the exceptional case of setSquareRoot.
func DecompressTwistPoints[K ~Key](encodings []K) (points []bls12381.G2Affine, isValid bool) {
	if !IsSupported() {
		return nil, false
	}
	scratch := allocateAligned[scratchSpace]()
	x, y, ySquared := &scratch[0], &scratch[1], &scratch[2]
	points = make([]bls12381.G2Affine, 0, len(encodings))
	for chunk := range slices.Chunk(encodings, laneCount) {
		for lane, encoding := range chunk {
			if !x.decodeLane(lane, Key(encoding)) {
				return nil, false
			}
		}
		sumFp2Products(ySquared, x, x)
		sumFp2Products(ySquared, ySquared, x)
		combineFp2(ySquared, 1, ySquared, curveB, &fp2{*one, *one})
		y.setSquareRoot(ySquared)
		for lane, encoding := range chunk {
			point := bls12381.G2Affine{X: x.getLane(lane), Y: y.getLane(lane)}
			if *new(bls12381.E2).Square(&point.Y) != ySquared.getLane(lane) {
				return nil, false
			}
			if point.Y.LexicographicallyLargest() != (encoding[0]&largestYFlag != 0) {
				point.Y.Neg(&point.Y)
			}
			points = append(points, point)
		}
	}
	return points, true
}

// decodeLane reports whether encoding holds the canonical x coordinate of a compressed non-identity point.
func (e *fp2) decodeLane(lane int, encoding Key) bool {
	isCompressed := encoding[0]&(compressedFlag|identityFlag) == compressedFlag
	encoding[0] &^= compressedFlag | largestYFlag
	var x bls12381.E2
	if !isCompressed || x.A1.SetBytesCanonical(encoding[:fp.Bytes]) != nil || x.A0.SetBytesCanonical(encoding[fp.Bytes:]) != nil {
		return false
	}
	e.real.setLane(lane, &x.A0)
	e.imaginary.setLane(lane, &x.A1)
	return true
}

// setSquareRoot sets each lane to a square root of a + bi, which is (s + bi) / sqrt(2s) for
// s = a + sqrt(a^2 + b^2). The result is wrong if there is no root, or if s = 0, which requires b = 0. e must
// not alias square.
func (e *fp2) setSquareRoot(square *fp2) {
	var norm, doubled, inverseRoot element
	sumProducts(&norm, &square.real, &square.real, &square.imaginary, &square.imaginary)
	e.real.setRootOfRatio(&norm, one)
	combineElements(&e.real, 1, &e.real, 1, &square.real)
	e.imaginary = square.imaginary
	scaleElements(&doubled, 2, &e.real)
	isSquare := inverseRoot.setRootOfRatio(one, &doubled)
	e.multiplyByElement(&inverseRoot)
	// Where 2s is no square, inverseRoot belongs to -2s, and a factor of i corrects it.
	rotated := fp2{imaginary: e.real}
	scaleElements(&rotated.real, -1, &e.imaginary)
	shuffleFp2(e, e, &rotated, newBlendPattern(func(lane int) bool { return !isSquare[lane] }))
}
