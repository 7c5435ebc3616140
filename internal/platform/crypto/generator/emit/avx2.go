package emit

import (
	"math"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// YMMBytes is the size of an AVX2 register, which holds half of the 8 lanes.
const YMMBytes = 32

// A sum with one of these offsets has a fixed exponent, so that its bits are a constant plus an integer.
const (
	integerOffset = 1 << 52
	lowOffset     = 3 << 51
	highOffset    = 1 << 104
)

// YMM is Vector for an AVX2 register.
func YMM(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.YMM()
	instruction(append(sources, destination)...)
	return destination
}

// LoadYMM returns a new AVX2 register with a copy of source.
func LoadYMM(source operand.Op) reg.VecVirtual { return YMM(build.VMOVUPD, source) }

// MaskYMM returns a new AVX2 register with the bits of value that are set in mask.
func MaskYMM(mask, value operand.Op) reg.VecVirtual { return YMM(build.VANDPD, mask, value) }

// AVX2 emits code whose constants stay in memory, because AVX2 has only 16 registers.
type AVX2 struct {
	table     operand.Mem
	constants map[uint64]operand.Mem
}

// NewAVX2 must be called after every other table is declared, because its own grows on demand.
func NewAVX2() AVX2 {
	return AVX2{build.GLOBL("avx2Constants", build.RODATA|build.NOPTR), map[uint64]operand.Mem{}}
}

// GetConstant returns memory with value in every lane.
func (e AVX2) GetConstant(value uint64) operand.Mem {
	if _, isDeclared := e.constants[value]; !isDeclared {
		offset := YMMBytes * len(e.constants)
		for lane := range YMMBytes / 8 {
			build.DATA(offset+8*lane, operand.U64(value))
		}
		e.constants[value] = e.table.Offset(offset)
	}
	return e.constants[value]
}

// GetFloat is GetConstant for a floating-point value.
func (e AVX2) GetFloat(value float64) operand.Mem { return e.GetConstant(math.Float64bits(value)) }

// ConvertLimb returns integers below 2^52 as floating-point numbers.
func (e AVX2) ConvertLimb(limb reg.VecVirtual) reg.VecVirtual {
	return YMM(build.VSUBPD, e.GetFloat(integerOffset), YMM(build.VORPD, e.GetFloat(integerOffset), limb))
}

// MultiplyLimbs splits the product of two results of ConvertLimb exactly, with two fused multiply-adds. For
// a * b = h * 2^52 + l and |l| <= 2^51, the first rounds to 2^104 + h * 2^52, and the second gives 3 * 2^51 - l.
// As integers, high is therefore a constant plus h, and negatedLow a constant minus l.
func (e AVX2) MultiplyLimbs(a operand.Op, b reg.VecVirtual) (negatedLow, high reg.VecVirtual) {
	high = LoadYMM(e.GetFloat(highOffset))
	build.VFMADD231PD(a, b, high)
	negatedLow = YMM(build.VSUBPD, e.GetFloat(highOffset-lowOffset), high) // Exact: a multiple of 2^51 below 2^104.
	build.VFNMADD231PD(a, b, negatedLow)
	return negatedLow, high
}

// ComputeColumnOffset returns the sum of the constants of MultiplyLimbs in one column of a product of two numbers
// with limbCount limbs. The column subtracts each negatedLow, and adds highWeight times each high of the previous one.
func ComputeColumnOffset(column, limbCount int, highWeight uint64) uint64 {
	countProducts := func(column int) uint64 { return uint64(min(column+1, 2*limbCount-1-column)) }
	return highWeight*countProducts(column-1)*math.Float64bits(highOffset) - countProducts(column)*math.Float64bits(lowOffset)
}
