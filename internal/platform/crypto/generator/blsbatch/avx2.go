package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	// halfBytes is the size of an AVX2 register, which holds half of the lanes of a limb.
	halfBytes = vectorBytes / 2
	// digitBits is the width of the two parts of a limb that fit a 32-bit multiplication.
	digitBits = limbBits / 2
	digitMask = 1<<digitBits - 1
)

// avx2Field emits the kernels for processors with AVX2 and FMA. They keep the memory layout of the IFMA kernels.
type avx2Field struct {
	modulus   *big.Int
	constants map[uint64]operand.Mem
	table     operand.Mem
}

// generateAVX2Kernels must run after every other table is declared, because its own grows on demand.
func generateAVX2Kernels(modulus *big.Int) {
	f := avx2Field{modulus, map[uint64]operand.Mem{}, build.GLOBL("avx2Constants", build.RODATA|build.NOPTR)}
	f.generateSumProducts()
	f.generateSumFp2Products()
	f.generateCombination("combineElementsAVX2", "a", "b")
	f.generateCombination("scaleElementsAVX2", "a")
	generateAVX2Shuffle()
}

// getConstant returns memory with value in every lane.
func (f avx2Field) getConstant(value uint64) operand.Mem {
	if _, isDeclared := f.constants[value]; !isDeclared {
		offset := halfBytes * len(f.constants)
		for lane := range laneCount / 2 {
			build.DATA(offset+8*lane, operand.U64(value))
		}
		f.constants[value] = f.table.Offset(offset)
	}
	return f.constants[value]
}

// emitHalf is emit.Vector for an AVX2 register.
func emitHalf(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.YMM()
	instruction(append(sources, destination)...)
	return destination
}

func loadHalf(source operand.Op) reg.VecVirtual { return emitHalf(build.VMOVUPD, source) }

// emitLoop repeats the code of emitBody for each offset 0, step, ... below end.
func emitLoop(label string, step, end int, emitBody func(offset reg.Register)) {
	offset := build.GP64()
	build.XORQ(offset, offset)
	build.Label(label)
	emitBody(offset)
	build.ADDQ(operand.U32(step), offset)
	build.CMPQ(offset, operand.U32(end))
	build.JL(operand.LabelRef(label))
}

// addOffset computes the address once, because an indexed operand costs some processors a micro-operation.
func addOffset(base operand.Mem, offset reg.Register) operand.Mem {
	result := operand.Mem{Base: build.GP64()}
	build.LEAQ(base.Idx(offset, 1), result.Base)
	return result
}

// computeCarry returns the signed overflow of limb. AVX2 has no arithmetic shift of 64 bits.
func (f avx2Field) computeCarry(limb reg.VecVirtual) reg.VecVirtual {
	biased := emitHalf(build.VPSRLQ, operand.U8(limbBits), emitHalf(build.VPADDQ, f.getConstant(1<<63), limb))
	return emitHalf(build.VPSUBQ, f.getConstant(1<<(63-limbBits)), biased)
}

// storeNormalized stores the signed limbs of a nonnegative value as 52-bit limbs.
func (f avx2Field) storeNormalized(result operand.Mem, computeLimb func(limb int) reg.VecVirtual) {
	value := computeLimb(0)
	for limb := range topLimb {
		build.VMOVUPD(emitHalf(build.VANDPD, f.getConstant(limbMask), value), getLimb(result, limb))
		value = emitHalf(build.VPADDQ, f.computeCarry(value), computeLimb(limb+1))
	}
	build.VMOVUPD(value, getLimb(result, topLimb))
}

// generateCombination follows field.generateCombination, with -p as one more operand.
func (f avx2Field) generateCombination(name string, operandNames ...string) {
	beginCombination(name, operandNames)
	emitLoop("halves", halfBytes, vectorBytes, func(half reg.Register) {
		var sources []operand.Mem
		var factors []reg.VecVirtual
		top := operand.Op(f.getConstant(0))
		for index, operandName := range operandNames {
			factor := build.XMM()
			build.VMOVQ(emit.LoadParameter(operandName+"Factor"), factor)
			sources, factors = append(sources, addOffset(emit.LoadPointer(operandName), half)), append(factors, emitHalf(build.VPBROADCASTQ, factor))
			top = emitHalf(build.VPADDQ, top, emitHalf(build.VPMULDQ, getLimb(sources[index], topLimb), factors[index]))
		}
		negatedQuotient, mask := f.estimateNegatedQuotient(top), loadHalf(f.getConstant(digitMask))
		f.storeNormalized(addOffset(emit.LoadPointer("result"), half), func(limb int) reg.VecVirtual {
			modulusLimb := extractLimb(f.modulus, limb)
			low := emitHalf(build.VPMULDQ, f.getConstant(modulusLimb&digitMask), negatedQuotient)
			high := emitHalf(build.VPMULDQ, f.getConstant(modulusLimb>>digitBits), negatedQuotient)
			for index, source := range sources {
				value := loadHalf(getLimb(source, limb))
				build.VPADDQ(emitHalf(build.VPMULDQ, emitHalf(build.VANDPD, mask, value), factors[index]), low, low)
				build.VPADDQ(emitHalf(build.VPMULDQ, emitHalf(build.VPSRLQ, operand.U8(digitBits), value), factors[index]), high, high)
			}
			return emitHalf(build.VPADDQ, emitHalf(build.VPSLLQ, operand.U8(digitBits), high), low)
		})
	})
	emit.EndFunction()
}

// estimateNegatedQuotient returns -q of field.subtractModulusMultiple in the low 32 bits of each lane.
func (f avx2Field) estimateNegatedQuotient(top operand.Op) reg.VecVirtual {
	const fractionBits = 46 // The reciprocal must fit a signed 32-bit operand.
	scaled := emitHalf(build.VPMULDQ, f.getConstant(computeReciprocal(f.modulus, fractionBits)), top)
	build.VPSUBQ(f.getConstant(1<<(fractionBits-1)), scaled, scaled)
	quotient := emitHalf(build.VPSRLQ, operand.U8(32), emitHalf(build.VPSRAD, operand.U8(fractionBits-32), scaled))
	return emitHalf(build.VPSUBQ, quotient, loadHalf(f.getConstant(0)))
}

func generateAVX2Shuffle() {
	emit.BeginFunction("shuffleElementsAVX2", "result, a, b, pattern")
	a, b := emit.LoadParameter("a"), emit.LoadParameter("b")
	var sources [laneCount]operand.Mem
	for lane := range sources {
		digit, base := emit.LoadParameter("pattern"), build.GP64()
		build.SHRQ(operand.U8(4*(laneCount-1-lane)), digit)
		build.MOVQ(a, base)
		build.TESTQ(operand.U32(laneCount), digit)
		build.CMOVQNE(b, base)
		build.ANDQ(operand.U8(laneCount-1), digit)
		build.LEAQ(operand.Mem{Base: base, Index: digit, Scale: 8}, base)
		sources[lane] = operand.Mem{Base: base}
	}
	result := emit.LoadPointer("result")
	for limb := range limbCount {
		var halves [2]reg.VecVirtual
		for lane, source := range sources {
			value := emitHalf(build.VPBROADCASTQ, getLimb(source, limb))
			if half := halves[lane/4]; half != nil {
				build.VPBLENDD(operand.U8(0b11<<(2*(lane%4))), value, half, value)
			}
			halves[lane/4] = value
		}
		for index, half := range halves {
			build.VMOVUPD(half, getLimb(result, limb).Offset(index*halfBytes))
		}
	}
	emit.EndFunction()
}
