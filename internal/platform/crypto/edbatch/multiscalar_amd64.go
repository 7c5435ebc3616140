//go:build !purego

package edbatch

import (
	"math"
	"slices"

	"filippo.io/edwards25519"
)

// This file is Pippenger's method with one window per lane. Each lane adds its points to one running sum, in descending order of
// their digits' magnitudes. The bucket of a magnitude keeps that sum after its last point, so the plain sum of the buckets
// counts each point as often as its magnitude. That takes one addition for each bucket, where separate sums need two.

const (
	maxWindowBits = 8
	// maxMagnitude is the largest absolute value of a signed digit.
	maxMagnitude = 1 << (maxWindowBits - 1)
	// Numbers of terms from which wider windows save more additions than their buckets cost.
	minMediumWindowTerms = 48
	minWideWindowTerms   = 256
)

// bucket is one point in extended coordinates, padded to three vectors.
type bucket struct {
	coordinates [4]limbs
	_           [4]uint64
}

// addend is one lane of an affinePoint, padded to two vectors.
type addend struct {
	yPlusX, yMinusX, xy2D limbs
	_                     uint64
}

// windowLayout lists the window width in bits of each group of 8 windows, least significant first. A
// group of width w covers w bytes. The widths sum to scalarBytes, and a prefix to coefficientBytes.
type windowLayout []int

// selectWindowLayout takes the numbers of terms with a scalar of coefficientBytes and of scalarBytes.
func selectWindowLayout(shortCount, longCount int) (layout windowLayout) {
	for _, termCount := range []int{shortCount + longCount, longCount} {
		switch {
		case termCount >= minWideWindowTerms:
			layout = append(layout, 8, 8)
		case termCount >= minMediumWindowTerms:
			layout = append(layout, 6, 5, 5)
		default:
			layout = append(layout, 4, 4, 4, 4)
		}
	}
	return layout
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

// termList represents a sum of multiples of points.
type termList struct {
	buckets [maxMagnitude + 1][laneCount]bucket // First, for its alignment.
	addends []addend                            // Each point, followed by its negation.
	scalars []biasedScalar
	// steps has, for each lane, the terms in the order of their addition.
	steps [][laneCount]step
}

// step adds the element of addends at index to a bucket. Those of magnitude 0 come last, so they need no branch.
type step struct{ index, magnitude uint16 }

// maxTermCount is the limit of the 16-bit indices of addends.
const maxTermCount = math.MaxUint16 / 2

// identityBucket stands for the buckets above a lane's highest magnitude.
var identityBucket = bucket{coordinates: [4]limbs{{0}, {1}, {1}, {0}}}

// addTerms appends scalars[i] times the point in lane j % 8 of points[j / 8], for j = indices[i].
func (l *termList) addTerms(scalars []biasedScalar, points []affinePoint, indices []int) {
	start := len(l.addends)
	l.scalars, l.addends = append(l.scalars, scalars...), slices.Grow(l.addends, 2*len(indices))[:start+2*len(indices)]
	for term, index := range indices {
		source, lane := &points[index/laneCount], index%laneCount
		positive, negative := &l.addends[start+2*term], &l.addends[start+2*term+1]
		for limb := range limbCount {
			positive.yPlusX[limb], negative.yMinusX[limb] = source.yPlusX[limb][lane], source.yPlusX[limb][lane]
			positive.yMinusX[limb], negative.yPlusX[limb] = source.yMinusX[limb][lane], source.yMinusX[limb][lane]
			positive.xy2D[limb], negative.xy2D[limb] = source.xy2D[limb][lane], source.negatedXY2D[limb][lane]
		}
	}
}

// sumTerms empties l, which must have at most maxTermCount terms. After the first longCount terms, only the digits in the first
// coefficientBytes of a scalar count. It joins the windows with scalar code, because each doubling depends on the previous one.
func (l *termList) sumTerms(layout windowLayout, longCount int) *edwards25519.Point {
	total := edwards25519.NewIdentityPoint()
	offset := scalarBytes
	for _, width := range slices.Backward(layout) {
		scalars := l.scalars
		if offset -= width; offset >= coefficientBytes {
			scalars = scalars[:longCount]
		}
		counts := l.sortDigits(scalars, offset, width)
		l.fillBuckets()
		windowSums := l.sumBuckets(counts[:1<<(width-1)+1])
		for lane := laneCount - 1; lane >= 0; lane-- {
			for range width {
				total.Double(total)
			}
			total.Add(total, new(windowSums.getLane(lane)))
		}
	}
	l.addends, l.scalars = l.addends[:0], l.scalars[:0]
	return total
}

// sortDigits sets steps, with a counting sort of the 8 digits that start at byte offset of each scalar. It returns
// how often each magnitude occurs in each lane.
func (l *termList) sortDigits(scalars []biasedScalar, offset, width int) (counts [maxMagnitude + 1][laneCount]uint16) {
	resizeBuffer(&l.steps, len(scalars))
	steps, zero, mask := l.steps, 1<<(width-1), uint8(1<<width-1)
	var positions [laneCount][1 << maxWindowBits]uint16 // By biased digit; first counts.
	for term := range scalars {
		windows := scalars[term].loadWord(offset)
		for lane := range laneCount {
			positions[lane][uint8(windows)&mask]++
			windows >>= width & 63
		}
	}
	var templates [1 << maxWindowBits]step
	var ends [laneCount]uint16
	addDigit := func(digit int, template step) {
		templates[digit] = template
		for lane := range ends {
			count := positions[lane][digit]
			positions[lane][digit], ends[lane] = ends[lane], ends[lane]+count
			counts[template.magnitude][lane] += count
		}
	}
	for magnitude := zero; magnitude >= 0; magnitude-- {
		if addDigit(zero-magnitude, step{index: 1, magnitude: uint16(magnitude)}); magnitude > 0 && magnitude < zero {
			addDigit(zero+magnitude, step{magnitude: uint16(magnitude)})
		}
	}
	for term := range scalars {
		windows := scalars[term].loadWord(offset)
		for lane := range laneCount {
			digit := uint8(windows) & mask
			position, template := positions[lane][digit], templates[digit]
			positions[lane][digit], steps[position][lane] = position+1, step{template.index + 2*uint16(term), template.magnitude}
			windows >>= width & 63
		}
	}
	return counts
}

// fillBuckets runs the steps. It writes only the buckets of their magnitudes.
func (l *termList) fillBuckets() {
	sum := newIdentity()
	var addends, nextAddends [laneCount]*addend
	var buckets [laneCount]*bucket
	for index := range l.steps {
		nextSteps := &l.steps[min(index+1, len(l.steps)-1)]
		for lane, current := range &l.steps[index] {
			addends[lane], buckets[lane] = &l.addends[current.index], &l.buckets[current.magnitude][lane]
			nextAddends[lane] = &l.addends[nextSteps[lane].index]
		}
		accumulateAddends(&sum, &addends, &buckets, &nextAddends)
	}
}

// sumBuckets returns the sum of each lane's buckets, except that of magnitude 0. A magnitude without a term repeats the next higher one.
func (l *termList) sumBuckets(counts [][laneCount]uint16) point {
	sum := newIdentity()
	var selected [laneCount]*bucket
	for lane := range selected {
		selected[lane] = &identityBucket
	}
	var row point
	for magnitude := len(counts) - 1; magnitude > 0; magnitude-- {
		for lane, count := range counts[magnitude] {
			if count > 0 {
				selected[lane] = &l.buckets[magnitude][lane]
			}
		}
		loadBuckets(&row, &selected)
		addPoints(&sum, &sum, &row)
	}
	return sum
}
