//go:build !purego

package edbatch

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

// copyLanesAVX2 is Go code, because it runs rarely.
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

//go:noescape
func accumulateAddendsAVX2(sum *point, addends *[laneCount]*addend, buckets *[laneCount]*bucket, nextAddends *[laneCount]*addend)
