//go:build !purego

package edbatch

import "unsafe"

// With AVX2, the kernels that run rarely, and the selection of buckets, are Go code.

//go:noescape
func addElementsAVX2(result, a, b *element)

//go:noescape
func subtractElementsAVX2(result, a, b *element)

//go:noescape
func multiplyElementsAVX2(result, a, b *element)

//go:noescape
func squarePairAVX2(result, a *elementPair, count int)

//go:noescape
func classifyLanesAVX2(a *element) (zeroMask, oddMask uint64)

func copyLanesAVX2(result, a *element, laneMask uint64) {
	for lane := range laneCount {
		if laneMask>>lane&1 == 1 {
			result.setLane(lane, a.getLane(lane))
		}
	}
}

//go:noescape
func addPointsAVX2(result, p, q *point)

//go:noescape
func loadBucketsAVX2(result *point, buckets *[laneCount]*bucket)

// addToSelectedBucketsAVX2 adds the lane of an affinePoint that starts at source to each bucket, or subtracts it where signs is negative.
//
//go:noescape
func addToSelectedBucketsAVX2(buckets *[laneCount]*bucket, source *uint64, signs *[laneCount]int)

func addToBucketsAVX2(table *bucket, source *affinePoint, sourceLane int, windows uint64, width int) {
	buckets := unsafe.Slice(table, countMagnitudes(width)*laneCount)
	var digits [laneCount]int
	var selected [laneCount]*bucket
	for lane := range laneCount {
		digit := int(windows&(1<<width-1)) - 1<<(width-1)
		digits[lane], selected[lane] = digit, &buckets[((digit^digit>>63)-digit>>63)*laneCount+lane]
		windows >>= width
	}
	addToSelectedBucketsAVX2(&selected, &source.yPlusX[0][sourceLane], &digits)
}
