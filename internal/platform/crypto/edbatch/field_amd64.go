//go:build !purego

package edbatch

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
)

const (
	laneCount = 8
	allLanes  = 1<<laneCount - 1
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
)

// limbs is one integer modulo p = 2^255 - 19 in radix 2^51, least significant limb first.
type limbs [limbCount]uint64

// element is 8 integers modulo p, indexed by limb and then by lane. Every limb is below 2^52, because
// IFMA ignores the higher bits of its operands.
type element [limbCount][laneCount]uint64

// decodeLimbs reads the low 255 bits of encoding. As ZIP-215 requires, the value may be p or above.
func decodeLimbs(encoding *[32]byte) limbs {
	return limbs{
		binary.LittleEndian.Uint64(encoding[0:]) & limbMask,
		binary.LittleEndian.Uint64(encoding[6:]) >> 3 & limbMask,
		binary.LittleEndian.Uint64(encoding[12:]) >> 6 & limbMask,
		binary.LittleEndian.Uint64(encoding[19:]) >> 1 & limbMask,
		binary.LittleEndian.Uint64(encoding[24:]) >> 12 & limbMask,
	}
}

func broadcastLimbs(value limbs) (result element) {
	for lane := range laneCount {
		result.setLane(lane, value)
	}
	return result
}

func (e *element) getLane(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *element) setLane(lane int, value limbs) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = value[0], value[1], value[2], value[3], value[4]
}

// propagateCarries adds overflow * 2^255, as 19 * overflow. It returns the low 255 bits of the sum, and the others.
func (l *limbs) propagateCarries(overflow uint64) (low limbs, high uint64) {
	high = 19 * overflow
	for index, limb := range l {
		low[index], high = (limb+high)&limbMask, (limb+high)>>limbBits
	}
	return low, high
}

// encode returns the canonical encoding. The limbs may be up to 2^62.
func (l *limbs) encode() (encoding [32]byte) {
	_, overflow := l.propagateCarries(0)
	_, quotient := l.propagateCarries(overflow + 1) // The quotient by p is overflow or overflow + 1.
	value, _ := l.propagateCarries(quotient)
	for word := range len(encoding) / 8 {
		shift := word * (64 - limbBits)
		binary.LittleEndian.PutUint64(encoding[8*word:], value[word]>>shift|value[word+1]<<(limbBits-shift))
	}
	return encoding
}

func (e *element) convertLane(lane int) (result field.Element) {
	encoding := new(e.getLane(lane)).encode()
	_, _ = result.SetBytes(encoding[:]) // Only a wrong length is an error.
	return result
}

// doubleElement multiplies value by 2^count.
func doubleElement(value *element, count int) {
	for range count {
		addElements(value, value, value)
	}
}

// elementPair is 16 integers modulo p.
type elementPair [2]element

func multiplyPairs(result, a, b *elementPair) {
	for index := range result {
		multiplyElements(&result[index], &a[index], &b[index])
	}
}

// raiseToRootExponent sets result to base^((p - 5) / 8) = base^(2^252 - 3).
func raiseToRootExponent(result, base *elementPair) {
	// power is base^(2^n - 1). Each step doubles n and adds the next bit of 250, ending at n = 250.
	const finalLength, finalLengthBits = 250, 8
	power := *base
	var shifted elementPair
	for bit := finalLengthBits - 2; bit >= 0; bit-- {
		squarePair(&shifted, &power, finalLength>>(bit+1))
		multiplyPairs(&power, &power, &shifted)
		if finalLength>>bit&1 == 1 {
			squarePair(&power, &power, 1)
			multiplyPairs(&power, &power, base)
		}
	}
	squarePair(&power, &power, 2)
	multiplyPairs(result, &power, base)
}
