package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	halfLaneCount    = laneCount / 2
	halfElementBytes = limbCount * emit.YMMBytes
)

// halfElement is 4 field elements, with each limb in a register or in memory. Limb bounds:
//
//	reduced: below 2^52; carry returns limbs below 2^51 + 2^18
//	product: from 900 * 2^51 to 1600 * 2^51, the result of multiply
//
// The largest value passed to carry is twice a product plus the bias of subtract, below 5248 * 2^51 < 2^64.
type halfElement struct {
	limbs   [limbCount]operand.Op
	isFloat bool // Only multiply accepts such an element.
}

// avx2Kernel emits the kernels for processors with AVX2 and FMA, which process an element in two halves of 4 lanes.
// There are only 16 registers, so products stay on the stack.
type avx2Kernel struct {
	emit.AVX2
	stack     operand.Mem
	freeBytes int
}

// getBias returns one limb of biasFactor * p.
func getBias(limb int) uint64 {
	if limb == 0 {
		return biasFactor * (1<<limbBits - foldFactor)
	}
	return biasFactor * limbMask
}

// beginFunction reserves stack space for slotCount half elements.
func (k *avx2Kernel) beginFunction(name, parameterNames string, slotCount int) {
	emit.BeginFunction(name, parameterNames)
	k.stack, k.freeBytes = emit.AllocateAligned(slotCount*halfElementBytes), slotCount*halfElementBytes
}

func (k *avx2Kernel) pushLimb(value operand.Op) operand.Mem {
	if k.freeBytes -= emit.YMMBytes; k.freeBytes < 0 {
		panic("the function's slotCount is too low")
	}
	build.VMOVDQU(value, k.stack.Offset(k.freeBytes))
	return k.stack.Offset(k.freeBytes)
}

func loadRegister(value operand.Op) reg.VecVirtual {
	if register, isRegister := value.(reg.VecVirtual); isRegister {
		return register
	}
	return emit.LoadYMM(value)
}

func mapLimbs(compute func(limb int) operand.Op) (result halfElement) {
	for limb := range result.limbs {
		result.limbs[limb] = compute(limb)
	}
	return result
}

func (*avx2Kernel) load(source operand.Mem) halfElement {
	return mapLimbs(func(limb int) operand.Op { return source.Offset(limb * vectorBytes) })
}

func (*avx2Kernel) store(destination operand.Mem, value halfElement) {
	for limb, source := range value.limbs {
		build.VMOVDQU(source, destination.Offset(limb*vectorBytes))
	}
}

func (k *avx2Kernel) spill(value halfElement) (reload func() halfElement) {
	spilled := mapLimbs(func(limb int) operand.Op { return k.pushLimb(k.convertLimb(value, limb)) })
	spilled.isFloat = true
	return func() halfElement { return spilled }
}

func (*avx2Kernel) add(a, b halfElement) halfElement {
	return mapLimbs(func(limb int) operand.Op { return emit.YMM(build.VPADDQ, b.limbs[limb], loadRegister(a.limbs[limb])) })
}

// subtract returns a + 2 * biasFactor * p - b. b must be within the product bound.
func (k *avx2Kernel) subtract(a, b halfElement) halfElement {
	return mapLimbs(func(limb int) operand.Op {
		return emit.YMM(build.VPSUBQ, b.limbs[limb], emit.YMM(build.VPADDQ, k.GetConstant(2*getBias(limb)), loadRegister(a.limbs[limb])))
	})
}

// carry is kernel.carry.
func (k *avx2Kernel) carry(value halfElement) halfElement {
	splitLimb := func(limb int) (low, overflow reg.VecVirtual) {
		source := loadRegister(value.limbs[limb])
		return emit.MaskYMM(k.GetConstant(limbMask), source), emit.YMM(build.VPSRLQ, operand.U8(limbBits), source)
	}
	lastLow, overflow := splitLimb(limbCount - 1)
	build.VPMULUDQ(k.GetConstant(foldFactor), overflow, overflow)
	return mapLimbs(func(limb int) operand.Op {
		low, incoming := lastLow, overflow
		if limb < limbCount-1 {
			low, overflow = splitLimb(limb)
		}
		return emit.YMM(build.VPADDQ, incoming, low)
	})
}

