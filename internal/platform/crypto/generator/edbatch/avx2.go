package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// avx2Kernel emits the kernels for processors with AVX2 and FMA, which process an element in two halves of 4 lanes.
type avx2Kernel struct{ emit.AVX2 }

// getBias returns one limb of biasFactor * p.
func getBias(limb int) uint64 {
	if limb == 0 {
		return biasFactor * (1<<limbBits - foldFactor)
	}
	return biasFactor * limbMask
}

// storeCarried is kernel.carry followed by a store.
func (k *avx2Kernel) storeCarried(destination operand.Mem, value element) {
	for limb := range value {
		overflow := emit.YMM(build.VPSRLQ, operand.U8(limbBits), value[(limb+limbCount-1)%limbCount])
		if limb == 0 {
			build.VPMULUDQ(k.GetConstant(foldFactor), overflow, overflow)
		}
		build.VMOVDQU(emit.YMM(build.VPADDQ, overflow, emit.MaskYMM(k.GetConstant(limbMask), value[limb])), destination.Offset(limb*vectorBytes))
	}
}

func (*avx2Kernel) emitSum(a, b, _ operand.Mem) (result element) {
	for limb := range result {
		result[limb] = emit.YMM(build.VPADDQ, b.Offset(limb*vectorBytes), emit.LoadYMM(a.Offset(limb*vectorBytes)))
	}
	return result
}

func (k *avx2Kernel) emitDifference(a, b, _ operand.Mem) (result element) {
	for limb := range result {
		result[limb] = emit.YMM(build.VPSUBQ, b.Offset(limb*vectorBytes), emit.YMM(build.VPADDQ, k.GetConstant(getBias(limb)), emit.LoadYMM(a.Offset(limb*vectorBytes))))
	}
	return result
}

func (k *avx2Kernel) convertElement(source operand.Mem) (result element) {
	for limb := range result {
		result[limb] = k.ConvertLimb(emit.LoadYMM(source.Offset(limb * vectorBytes)))
	}
	return result
}

// addTerm treats a nil sum as zero.
func addTerm(sum, term reg.VecVirtual) reg.VecVirtual {
	if sum == nil {
		return term
	}
	return emit.YMM(build.VPADDQ, sum, term)
}

// sumColumn sums the results of MultiplyLimbs for the limbs whose indices add up to column. If a and b are one
// operand, it computes each cross term once.
func (k *avx2Kernel) sumColumn(a, b element, column int) (negatedLowSum, highSum reg.VecVirtual) {
	addProducts := func(isSelected func(i, j int) bool) {
		visitPairs(func(i, j int) bool { return i+j == column && isSelected(i, j) }, func(i, j int) {
			negatedLow, high := k.MultiplyLimbs(a[i], b[j])
			negatedLowSum, highSum = addTerm(negatedLowSum, negatedLow), addTerm(highSum, high)
		})
	}
	if a == b {
		addProducts(func(i, j int) bool { return i < j })
		negatedLowSum, highSum = addTerm(negatedLowSum, negatedLowSum), addTerm(highSum, highSum)
	}
	addProducts(func(i, j int) bool { return a != b || i == j })
	return negatedLowSum, highSum
}

// emitProduct returns a * b + biasFactor * p without a carry. The bias exceeds the negative low halves.
func (k *avx2Kernel) emitProduct(aSource, bSource, spill operand.Mem) (result element) {
	a := k.convertElement(aSource)
	b := a
	if bSource != aSource {
		b = k.convertElement(bSource)
	}
	value := emit.LoadYMM(k.GetConstant(0))
	for column := range 2 * limbCount {
		negatedLow, high := k.sumColumn(a, b, column)
		if negatedLow != nil {
			build.VPSUBQ(negatedLow, value, value)
		}
		if spilled := spill.Offset(column % limbCount * emit.YMMBytes); column < limbCount {
			offset := emit.ComputeColumnOffset(column, limbCount, 2) + foldFactor*emit.ComputeColumnOffset(column+limbCount, limbCount, 2)
			build.VMOVDQU(emit.YMM(build.VPADDQ, k.GetConstant(getBias(column)-offset), value), spilled)
		} else { // foldFactor is 1 + 2 + 16.
			multiple := addTerm(addTerm(value, value), emit.YMM(build.VPSLLQ, operand.U8(4), value))
			result[column-limbCount] = addTerm(multiple, emit.YMM(build.VPADDQ, spilled, value))
		}
		value = addTerm(high, high)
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
	spill := emit.AllocateAligned(limbCount * emit.YMMBytes)
	for _, offset := range []int{0, emit.YMMBytes} {
		k.storeCarried(result.Offset(offset), operation(a.Offset(offset), b.Offset(offset), spill))
	}
	emit.EndFunction()
}

func generateAVX2Kernels() {
	k := &avx2Kernel{emit.NewAVX2()}
	k.generateKernel("addElementsAVX2", "result, a, b", "b", k.emitSum)
	k.generateKernel("subtractElementsAVX2", "result, a, b", "b", k.emitDifference)
	k.generateKernel("multiplyElementsAVX2", "result, a, b", "b", k.emitProduct)
	k.generateKernel("squareElementAVX2", "result, a", "a", k.emitProduct)
}
