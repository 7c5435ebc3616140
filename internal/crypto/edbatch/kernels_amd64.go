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

// squareElement sets result to a^(2^count). count must be at least 1.
//
//go:noescape
func squareElement(result, a *element, count int)

// addPoints sets result to p + q. The formula is complete: it also holds for p = q and for points of
// small order.
//
//go:noescape
func addPoints(result, p, q *point)

// loadBuckets copies buckets[lane] into each lane of result.
//
//go:noescape
func loadBuckets(result *point, buckets *[laneCount]*bucket)

// addToBuckets adds the point in sourceLane of source to 8 distinct buckets. If bit i of negationMask
// is set, it subtracts the point from buckets[i] instead.
//
//go:noescape
func addToBuckets(buckets *[laneCount]*bucket, source *affinePoint, sourceLane, negationMask int)
