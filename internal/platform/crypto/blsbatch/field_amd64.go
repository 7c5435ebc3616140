//go:build !purego

package blsbatch

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	laneCount = 8
	limbCount = 8
	limbBits  = 52
	limbMask  = 1<<limbBits - 1
)

// element is 8 elements of Fp in Montgomery form with radix 2^416, indexed by limb and then by lane.
type element [limbCount][laneCount]uint64

// Constants. Their initializers call no kernel, because they also run on processors without IFMA.
var (
	// radixRatio is the Montgomery radix of element divided by that of fp.Element.
	radixRatio        = fp.NewElement(1 << (limbCount*limbBits - 64*fp.Limbs))
	inverseRadixRatio = new(fp.Element).Inverse(&radixRatio)
	one               = broadcastElement(fp.One())
	// rootExponent is (p - 3) / 4.
	rootExponent = new(big.Int).Rsh(fp.Modulus(), 2)
)

func broadcastElement(value fp.Element) *element {
	result := new(element)
	for lane := range laneCount {
		result.setLane(lane, &value)
	}
	return result
}

func (e *element) setLane(lane int, value *fp.Element) {
	e.setLimbs(lane, new(fp.Element).Mul(value, &radixRatio))
}

// setLimbs copies the bits of words, which sets the lane to words / radixRatio.
func (e *element) setLimbs(lane int, words *fp.Element) {
	e[0][lane] = words[0] & limbMask
	e[1][lane] = (words[0]>>52 | words[1]<<12) & limbMask
	e[2][lane] = (words[1]>>40 | words[2]<<24) & limbMask
	e[3][lane] = (words[2]>>28 | words[3]<<36) & limbMask
	e[4][lane] = (words[3]>>16 | words[4]<<48) & limbMask
	e[5][lane] = words[4] >> 4 & limbMask
	e[6][lane] = (words[4]>>56 | words[5]<<8) & limbMask
	e[7][lane] = words[5] >> 44
}

func (e *element) getLane(lane int) fp.Element {
	value := fp.Element{
		e[0][lane] | e[1][lane]<<52,
		e[1][lane]>>12 | e[2][lane]<<40,
		e[2][lane]>>24 | e[3][lane]<<28,
		e[3][lane]>>36 | e[4][lane]<<16,
		e[4][lane]>>48 | e[5][lane]<<4 | e[6][lane]<<56,
		e[6][lane]>>8 | e[7][lane]<<44,
	}
	value.Add(&value, new(fp.Element)) // Addition reduces a sum below 2p.
	return *value.Mul(&value, inverseRadixRatio)
}

func (e *element) isLaneZero(lane int) bool { return e.getLane(lane) == fp.Element{} }

// negateLanes negates the lanes for which isNegated is true.
func (e *element) negateLanes(isNegated func(lane int, value fp.Element) bool) {
	var negated element
	scaleElements(&negated, -1, e)
	shuffleElements(e, e, &negated, newBlendPattern(func(lane int) bool { return isNegated(lane, e.getLane(lane)) }))
}

// raiseToRootExponent exponentiates with a sliding window.
func (e *element) raiseToRootExponent() {
	const windowBits = 5
	var oddPowers [1 << (windowBits - 1)]element
	oddPowers[0] = *e
	squareElement(e, e)
	for index := 1; index < len(oddPowers); index++ {
		sumProducts(&oddPowers[index], &oddPowers[index-1], e)
	}
	*e = *one
	for bit := rootExponent.BitLen() - 1; bit >= 0; {
		lastBit := bit
		if rootExponent.Bit(bit) == 1 {
			for lastBit = max(bit-windowBits+1, 0); rootExponent.Bit(lastBit) == 0; {
				lastBit++
			}
		}
		var window uint
		for ; bit >= lastBit; bit-- {
			squareElement(e, e)
			window = window<<1 | rootExponent.Bit(bit)
		}
		if window != 0 {
			sumProducts(e, e, &oddPowers[window/2])
		}
	}
}

// setRootOfRatio sets each lane to a square root of numerator/denominator if there is one, and otherwise
// to a square root of its negation (RFC 9380, F.2.1.2). e must not alias an operand.
func (e *element) setRootOfRatio(numerator, denominator *element) (isSquare [laneCount]bool) {
	var product, residual element
	sumProducts(&product, numerator, denominator)
	squareElement(e, denominator)
	sumProducts(e, e, &product)
	e.raiseToRootExponent()
	sumProducts(e, e, &product)

	squareElement(&residual, e)
	sumProducts(&residual, &residual, denominator)
	combineElements(&residual, 1, &residual, -1, numerator)
	for lane := range isSquare {
		isSquare[lane] = residual.isLaneZero(lane)
	}
	return isSquare
}
