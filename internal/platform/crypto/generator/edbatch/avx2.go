package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// The AVX2 kernels process an element in two halves of 4 lanes. AVX2 multiplies only 32 bits, so a product splits
// each limb into two digits below 2^26. Digit i has the weight 2^ceil(25.5 i).
const (
	halfVectorBytes = vectorBytes / 2
	digitCount      = 2 * limbCount
	lowDigitBits    = 26
	highDigitBits   = limbBits - lowDigitBits
)

// avx2Kernel keeps its constants in memory, because a product needs 13 of the 16 registers.
type avx2Kernel struct {
	limbMask, digitMask, foldFactor, firstBias, otherBias operand.Mem
}

func emitYMM(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.YMM()
	instruction(append(sources, destination)...)
	return destination
}

func loadYMM(source operand.Mem) reg.VecVirtual {
	return emitYMM(func(operands ...operand.Op) { build.VMOVDQU(source, operands[0]) })
}

func maskYMM(mask, value operand.Op) reg.VecVirtual {
	return emitYMM(func(operands ...operand.Op) { build.VPAND(mask, value, operands[0]) })
}

// storeCarried is kernel.carry followed by a store.
func (k *avx2Kernel) storeCarried(destination operand.Mem, value element) {
	for limb := range value {
		overflow := emitYMM(build.VPSRLQ, operand.U8(limbBits), value[(limb+limbCount-1)%limbCount])
		if limb == 0 {
			build.VPMULUDQ(k.foldFactor, overflow, overflow)
		}
		build.VMOVDQU(emitYMM(build.VPADDQ, overflow, maskYMM(k.limbMask, value[limb])), destination.Offset(limb*vectorBytes))
	}
}

func (*avx2Kernel) emitSum(a, b, _ operand.Mem) (result element) {
	for limb := range result {
		result[limb] = emitYMM(build.VPADDQ, b.Offset(limb*vectorBytes), loadYMM(a.Offset(limb*vectorBytes)))
	}
	return result
}

func (k *avx2Kernel) emitDifference(a, b, _ operand.Mem) (result element) {
	bias := k.firstBias
	for limb := range result {
		result[limb] = emitYMM(build.VPSUBQ, b.Offset(limb*vectorBytes), emitYMM(build.VPADDQ, bias, loadYMM(a.Offset(limb*vectorBytes))))
		bias = k.otherBias
	}
	return result
}

func (k *avx2Kernel) loadDigit(source operand.Mem, index int) reg.VecVirtual {
	limb := loadYMM(source.Offset(index / 2 * vectorBytes))
	if index%2 == 0 {
		return maskYMM(k.digitMask, limb)
	}
	return emitYMM(build.VPSRLQ, operand.U8(lowDigitBits), limb)
}

// emitProduct returns a * b without a carry. If a and b are one operand, it computes each cross term once.
// The factors of a term are below 4 * 2^26 and 19 * 2^26, and a column is below 267 * 2^52.
func (k *avx2Kernel) emitProduct(a, b, spill operand.Mem) element {
	isSquare := a == b
	for j := range digitCount {
		digit := k.loadDigit(b, j)
		build.VMOVDQU(digit, spill.Offset(j*halfVectorBytes))
		if j >= digitCount/2 || j > 0 && !isSquare {
			build.VMOVDQU(emitYMM(build.VPMULUDQ, k.foldFactor, digit), spill.Offset((digitCount+j)*halfVectorBytes))
		}
	}
	var product columns
	for i := range digitCount {
		multiples := []reg.VecVirtual{k.loadDigit(a, i)} // By powers of two.
		for j := range digitCount {
			shift := i & j & 1 // The weights of two high digits sum to one more than that of their column.
			if isSquare && j < i {
				continue
			} else if isSquare && j > i {
				shift++
			}
			for last := len(multiples) - 1; last < shift; last++ {
				multiples = append(multiples, emitYMM(build.VPADDQ, multiples[last], multiples[last]))
			}
			term := emitYMM(build.VPMULUDQ, spill.Offset(((i+j)/digitCount*digitCount+j)*halfVectorBytes), multiples[shift])
			if column := &product[(i+j)%digitCount]; *column == nil {
				*column = term
			} else {
				build.VPADDQ(term, *column, *column)
			}
		}
	}
	return k.joinDigits(&product)
}

// joinDigits converts ten columns to five limbs below 2^61.
func (k *avx2Kernel) joinDigits(product *columns) (result element) {
	for limb := range result {
		high, next := product[2*limb+1], product[(2*limb+2)%digitCount]
		result[limb] = product[2*limb]
		build.VPADDQ(maskYMM(k.limbMask, emitYMM(build.VPSLLQ, operand.U8(lowDigitBits), high)), result[limb], result[limb])
		overflow := emitYMM(build.VPSRLQ, operand.U8(highDigitBits), high)
		build.VPADDQ(overflow, next, next)
		if limb == limbCount-1 { // The overflow exceeds 32 bits, and foldFactor is 1 + 2 + 16.
			build.VPADDQ(emitYMM(build.VPADDQ, overflow, overflow), next, next)
			build.VPADDQ(emitYMM(build.VPSLLQ, operand.U8(4), overflow), next, next)
		}
	}
	return result
}

// generateKernel emits a function of a and secondName, which is "a" for a unary one.
func (k *avx2Kernel) generateKernel(name, parameterNames, secondName string, operation func(a, b, spill operand.Mem) element) {
	emit.BeginFunction(name, parameterNames)
	result, a := emit.LoadPointer("result"), emit.LoadPointer("a")
	b := a
	if secondName != "a" {
		b = emit.LoadPointer(secondName)
	}
	spill := emit.AllocateAligned(2 * digitCount * halfVectorBytes)
	for _, offset := range []int{0, halfVectorBytes} {
		k.storeCarried(result.Offset(offset), operation(a.Offset(offset), b.Offset(offset), spill))
	}
	emit.EndFunction()
}

func generateAVX2Kernels() {
	declareConstant := func(name string, value uint64) operand.Mem {
		return emit.DeclareTable(name, func(int) uint64 { return value })
	}
	k := &avx2Kernel{
		limbMask:   declareConstant("limbMasks", limbMask),
		digitMask:  declareConstant("digitMasks", 1<<lowDigitBits-1),
		foldFactor: declareConstant("foldFactors", foldFactor),
		firstBias:  declareConstant("firstBiases", biasFactor*(1<<limbBits-foldFactor)),
		otherBias:  declareConstant("otherBiases", biasFactor*limbMask),
	}
	k.generateKernel("addElementsAVX2", "result, a, b", "b", k.emitSum)
	k.generateKernel("subtractElementsAVX2", "result, a, b", "b", k.emitDifference)
	k.generateKernel("multiplyElementsAVX2", "result, a, b", "b", k.emitProduct)
	k.generateKernel("squareElementAVX2", "result, a", "a", k.emitProduct)
}
