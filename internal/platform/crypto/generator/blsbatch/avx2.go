package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	// digitBits is the width of the two parts of a limb that fit a 32-bit multiplication.
	digitBits = limbBits / 2
	digitMask = 1<<digitBits - 1
)

// avx2Field emits the kernels for processors with AVX2 and FMA. They keep the memory layout of the IFMA kernels.
type avx2Field struct {
	emit.AVX2
	modulus *big.Int
}

func generateAVX2Kernels(modulus *big.Int) {
	f := avx2Field{emit.NewAVX2(), modulus}
	f.generateSumProducts()
	f.generateSumFp2Products()
	f.generateCombination("combineElementsAVX2", "a", "b")
	f.generateCombination("scaleElementsAVX2", "a")
	generateAVX2Shuffle()
}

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
	biased := emit.YMM(build.VPSRLQ, operand.U8(limbBits), emit.YMM(build.VPADDQ, f.GetConstant(1<<63), limb))
	return emit.YMM(build.VPSUBQ, f.GetConstant(1<<(63-limbBits)), biased)
}

// storeNormalized stores the signed limbs of a nonnegative value as 52-bit limbs.
func (f avx2Field) storeNormalized(result operand.Mem, computeLimb func(limb int) reg.VecVirtual) {
	value := computeLimb(0)
	for limb := range topLimb {
		build.VMOVUPD(emit.MaskYMM(f.GetConstant(limbMask), value), getLimb(result, limb))
		value = emit.YMM(build.VPADDQ, f.computeCarry(value), computeLimb(limb+1))
	}
	build.VMOVUPD(value, getLimb(result, topLimb))
}

// generateCombination follows field.generateCombination, with -p as one more operand.
func (f avx2Field) generateCombination(name string, operandNames ...string) {
	beginCombination(name, operandNames)
	emitLoop("halves", emit.YMMBytes, vectorBytes, func(half reg.Register) {
		var sources []operand.Mem
		var factors []reg.VecVirtual
		top := operand.Op(f.GetConstant(0))
		for index, operandName := range operandNames {
			factor := build.XMM()
			build.VMOVQ(emit.LoadParameter(operandName+"Factor"), factor)
			sources, factors = append(sources, addOffset(emit.LoadPointer(operandName), half)), append(factors, emit.YMM(build.VPBROADCASTQ, factor))
			top = emit.YMM(build.VPADDQ, top, emit.YMM(build.VPMULDQ, getLimb(sources[index], topLimb), factors[index]))
		}
		negatedQuotient, mask := f.estimateNegatedQuotient(top), emit.LoadYMM(f.GetConstant(digitMask))
		f.storeNormalized(addOffset(emit.LoadPointer("result"), half), func(limb int) reg.VecVirtual {
			modulusLimb := extractLimb(f.modulus, limb)
			low := emit.YMM(build.VPMULDQ, f.GetConstant(modulusLimb&digitMask), negatedQuotient)
			high := emit.YMM(build.VPMULDQ, f.GetConstant(modulusLimb>>digitBits), negatedQuotient)
			for index, source := range sources {
				value := emit.LoadYMM(getLimb(source, limb))
				build.VPADDQ(emit.YMM(build.VPMULDQ, emit.MaskYMM(mask, value), factors[index]), low, low)
				build.VPADDQ(emit.YMM(build.VPMULDQ, emit.YMM(build.VPSRLQ, operand.U8(digitBits), value), factors[index]), high, high)
			}
			return emit.YMM(build.VPADDQ, emit.YMM(build.VPSLLQ, operand.U8(digitBits), high), low)
		})
	})
	emit.EndFunction()
}

// estimateNegatedQuotient returns -q of field.subtractModulusMultiple in the low 32 bits of each lane.
func (f avx2Field) estimateNegatedQuotient(top operand.Op) reg.VecVirtual {
	const fractionBits = 46 // The reciprocal must fit a signed 32-bit operand.
	scaled := emit.YMM(build.VPMULDQ, f.GetConstant(computeReciprocal(f.modulus, fractionBits)), top)
	build.VPSUBQ(f.GetConstant(1<<(fractionBits-1)), scaled, scaled)
	quotient := emit.YMM(build.VPSRLQ, operand.U8(32), emit.YMM(build.VPSRAD, operand.U8(fractionBits-32), scaled))
	return emit.YMM(build.VPSUBQ, quotient, emit.LoadYMM(f.GetConstant(0)))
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
			value := emit.YMM(build.VPBROADCASTQ, getLimb(source, limb))
			if half := halves[lane/4]; half != nil {
				build.VPBLENDD(operand.U8(0b11<<(2*(lane%4))), value, half, value)
			}
			halves[lane/4] = value
		}
		for index, half := range halves {
			build.VMOVUPD(half, getLimb(result, limb).Offset(index*emit.YMMBytes))
		}
	}
	emit.EndFunction()
}