func (k *avx2Kernel) convertLimb(value halfElement, limb int) operand.Op {
	if value.isFloat {
		return value.limbs[limb]
	}
	return k.ConvertLimb(loadRegister(value.limbs[limb]))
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
func (k *avx2Kernel) sumColumn(a, b halfElement, column int) (negatedLowSum, highSum reg.VecVirtual) {
	addProducts := func(isSelected func(i, j int) bool) {
		visitPairs(func(i, j int) bool { return i+j == column && isSelected(i, j) }, func(i, j int) {
			negatedLow, high := k.MultiplyLimbs(a.limbs[i], loadRegister(b.limbs[j]))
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

// multiply returns a * b + biasFactor * p for reduced operands. The bias exceeds the negative low halves.
func (k *avx2Kernel) multiply(a, b halfElement) (result halfElement) {
	left := mapLimbs(func(limb int) operand.Op { return k.convertLimb(a, limb) })
	right := left
	if b != a {
		right = mapLimbs(func(limb int) operand.Op { return loadRegister(k.convertLimb(b, limb)) })
	}
	var value reg.VecVirtual // Starts each column with the high halves of the previous one.
	for column := range 2 * limbCount {
		if column < limbCount {
			offset := emit.ComputeColumnOffset(column, limbCount, 2) + foldFactor*emit.ComputeColumnOffset(column+limbCount, limbCount, 2)
			value = addTerm(value, emit.LoadYMM(k.GetConstant(getBias(column)-offset)))
		}
		negatedLow, high := k.sumColumn(left, right, column)
		if negatedLow != nil {
			build.VPSUBQ(negatedLow, value, value)
		}
		if column < limbCount {
			result.limbs[column] = k.pushLimb(value)
		} else { // foldFactor is 1 + 2 + 16.
			low, multiple := result.limbs[column-limbCount], addTerm(addTerm(value, value), emit.YMM(build.VPSLLQ, operand.U8(4), value))
			build.VMOVDQU(addTerm(multiple, emit.YMM(build.VPADDQ, low, value)), low)
		}
		value = addTerm(high, high)
	}
	return result
}

// emitForHalves emits body once, in a loop that advances pointers from the first half of the lanes to the second.
func emitForHalves(body func(), pointers ...operand.Mem) {
	count := build.GP64()
	build.MOVQ(operand.U32(2), count)
	build.Label("half")
	body()
	for _, pointer := range pointers {
		build.ADDQ(operand.U8(emit.YMMBytes), pointer.Base)
	}
	build.DECQ(count)
	build.JG(operand.LabelRef("half"))
	emit.EndFunction()
}

func (k *avx2Kernel) generateBinaryKernel(name string, operation func(a, b halfElement) halfElement) {
	k.beginFunction(name, "result, a, b", 1)
	result, a, b := emit.LoadPointer("result"), emit.LoadPointer("a"), emit.LoadPointer("b")
	emitForHalves(func() { k.store(result, k.carry(operation(k.load(a), k.load(b)))) }, result, a, b)
}

// generateSquarePair interleaves the four half elements, because one chain alone is bound by instruction latency.
func (k *avx2Kernel) generateSquarePair() {
	k.beginFunction("squarePairAVX2", "result, a, count", 4)
	result, source, count := emit.LoadPointer("result"), emit.LoadPointer("a"), emit.LoadParameter("count")
	build.Label("loop")
	for _, offset := range []int{0, emit.YMMBytes, elementBytes, elementBytes + emit.YMMBytes} {
		value := k.load(source.Offset(offset))
		k.store(result.Offset(offset), k.carry(k.multiply(value, value)))
	}
	build.MOVQ(result.Base, source.Base)
	build.DECQ(count)
	build.JG(operand.LabelRef("loop"))
	emit.EndFunction()
}

func (k *avx2Kernel) generateAddPoints() {
	k.beginFunction("addPointsAVX2", "result, p, q", 13)
	result, p, q := emit.LoadPointer("result"), emit.LoadPointer("p"), emit.LoadPointer("q")
	twoD := mapLimbs(func(limb int) operand.Op { return k.GetFloat(float64(getTwoD(limb))) })
	twoD.isFloat = true
	emitForHalves(func() { emitAddition(k, result, p, newExtendedAddend(k, q, func() halfElement { return twoD })) }, result, p, q)
}

// generateClassifyLanes follows edbatch.limbs.encode.
func (k *avx2Kernel) generateClassifyLanes() {
	build.TEXT("classifyLanesAVX2", 0, "func(a uintptr) (zeroMask, oddMask uint64)")
	source, masks := emit.LoadPointer("a"), [2]reg.GPVirtual{build.GP64(), build.GP64()}
	for _, mask := range masks {
		build.MOVQ(operand.U32(0), mask)
	}
	for half := 1; half >= 0; half-- {
		value := k.load(source.Offset(half * emit.YMMBytes))
		propagateCarries := func(overflow reg.VecVirtual) (sums [limbCount]reg.VecVirtual, high reg.VecVirtual) {
			high = emit.YMM(build.VPMULUDQ, k.GetConstant(foldFactor), overflow)
			for limb := range sums {
				sums[limb] = emit.YMM(build.VPADDQ, value.limbs[limb], high)
				high = emit.YMM(build.VPSRLQ, operand.U8(limbBits), sums[limb])
			}
			return sums, high
		}
		_, overflow := propagateCarries(emit.LoadYMM(k.GetConstant(0)))
		_, quotient := propagateCarries(emit.YMM(build.VPADDQ, k.GetConstant(1), overflow))
		sums, _ := propagateCarries(quotient)
		union := sums[0]
		for _, sum := range sums[1:] {
			union = emit.YMM(build.VORPD, sum, union)
		}
		isZero := emit.YMM(build.VPCMPEQQ, k.GetConstant(0), emit.MaskYMM(k.GetConstant(limbMask), union))
		for index, signs := range []reg.VecVirtual{isZero, emit.YMM(build.VPSLLQ, operand.U8(63), sums[0])} {
			bits := build.GP64()
			build.VMOVMSKPD(signs, bits.As32())
			build.SHLQ(operand.U8(halfLaneCount), masks[index])
			build.ORQ(bits, masks[index])
		}
	}
	build.Store(masks[0], build.Return("zeroMask"))
	build.Store(masks[1], build.Return("oddMask"))
	emit.EndFunction()
}

func generateAVX2Kernels() {
	k := &avx2Kernel{AVX2: emit.NewAVX2()}
	k.generateBinaryKernel("addElementsAVX2", k.add)
	k.generateBinaryKernel("subtractElementsAVX2", k.subtract)
	k.generateBinaryKernel("multiplyElementsAVX2", k.multiply)
	k.generateSquarePair()
	k.generateAddPoints()
	k.generateLoadBuckets()
	k.generateAccumulateAddends()
	k.generateClassifyLanes()
}
