//go:build !purego

package edbatch

import "filippo.io/edwards25519/field"

// This file recovers four square roots x0 to x3 from their squares a0 to a3 and their sum s.
//
// Let y = s - x0, let e1, e2 and e3 be the elementary symmetric polynomials of a1, a2 and a3, and let k = (y^2 - e1)^2 - 4 e2.
// Then k = 8 y x1 x2 x3, so k^2 - 64 e3 y^2 = 0. With x0^2 = a0, that equation is linear in x0. Each other root then is
//
//	x = (8 y^2 a + k) / (4 y (2 a + y^2 - e1)).
//
// A denominator is zero if a root is 0 or the opposite of another, and for few other inputs.

const (
	// pointsPerHint is the commitment and the key of two entries.
	pointsPerHint = 4
	// entriesPerGroup fills one lane of a hintGroup with each Hint.
	entriesPerGroup = 2 * laneCount
)

// hintGroup is the state of one recovery in each lane.
type hintGroup struct {
	x, y, squares [pointsPerHint]element
	signMasks     [pointsPerHint]uint64
	sum, e1, e2x4 element
}

// hintDecoder holds the buffers of decodeHints.
type hintDecoder struct {
	groups                 []hintGroup
	denominators, products []element
}

// decodeHints decodes pointsPerHint vectors for each laneCount hints, and reports whether all are on the curve.
// It computes square roots for each group in which a hint fails, so one payer's degenerate points slow down only that group.
func (d *hintDecoder) decodeHints(points []affinePoint, encodings []pointEncodings, hints []Hint) bool {
	resizeBuffer(&d.groups, len(points)/pointsPerHint)
	d.computeSquares(encodings)
	d.denominators = d.denominators[:len(d.groups)]
	for index := range d.groups {
		g := &d.groups[index]
		for lane := range laneCount { // Unused lanes repeat the last hint.
			g.sum.setLane(lane, decodeLimbs((*[32]byte)(&hints[min(index*laneCount+lane, len(hints)-1)])))
		}
		g.solveFirstRoot(&d.denominators[index])
	}
	d.invertDenominators()
	d.denominators = d.denominators[:2*len(d.groups)]
	for index := len(d.groups) - 1; index >= 0; index-- { // Each overwrites only inverses that are already used.
		g := &d.groups[index]
		multiplyElements(&g.x[0], &g.x[0], &d.denominators[index])
		g.solveOtherRoots((*[2]element)(d.denominators[2*index:]))
	}
	d.invertDenominators()
	for index := range d.groups {
		start, end := index*pointsPerHint, (index+1)*pointsPerHint
		if !d.groups[index].finishPoints(points[start:end], (*[2]element)(d.denominators[2*index:])) && !decompressPoints(points[start:end], encodings[start:end]) {
			return false
		}
	}
	return true
}

// computeSquares sets y, signMasks and squares in each group.
func (d *hintDecoder) computeSquares(encodings []pointEncodings) {
	resizeBuffer(&d.denominators, len(encodings))
	for index := range encodings {
		g, root := &d.groups[index/pointsPerHint], index%pointsPerHint
		g.signMasks[root] = decodeY(&g.y[root], &g.squares[root], &d.denominators[index], &encodings[index])
	}
	d.invertDenominators()
	for index := range encodings {
		square := &d.groups[index/pointsPerHint].squares[index%pointsPerHint]
		multiplyElements(square, square, &d.denominators[index])
	}
}

// solveFirstRoot sets x[0] and denominator to the fraction x0. It computes with polynomials c0 + c1 x0.
func (g *hintGroup) solveFirstRoot(denominator *element) {
	a := &g.squares
	var e3, first, second element
	addElements(&first, &a[1], &a[2])
	multiplyElements(&second, &a[1], &a[2])
	addElements(&g.e1, &first, &a[3])
	multiplyElements(&e3, &second, &a[3])
	multiplyElements(&first, &first, &a[3])
	addElements(&g.e2x4, &first, &second)
	doubleElement(&g.e2x4, 2)
	multiplyElements(&e3, &e3, &sixtyFour)

	// The polynomials are in -x0, which saves negations.
	ySquared := [2]element{g.sum, one}
	squarePolynomial(&ySquared, &a[0])
	k := ySquared
	subtractElements(&k[0], &k[0], &g.e1)
	squarePolynomial(&k, &a[0])
	subtractElements(&k[0], &k[0], &g.e2x4)
	squarePolynomial(&k, &a[0])
	for index, result := range [...]*element{&g.x[0], denominator} {
		multiplyElements(&first, &ySquared[index], &e3)
		subtractElements(result, &k[index], &first)
	}
}

