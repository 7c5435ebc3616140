//go:build !purego

package edbatch

// Every kernel accepts limbs below 2^52, computes limbs below 2^51 + 2^18, and allows result to alias
// an operand. The generator depends on the memory layout of element, point, affinePoint and bucket.

//go:noescape
func addElements(result, a, b *element)

//go:noescape
func subtractElements(result, a, b *element)

//go:noescape
func multiplyElements(result, a, b *element)

// squarePair raises both elements of a to the power 2^count. count must be at least 1.
//
//go:noescape
func squarePair(result, a *elementPair, count int)

// classifyLanes sets bit i of a mask if the canonical value of lane i is zero or odd, respectively.
//
//go:noescape
func classifyLanes(a *element) (zeroMask, oddMask uint64)

// copyLanes copies lane i of a to result if bit i of laneMask is set.
//
//go:noescape
func copyLanes(result, a *element, laneMask uint64)

// addPoints sets result to p + q. The formula is complete: it also holds for p = q and for points of
// small order.
//
//go:noescape
func addPoints(result, p, q *point)

// loadBuckets copies buckets[lane] into each lane of result.
//
//go:noescape
func loadBuckets(result *point, buckets *[laneCount]*bucket)

// addToBuckets reads 8 biased digits of width bits from windows. It adds the point in sourceLane of source,
// negated if digit i is negative, to bucket [|digit i|][i] of the bucketTable that starts at table.
//
//go:noescape
func addToBuckets(table *bucket, source *affinePoint, sourceLane int, windows uint64, width int)
