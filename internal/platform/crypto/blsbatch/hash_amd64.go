//go:build !purego

package blsbatch

import (
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"
)

const (
	// messagesPerVector is the number of messages hashed at once: each maps two field elements to the curve.
	messagesPerVector = laneCount / 2
	// maxIsogenyDegree is the highest degree of the isogeny's four polynomials.
	maxIsogenyDegree = 15
)

// curveMap holds the constants of the simplified SWU map of RFC 9380.
type curveMap struct {
	// a and b are the coefficients of the isogenous curve, and z is the map's non-square.
	a, b, z, rootOfNegatedZ *element
	// isogeny holds the x numerator, x denominator, y numerator and y denominator, lowest degree first.
	isogeny [4][]*element
}

var g1Map = newCurveMap()

func newCurveMap() *curveMap {
	a, b := hash_to_curve.G1SSWUIsogenyCurveCoefficients()
	z := hash_to_curve.G1SSWUIsogenyZ()
	root := new(fp.Element).Sqrt(new(fp.Element).Neg(&z))
	result := &curveMap{a: broadcastElement(a), b: broadcastElement(b), z: broadcastElement(z), rootOfNegatedZ: broadcastElement(*root)}
	for index, polynomial := range hash_to_curve.G1IsogenyMap() {
		for _, coefficient := range polynomial {
			result.isogeny[index] = append(result.isogeny[index], broadcastElement(coefficient))
		}
		if index%2 == 1 { // gnark-crypto omits the leading 1 of a denominator.
			result.isogeny[index] = append(result.isogeny[index], one)
		}
	}
	return result
}

// hashMessages sets the first lanes of result to the hashes of the messages of up to 4 entries, without
// clearing the cofactor. It reports false if tag is too long or if mapToCurve does.
func hashMessages(result *g1Point, entries []Entry, tag string, scratch *scratchSpace) bool {
	inputs := *one
	for lane, entry := range entries {
		values, err := fp.Hash(entry.Message, []byte(tag), 2)
		if err != nil {
			return false
		}
		inputs.setLane(lane, &values[0])
		inputs.setLane(lane+messagesPerVector, &values[1])
	}
	if !g1Map.mapToCurve(result, &inputs) {
		return false
	}
	var shifted g1Point
	shuffleG1(&shifted, result, result, newShiftPattern(messagesPerVector))
	result.addPoint(&shifted, scratch)
	return true
}

// mapToCurve follows RFC 9380, F.2, with x as a fraction. It reports false if a lane of input is one of
// the few values that make a denominator zero.
func (m *curveMap) mapToCurve(result *g1Point, input *element) bool {
	// The two candidates for x are numerator/denominator and that value times ratio.
	var ratio, numerator, denominator element
	squareElement(&ratio, input)
	sumProducts(&ratio, &ratio, m.z)
	sumProducts(&denominator, &ratio, &ratio, &ratio, one)
	sumProducts(&numerator, &denominator, m.b, one, m.b)
	sumProducts(&denominator, &denominator, m.a)
	scaleElements(&denominator, -1, &denominator)

	// x^3 + ax + b = curveValue/cubed for the first candidate.
	var curveValue, cubed element
	squareElement(&curveValue, &denominator)
	sumProducts(&cubed, &curveValue, &denominator)
	sumProducts(&curveValue, &numerator, &numerator, m.a, &curveValue)
	sumProducts(&curveValue, &curveValue, &numerator, m.b, &cubed)
	isSquare := result.y.setRootOfRatio(&curveValue, &cubed)

	var second element
	pattern := newBlendPattern(func(lane int) bool { return !isSquare[lane] })
	sumProducts(&second, &numerator, &ratio)
	shuffleElements(&numerator, &numerator, &second, pattern)
	sumProducts(&second, &result.y, m.rootOfNegatedZ)
	sumProducts(&second, &second, &ratio)
	sumProducts(&second, &second, input)
	shuffleElements(&result.y, &result.y, &second, pattern)
	result.y.negateLanes(func(lane int, y fp.Element) bool {
		value := input.getLane(lane)
		return hash_to_curve.G1Sgn0(&y) != hash_to_curve.G1Sgn0(&value)
	})
	return m.applyIsogeny(result, &numerator, &denominator)
}

// applyIsogeny maps (numerator/denominator, result.y) to E(Fp), and reports whether no lane has z = 0.
func (m *curveMap) applyIsogeny(result *g1Point, numerator, denominator *element) bool {
	// monomials[k] = x^k * denominator^maxIsogenyDegree. The common factor cancels in both quotients.
	var monomials [maxIsogenyDegree + 1]element
	monomials[0] = *one
	for degree := range maxIsogenyDegree {
		sumProducts(&monomials[degree+1], &monomials[degree], numerator)
	}
	power := *one
	for degree := maxIsogenyDegree - 1; degree >= 0; degree-- {
		sumProducts(&power, &power, denominator)
		sumProducts(&monomials[degree], &monomials[degree], &power)
	}
	var values [len(m.isogeny)]element
	for index, polynomial := range m.isogeny {
		var factors [2 * len(monomials)]*element
		for degree, coefficient := range polynomial {
			factors[2*degree], factors[2*degree+1] = coefficient, &monomials[degree]
		}
		sumProducts(&values[index], factors[:2*len(polynomial)]...)
	}
	xNumerator, xDenominator, yNumerator, yDenominator := &values[0], &values[1], &values[2], &values[3]
	sumProducts(&result.x, xNumerator, yDenominator)
	sumProducts(&result.y, &result.y, yNumerator)
	sumProducts(&result.y, &result.y, xDenominator)
	sumProducts(&result.z, xDenominator, yDenominator)
	for lane := range laneCount {
		if result.z.isLaneZero(lane) {
			return false
		}
	}
	return true
}