// squarePolynomial squares c[0] + c[1] x, where x^2 = a.
func squarePolynomial(c *[2]element, a *element) {
	var squares elementPair
	squarePair(&squares, (*elementPair)(c), 1)
	multiplyElements(&c[1], &c[0], &c[1])
	doubleElement(&c[1], 1)
	multiplyElements(&squares[1], &squares[1], a)
	addElements(&c[0], &squares[0], &squares[1])
}

// solveOtherRoots replaces sum with y, and sets x[1], x[2] and denominators to the fractions x1 and x2.
func (g *hintGroup) solveOtherRoots(denominators *[2]element) {
	var difference, k, yx4, ySquaredx8 element
	subtractElements(&g.sum, &g.sum, &g.x[0])
	multiplyElements(&ySquaredx8, &g.sum, &g.sum)
	subtractElements(&difference, &ySquaredx8, &g.e1)
	multiplyElements(&k, &difference, &difference)
	subtractElements(&k, &k, &g.e2x4)
	yx4 = g.sum
	doubleElement(&yx4, 2)
	doubleElement(&ySquaredx8, 3)
	for index := range denominators {
		a, numerator, denominator := &g.squares[index+1], &g.x[index+1], &denominators[index]
		multiplyElements(numerator, &ySquaredx8, a)
		addElements(numerator, numerator, &k)
		addElements(denominator, a, a)
		addElements(denominator, denominator, &difference)
		multiplyElements(denominator, denominator, &yx4)
	}
}

// finishPoints reports whether every x is a root of its square and has the encoded sign. So the points are the decoded ones
// whatever the hints and the two solve methods yield.
func (g *hintGroup) finishPoints(points []affinePoint, inverses *[2]element) bool {
	multiplyPairs((*elementPair)(g.x[1:]), (*elementPair)(g.x[1:]), (*elementPair)(inverses))
	subtractElements(&g.x[3], &g.sum, &g.x[1])
	subtractElements(&g.x[3], &g.x[3], &g.x[2])
	var difference element
	for index := range points {
		multiplyElements(&difference, &g.x[index], &g.x[index])
		subtractElements(&difference, &difference, &g.squares[index])
		rootMask, _ := classifyLanes(&difference)
		if _, oddMask := classifyLanes(&g.x[index]); rootMask != allLanes || oddMask != g.signMasks[index] {
			return false
		}
		points[index].setCoordinates(&g.x[index], &g.y[index])
	}
	return true
}

// invertDenominators inverts every lane with one field inversion. It treats a zero as 1, which would otherwise spoil the others.
func (d *hintDecoder) invertDenominators() {
	for index := range d.denominators {
		if zeroMask, _ := classifyLanes(&d.denominators[index]); zeroMask != 0 {
			copyLanes(&d.denominators[index], &one, zeroMask)
		}
	}
	resizeBuffer(&d.products, len(d.denominators))
	invertAll(d.denominators, d.products, multiplyElements, invertLanes)
}

func invertLanes(value *element) {
	var lanes, products [laneCount]field.Element
	for lane := range lanes {
		lanes[lane] = value.convertLane(lane)
	}
	invertAll(lanes[:], products[:], func(result, a, b *field.Element) { result.Multiply(a, b) }, func(a *field.Element) { a.Invert(a) })
	for lane := range lanes {
		value.setLane(lane, decodeLimbs((*[32]byte)(lanes[lane].Bytes())))
	}
}

// invertAll is Montgomery's simultaneous inversion of values, which must not be empty. products is a buffer of equal length.
func invertAll[T any](values, products []T, multiply func(result, a, b *T), invert func(*T)) {
	products[0] = values[0]
	for index := 1; index < len(values); index++ {
		multiply(&products[index], &products[index-1], &values[index])
	}
	inverse := &products[len(values)-1]
	invert(inverse)
	for index := len(values) - 1; index > 0; index-- {
		multiply(&products[index-1], &products[index-1], inverse)
		multiply(inverse, inverse, &values[index])
		values[index] = products[index-1]
	}
	values[0] = *inverse
}
