package edbatch

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// The group order is 2^252 + orderHigh * 2^64 + orderLow.
const (
	orderLow  = 0x5812631a5cf5d3ed
	orderHigh = 0x14def9dea2f79cd6
	orderTop  = 1 << 60
)

// residue is an integer modulo the group order, least significant word first. The scalars of the curve libraries
// run in constant time and convert to Montgomery form, which takes five times as long for the terms of one signature.
// It is a struct because the compiler keeps no array in registers.
type residue struct{ w0, w1, w2, w3 uint64 }

func newResidue(words []uint64) residue { return residue{words[0], words[1], words[2], words[3]} }

func decodeWords(words []uint64, encoding []byte) {
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(encoding[8*index:])
	}
}

// subtractWords returns a - b modulo 2^256, and 1 if a is less than b.
func subtractWords(a, b residue) (difference residue, borrow uint64) {
	difference.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	difference.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	difference.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	difference.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return difference, borrow
}

func (r residue) isReduced() bool {
	_, borrow := subtractWords(r, residue{orderLow, orderHigh, 0, orderTop})
	return borrow == 1
}

// subtract returns r - b for reduced operands.
func (r residue) subtract(b residue) residue {
	difference, borrow := subtractWords(r, b)
	var carry uint64
	difference.w0, carry = bits.Add64(difference.w0, orderLow&-borrow, 0)
	difference.w1, carry = bits.Add64(difference.w1, orderHigh&-borrow, carry)
	difference.w2, carry = bits.Add64(difference.w2, 0, carry)
	difference.w3 += orderTop&-borrow + carry
	return difference
}

func (r residue) negate() residue { return residue{}.subtract(r) }

// reduceWords returns an integer of at least 3 words modulo the group order, by long division.
func reduceWords(words []uint64) residue {
	top := len(words) - 3
	r := residue{words[top], words[top+1], words[top+2], 0}
	for index := top - 1; index >= 0; index-- {
		quotient := r.w3<<4 | r.w2>>60 // At most 1 too high.
		if r.w3 >= orderTop {
			quotient = math.MaxUint64
		}
		lowCarry, low := bits.Mul64(quotient, orderLow)
		high, middle := bits.Mul64(quotient, orderHigh)
		middle, carry := bits.Add64(middle, lowCarry, 0)
		r = residue{words[index], r.w0, r.w1, r.w2 - quotient<<60}.subtract(residue{low, middle, high + carry, 0})
	}
	return r
}

// multiplyByCoefficient returns the reduced product of at most 8 words and a 128-bit integer.
func multiplyByCoefficient(words []uint64, coefficient [2]uint64) residue {
	var product [10]uint64
	for row, factor := range coefficient {
		var overflow uint64
		for index, word := range words {
			high, low := bits.Mul64(word, factor)
			low, carry := bits.Add64(low, overflow, 0)
			high += carry
			product[row+index], carry = bits.Add64(product[row+index], low, 0)
			overflow = high + carry
		}
		product[row+len(words)] = overflow
	}
	return reduceWords(product[:len(words)+len(coefficient)])
}
