//go:build !purego

package blsbatch

import (
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	// curveB is b in the curve equation y^2 = x^3 + b. The twist has b * (1 + i).
	curveB = 4
	// seedBits is the length of seedMagnitude.
	seedBits = 64

	// Flags in the first byte of a compressed point.
	compressedFlag = 0x80
	identityFlag   = 0x40
	largestYFlag   = 0x20
)

var (
	// cubeRootOfUnity defines the endomorphism phi(x, y) = (cubeRootOfUnity * x, y), which multiplies a
	// point of G1 by u^2 - 1.
	cubeRootOfUnity = parseConstant("0x1a0111ea397fe699ec02408663d4de85aa0d857d89759ad4897d29650fb85f9b409427eb4f49fffd8bfd00000000aaac")
	g1Identity      = &g1Point{y: *one}
)

func parseConstant(text string) *element {
	value, err := new(fp.Element).SetString(text)
	if err != nil {
		panic(err)
	}
	return broadcastElement(*value)
}

// g1Point is 8 points of E(Fp), not necessarily of G1, in homogeneous projective coordinates.
type g1Point struct{ x, y, z element }

func shuffleG1(result, a, b *g1Point, pattern shufflePattern) {
	shuffleElements(&result.x, &a.x, &b.x, pattern)
	shuffleElements(&result.y, &a.y, &b.y, pattern)
	shuffleElements(&result.z, &a.z, &b.z, pattern)
}

func (p *g1Point) copyLane(lane int, source *g1Point, sourceLane int) {
	shuffleG1(p, p, source, identityPattern.replaceLane(lane, sourceLane))
}

func (p *g1Point) getLane(lane int) bls12381.G1Jac {
	point := bls12381.G1Jac{X: p.x.getLane(lane), Y: p.y.getLane(lane), Z: p.z.getLane(lane)}
	point.X.Mul(&point.X, &point.Z)
	point.Y.Mul(&point.Y, &point.Z).Mul(&point.Y, &point.Z)
	return point
}

// decompressPoints reports whether each of up to 8 encodings is the canonical form of a curve point other
// than the identity. It sets the remaining lanes of result to the identity.
func decompressPoints[S ~Signature](result *g1Point, encodings []S) bool {
	for lane, encoding := range encodings {
		if encoding[0]&(compressedFlag|identityFlag) != compressedFlag {
			return false
		}
		coordinate := Signature(encoding)
		coordinate[0] &^= compressedFlag | largestYFlag
		x, err := fp.BigEndian.Element(&coordinate)
		if err != nil {
			return false
		}
		result.x.setLane(lane, &x)
	}
	var ySquared element
	squareElement(&ySquared, &result.x)
	sumProducts(&ySquared, &ySquared, &result.x)
	combineElements(&ySquared, 1, &ySquared, curveB, one)
	isOnCurve := result.y.setRootOfRatio(&ySquared, one)
	result.y.negateLanes(func(lane int, y fp.Element) bool {
		return lane < len(encodings) && y.LexicographicallyLargest() != (encodings[lane][0]&largestYFlag != 0)
	})
	result.z = *one
	shuffleG1(result, result, g1Identity, newBlendPattern(func(lane int) bool { return lane >= len(encodings) }))
	return !slices.Contains(isOnCurve[:len(encodings)], false)
}

// addPoint uses the Renes-Costello-Batina formula, which is complete because E(Fp) has odd order.
func (p *g1Point) addPoint(q *g1Point, scratch *scratchSpace) {
	xx, yy, zz := &scratch[0].real, &scratch[1].real, &scratch[2].real
	xy, yz, xz := &scratch[0].imaginary, &scratch[1].imaginary, &scratch[2].imaginary
	sum, difference, negatedYZ := &scratch[3].real, &scratch[3].imaginary, &scratch[4].real
	sumProducts(xx, &p.x, &q.x)
	sumProducts(yy, &p.y, &q.y)
	sumProducts(zz, &p.z, &q.z)
	sumProducts(xz, &p.x, &q.z, &p.z, &q.x)
	sumProducts(yz, &p.y, &q.z, &p.z, &q.y)
	sumProducts(xy, &p.x, &q.y, &p.y, &q.x)
	combineElements(sum, 1, yy, 3*curveB, zz)
	combineElements(difference, 1, yy, -3*curveB, zz)
	scaleElements(xz, 3*curveB, xz)
	scaleElements(negatedYZ, -1, yz)
	scaleElements(xx, 3, xx)
	sumProducts(&p.x, xy, difference, negatedYZ, xz)
	sumProducts(&p.y, sum, difference, xx, xz)
	sumProducts(&p.z, yz, sum, xx, xy)
}

