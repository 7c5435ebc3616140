//go:build !purego

package edbatch

import (
	"slices"

	"filippo.io/edwards25519"
)

// This file is Pippenger's bucket method with one window per lane. Each lane has its own buckets, so
// the 8 additions of one step never write to the same bucket, whatever the scalars are.

const (
	maxWindowBits = 8
	// Batch sizes from which wider windows save more additions than their buckets cost.
	minMediumWindowBatchSize = 64
	minWideWindowBatchSize   = 288
)

// bucket is one point in extended coordinates, padded to three vectors.
type bucket struct {
	coordinates [4]limbs
	_           [4]uint64
}

// windowLayout lists the window width in bits of each group of 8 windows, least significant first. A
// group of width w covers w bytes. The widths sum to scalarBytes, and a prefix to coefficientBytes.
type windowLayout []int

func selectWindowLayout(batchSize int) windowLayout {
	switch {
	case batchSize >= minWideWindowBatchSize:
		return windowLayout{8, 8, 8, 8}
	case batchSize >= minMediumWindowBatchSize:
		return windowLayout{6, 5, 5, 6, 5, 5}
	default:
		return windowLayout{4, 4, 4, 4, 4, 4, 4, 4}
	}
}

// computeBias returns the representation of zero, in which the top bit of every window is set.
func (l windowLayout) computeBias() (bias biasedScalar) {
	topBit := -1
	for _, width := range l {
		for range laneCount {
			topBit += width
			bias[topBit/8] |= 1 << (topBit % 8)
		}
	}
	return bias
}

// termList represents the sum of scalars[i] times the point in lane j % 8 of points[j / 8], for j = indices[i].
// Only the digits in the first scalarLength bytes of each scalar count.
type termList struct {
	points       []affinePoint
	indices      []int
	scalars      []biasedScalar
	scalarLength int
}

// sumTerms overwrites t. It joins the windows with scalar code, because each doubling depends on the previous one.
func (t bucketTable) sumTerms(layout windowLayout, termLists ...termList) *edwards25519.Point {
	total := edwards25519.NewIdentityPoint()
	offset := scalarBytes
	for _, width := range slices.Backward(layout) {
		offset -= width
		table := t[:countMagnitudes(width)]
		table.resetBuckets()
		for _, terms := range termLists {
			if offset < terms.scalarLength {
				table.accumulateTerms(terms, offset, width)
			}
		}
		windowSums := table.sumBuckets()
		for lane := laneCount - 1; lane >= 0; lane-- {
			for range width {
				total.Double(total)
			}
			total.Add(total, new(windowSums.getLane(lane)))
		}
	}
	return total
}

// bucketTable is indexed by digit magnitude and then by lane. The buckets of magnitude 0 are never
// summed; they exist so that a zero digit needs no branch.
type bucketTable [][laneCount]bucket

func newBucketTable() bucketTable { return make(bucketTable, countMagnitudes(maxWindowBits)) }

// countMagnitudes returns the number of absolute values of a signed digit of width bits.
func countMagnitudes(width int) int { return 1<<(width-1) + 1 }

func (t bucketTable) resetBuckets() {
	for lane := range laneCount {
		t[0][lane].coordinates = [4]limbs{{0}, {1}, {1}, {0}}
	}
	for length := 1; length < len(t); length *= 2 {
		copy(t[length:], t[:length])
	}
}

// accumulateTerms adds each point to the buckets of the 8 digits that start at byte offset.
func (t bucketTable) accumulateTerms(terms termList, offset, width int) {
	_ = t[countMagnitudes(width)-1] // The kernel checks no bounds.
	for term, index := range terms.indices {
		addToBuckets(&t[0][0], &terms.points[index/laneCount], index%laneCount, terms.scalars[term].loadWord(offset), width)
	}
}

// sumBuckets returns, in each lane, the sum of that lane's buckets weighted by their magnitudes.
func (t bucketTable) sumBuckets() point {
	suffixSum, weightedSum := newIdentity(), newIdentity()
	var selected [laneCount]*bucket
	var row point
	for magnitude := len(t) - 1; magnitude > 0; magnitude-- {
		for lane := range selected {
			selected[lane] = &t[magnitude][lane]
		}
		loadBuckets(&row, &selected)
		addPoints(&suffixSum, &suffixSum, &row)
		addPoints(&weightedSum, &weightedSum, &suffixSum)
	}
	return weightedSum
}
