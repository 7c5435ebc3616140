//go:build !purego

package edbatch

// cofactorBits is the base 2 logarithm of the curve's cofactor.
const cofactorBits = 3

// point is 8 curve points in extended coordinates: (x/z, y/z), with t = xy/z.
type point struct {
	x, y, z, t element
}

// affinePoint is 8 curve points, precomputed for addition and subtraction.
type affinePoint struct {
	yPlusX, yMinusX, xy2D, negatedXY2D element
}

func newIdentity() point {
	one := broadcastLimbs(limbs{1})
	return point{y: one, z: one}
}

// decompress decodes 8 points and reports whether all are on the curve. As ZIP-215 requires, it
// accepts a y of p or above, and a set sign bit with x = 0.
func (p *affinePoint) decompress(encodings *[laneCount][32]byte) bool {
	one := broadcastLimbs(limbs{1})
	curveD := broadcastLimbs(limbs{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	var x, y, numerator, denominator, negatedX, zero element
	for lane := range encodings {
		y.setLane(lane, decodeLimbs(&encodings[lane]))
	}

	// The curve equation gives x^2 = (y^2 - 1) / (d y^2 + 1). The denominator is never zero.
	squareElement(&numerator, &y, 1)
	multiplyElements(&denominator, &numerator, &curveD)
	subtractElements(&numerator, &numerator, &one)
	addElements(&denominator, &denominator, &one)
	if !computeRatioRoot(&x, &numerator, &denominator) {
		return false
	}
	subtractElements(&negatedX, &zero, &x)
	for lane := range encodings {
		if x.reduceLane(lane)[0]&1 != uint64(encodings[lane][31]>>7) {
			x.setLane(lane, negatedX.getLane(lane))
		}
	}

	addElements(&p.yPlusX, &y, &x)
	subtractElements(&p.yMinusX, &y, &x)
	multiplyElements(&p.xy2D, &x, &y)
	multiplyElements(&p.xy2D, &p.xy2D, &curveD)
	addElements(&p.xy2D, &p.xy2D, &p.xy2D)
	subtractElements(&p.negatedXY2D, &zero, &p.xy2D)
	return true
}

// computeRatioRoot sets root to a square root of numerator / denominator, and reports whether one
// exists in every lane. root must not alias an operand.
func computeRatioRoot(root, numerator, denominator *element) bool {
	multiplyElements(root, numerator, denominator)
	raiseToRootExponent(root, root)
	multiplyElements(root, root, numerator)

	// If the ratio is a square, then root^2 is the ratio or its negation, because p = 5 modulo 8.
	var check, difference, sum element
	squareElement(&check, root, 1)
	multiplyElements(&check, &check, denominator)
	subtractElements(&difference, &check, numerator)
	addElements(&sum, &check, numerator)
	rootOfMinusOne := broadcastLimbs(limbs{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
	var correctedRoot element
	multiplyElements(&correctedRoot, root, &rootOfMinusOne)
	for lane := range laneCount {
		if difference.isLaneZero(lane) {
			continue
		}
		if !sum.isLaneZero(lane) {
			return false
		}
		root.setLane(lane, correctedRoot.getLane(lane))
	}
	return true
}

// setFirstLane copies sourceLane of source into lane 0.
func (p *point) setFirstLane(source *point, sourceLane int) {
	p.x.setLane(0, source.x.getLane(sourceLane))
	p.y.setLane(0, source.y.getLane(sourceLane))
	p.z.setLane(0, source.z.getLane(sourceLane))
	p.t.setLane(0, source.t.getLane(sourceLane))
}

func (p *point) multiplyByPowerOfTwo(exponent int) {
	for range exponent {
		addPoints(p, p, p)
	}
}

// isFirstLaneIdentity reports whether lane 0 is (0, 1). No curve point has z = 0; that check makes
// zeroed memory, which every addition would propagate, reject a batch instead of accepting it.
func (p *point) isFirstLaneIdentity() bool {
	return p.x.isLaneZero(0) && p.y.reduceLane(0) == p.z.reduceLane(0) && !p.z.isLaneZero(0)
}