// doublePoint is complete, like addPoint.
func (p *g1Point) doublePoint(scratch *scratchSpace) {
	yy, zz, xy := &scratch[0].real, &scratch[1].real, &scratch[2].real
	yz, sum, difference := &scratch[0].imaginary, &scratch[1].imaginary, &scratch[2].imaginary
	squareElement(yy, &p.y)
	squareElement(zz, &p.z)
	sumProducts(xy, &p.x, &p.y)
	sumProducts(yz, &p.y, &p.z)
	combineElements(difference, 1, yy, -9*curveB, zz)
	combineElements(sum, 1, yy, 3*curveB, zz)
	scaleElements(zz, 3*curveB, zz)
	scaleElements(yy, 8, yy)
	scaleElements(xy, 2, xy)
	sumProducts(&p.y, difference, sum, yy, zz)
	sumProducts(&p.z, yy, yz)
	sumProducts(&p.x, xy, difference)
}

// sumLanes sets lane 0 to the sum of all lanes and overwrites the others.
func (p *g1Point) sumLanes(scratch *scratchSpace) {
	var shifted g1Point
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		shuffleG1(&shifted, p, p, newShiftPattern(distance))
		p.addPoint(&shifted, scratch)
	}
}

// isInSubgroup reports whether all lanes satisfy [u^2]phi(P) + P = 0, the test that gnark-crypto uses.
func (p *g1Point) isInSubgroup(scratch *scratchSpace) bool {
	sum := allocateAligned[g1Point]()
	*sum = *p
	sumProducts(&sum.x, &sum.x, cubeRootOfUnity)
	for range 2 {
		base := *sum
		visitSeedBits(func() { sum.doublePoint(scratch) }, func() { sum.addPoint(&base, scratch) })
	}
	sum.addPoint(p, scratch)
	for lane := range laneCount {
		if !sum.z.isLaneZero(lane) {
			return false
		}
	}
	return true
}

// visitSeedBits runs the double-and-add steps that lead from 1 to seedMagnitude.
func visitSeedBits(double, add func()) {
	for bit := seedBits - 2; bit >= 0; bit-- {
		double()
		if seedMagnitude>>bit&1 == 1 {
			add()
		}
	}
}

// multiplyByCoefficients replaces each lane P by [low]P + [high]phi(P), where low and high are the 32-bit
// halves of its coefficient. On G1, the 2^64 coefficients act as distinct scalars low + high * (u^2 - 1).
func (p *g1Point) multiplyByCoefficients(coefficients *[laneCount]uint64, scratch *scratchSpace) {
	base, image := *p, *p
	sumProducts(&image.x, &image.x, cubeRootOfUnity)
	basePlusImage := image
	basePlusImage.addPoint(&base, scratch)
	*p = *g1Identity
	var addend, highAddend g1Point
	for bit := 31; bit >= 0; bit-- {
		low := newBlendPattern(func(lane int) bool { return coefficients[lane]>>bit&1 == 1 })
		high := newBlendPattern(func(lane int) bool { return coefficients[lane]>>(32+bit)&1 == 1 })
		shuffleG1(&addend, g1Identity, &base, low)
		shuffleG1(&highAddend, &image, &basePlusImage, low)
		shuffleG1(&addend, &addend, &highAddend, high)
		p.doublePoint(scratch)
		p.addPoint(&addend, scratch)
	}
}
