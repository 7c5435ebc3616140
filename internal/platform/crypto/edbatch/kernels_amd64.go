//go:build !purego

package edbatch

import "golang.org/x/sys/cpu"

func hasIFMA() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA }

// Every kernel accepts limbs below 2^52, computes limbs below 2^51 + 2^18, and allows result to alias
// an operand. The generator depends on the memory layout of element, point, addend and bucket.

func addElements(result, a, b *element) {
	if hasIFMA() {
		addElementsIFMA(result, a, b)
	} else {
		addElementsAVX2(result, a, b)
	}
}

//go:noescape
func addElementsIFMA(result, a, b *element)

func subtractElements(result, a, b *element) {
	if hasIFMA() {
		subtractElementsIFMA(result, a, b)
	} else {
		subtractElementsAVX2(result, a, b)
	}
}

//go:noescape
func subtractElementsIFMA(result, a, b *element)

func multiplyElements(result, a, b *element) {
	if hasIFMA() {
		multiplyElementsIFMA(result, a, b)
	} else {
		multiplyElementsAVX2(result, a, b)
	}
}

//go:noescape
func multiplyElementsIFMA(result, a, b *element)

// squarePair raises both elements of a to the power 2^count. count must be at least 1.
func squarePair(result, a *elementPair, count int) {
	if hasIFMA() {
		squarePairIFMA(result, a, count)
	} else {
		squarePairAVX2(result, a, count)
	}
}

//go:noescape
func squarePairIFMA(result, a *elementPair, count int)

// classifyLanes sets bit i of a mask if the canonical value of lane i is zero or odd, respectively.
func classifyLanes(a *element) (zeroMask, oddMask uint64) {
	if hasIFMA() {
		return classifyLanesIFMA(a)
	}
	return classifyLanesAVX2(a)
}

//go:noescape
func classifyLanesIFMA(a *element) (zeroMask, oddMask uint64)

// copyLanes copies lane i of a to result if bit i of laneMask is set.
func copyLanes(result, a *element, laneMask uint64) {
	if hasIFMA() {
		copyLanesIFMA(result, a, laneMask)
	} else {
		copyLanesAVX2(result, a, laneMask)
	}
}

//go:noescape
func copyLanesIFMA(result, a *element, laneMask uint64)

// addPoints sets result to p + q. The formula is complete: it also holds for p = q and for points of
// small order.
func addPoints(result, p, q *point) {
	if hasIFMA() {
		addPointsIFMA(result, p, q)
	} else {
		addPointsAVX2(result, p, q)
	}
}

//go:noescape
func addPointsIFMA(result, p, q *point)

// loadBuckets copies buckets[lane] into each lane of result.
func loadBuckets(result *point, buckets *[laneCount]*bucket) {
	if hasIFMA() {
		loadBucketsIFMA(result, buckets)
	} else {
		loadBucketsAVX2(result, buckets)
	}
}

//go:noescape
func loadBucketsIFMA(result *point, buckets *[laneCount]*bucket)

// accumulateAddends adds addends[lane] to each lane of sum, and copies the result to buckets[lane]. It prefetches nextAddends.
func accumulateAddends(sum *point, addends *[laneCount]*addend, buckets *[laneCount]*bucket, nextAddends *[laneCount]*addend) {
	if hasIFMA() {
		accumulateAddendsIFMA(sum, addends, buckets, nextAddends)
	} else {
		accumulateAddendsAVX2(sum, addends, buckets, nextAddends)
	}
}

//go:noescape
func accumulateAddendsIFMA(sum *point, addends *[laneCount]*addend, buckets *[laneCount]*bucket, nextAddends *[laneCount]*addend)
