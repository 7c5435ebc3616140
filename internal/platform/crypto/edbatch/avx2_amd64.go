//go:build !purego

package edbatch

import "unsafe"

// With AVX2, only field operations and copies are assembly. The other kernels are built from them here.

//go:noescape
func addElementsAVX2(result, a, b *element)

//go:noescape
func subtractElementsAVX2(result, a, b *element)

//go:noescape
func multiplyElementsAVX2(result, a, b *element)

//go:noescape
func squareElementAVX2(result, a *element)

func squarePairAVX2(result, a *elementPair, count int) {
	for range count {
		squareElementAVX2(&result[0], &a[0])
		squareElementAVX2(&result[1], &a[1])
		a = result
	}
}

// propagateCarries adds overflow * 2^255, as 19 * overflow. It returns the low 255 bits of the sum, and the others.
func (l limbs) propagateCarries(overflow uint64) (limbs, uint64) {
	overflow *= 19
	for index, limb := range l {
		l[index], overflow = (limb+overflow)&limbMask, (limb+overflow)>>limbBits
	}
	return l, overflow
}

// reduceFully returns the canonical value: below p, with limbs below 2^51.
func (l limbs) reduceFully() limbs {
	_, overflow := l.propagateCarries(0)
	_, quotient := l.propagateCarries(overflow + 1) // The quotient by p is overflow or overflow + 1.
	reduced, _ := l.propagateCarries(quotient)
	return reduced
}

func classifyLanesAVX2(a *element) (zeroMask, oddMask uint64) {
	for lane := range laneCount {
		value := a.getLane(lane).reduceFully()
		if value == (limbs{}) {
			zeroMask |= 1 << lane
		}
		oddMask |= value[0] & 1 << lane
	}
	return zeroMask, oddMask
}

func copyLanesAVX2(result, a *element, laneMask uint64) {
	for lane := range laneCount {
		if laneMask>>lane&1 == 1 {
			result.setLane(lane, a.getLane(lane))
		}
	}
}

// finishAddition completes the Hisil-Wong-Carter-Dawson formula, whose letters the variables use. The fields x, y and t
// of terms hold Y - X, Y + X and 2 d T of the second point, and are overwritten. zProduct may be the field z of any point.
func finishAddition(result, p, terms *point, zProduct *element) {
	a, b, c, d := &terms.x, &terms.y, &terms.t, &terms.z
	var e element
	subtractElementsAVX2(&e, &p.y, &p.x)
	multiplyElementsAVX2(a, a, &e)
	addElementsAVX2(&e, &p.y, &p.x)
	multiplyElementsAVX2(b, b, &e)
	multiplyElementsAVX2(c, c, &p.t)
	addElementsAVX2(d, zProduct, zProduct)

	f, g, h := a, c, b
	subtractElementsAVX2(&e, b, a)
	addElementsAVX2(h, b, a)
	subtractElementsAVX2(f, d, c)
	addElementsAVX2(g, d, c)
	multiplyElementsAVX2(&result.t, &e, h)
	multiplyElementsAVX2(&result.x, &e, f)
	multiplyElementsAVX2(&result.y, g, h)
	multiplyElementsAVX2(&result.z, f, g)
}

func addPointsAVX2(result, p, q *point) {
	var terms point
	subtractElementsAVX2(&terms.x, &q.y, &q.x)
	addElementsAVX2(&terms.y, &q.y, &q.x)
	addElementsAVX2(&terms.t, &q.t, &q.t)
	multiplyElementsAVX2(&terms.z, &p.z, &q.z)
	multiplyElementsAVX2(&terms.t, &terms.t, &curveD)
	finishAddition(result, p, &terms, &terms.z)
}

//go:noescape
func loadBucketsAVX2(result *point, buckets *[laneCount]*bucket)

// storeBucketsAVX2 is the inverse of loadBucketsAVX2.
//
//go:noescape
func storeBucketsAVX2(source *point, buckets *[laneCount]*bucket)

// selectLimbsAVX2 broadcasts the lane of an element that starts at positive, or where signs is negative, at negative.
//
//go:noescape
func selectLimbsAVX2(result *element, positive, negative *uint64, signs *[laneCount]int)

func addToBucketsAVX2(table *bucket, source *affinePoint, sourceLane int, windows uint64, width int) {
	buckets := unsafe.Slice(table, countMagnitudes(width)*laneCount)
	var digits [laneCount]int
	var selected [laneCount]*bucket
	for lane := range laneCount {
		digit := int(windows&(1<<width-1)) - 1<<(width-1)
		digits[lane], selected[lane] = digit, &buckets[((digit^digit>>63)-digit>>63)*laneCount+lane]
		windows >>= width
	}
	var sum, terms point
	loadBucketsAVX2(&sum, &selected)
	selectLimbsAVX2(&terms.x, &source.yMinusX[0][sourceLane], &source.yPlusX[0][sourceLane], &digits)
	selectLimbsAVX2(&terms.y, &source.yPlusX[0][sourceLane], &source.yMinusX[0][sourceLane], &digits)
	selectLimbsAVX2(&terms.t, &source.xy2D[0][sourceLane], &source.negatedXY2D[0][sourceLane], &digits)
	finishAddition(&sum, &sum, &terms, &sum.z)
	storeBucketsAVX2(&sum, &selected)
}
