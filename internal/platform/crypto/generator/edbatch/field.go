package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	laneCount    = 8
	limbCount    = 5
	limbBits     = 51
	limbMask     = 1<<limbBits - 1
	vectorBytes  = 8 * laneCount
	elementBytes = limbCount * vectorBytes
	// foldFactor is 2^255 modulo p.
	foldFactor = 19
	// biasFactor is the multiple of p that subtract adds, so that no limb underflows.
	biasFactor = 1024
)

// element is 8 field elements in registers, one register per limb. Limb bounds:
//
//	reduced: below 2^52, the operand width of IFMA; carry returns limbs below 2^51 + 2^18
//	product: below 534 * 2^51, the result of multiply and square
//
// The largest value passed to carry is two products plus the bias, below 2092 * 2^51 < 2^63.
type element [limbCount]reg.VecVirtual

// kernel emits field arithmetic and holds the constants that stay in registers for one function.
type kernel struct {
	limbMask, foldFactor reg.VecVirtual
}

func newKernel() *kernel {
	return &kernel{limbMask: emit.BroadcastConstant(limbMask), foldFactor: emit.BroadcastConstant(foldFactor)}
}

func loadElement(source operand.Mem) (result element) {
	for limb := range result {
		result[limb] = emit.Vector(build.VMOVDQU64, source.Offset(limb*vectorBytes))
	}
	return result
}

func storeElement(destination operand.Mem, value element) {
	for limb := range value {
		build.VMOVDQU64(value[limb], destination.Offset(limb*vectorBytes))
	}
}

func (*kernel) load(source operand.Mem) element { return loadElement(source) }

func (*kernel) store(destination operand.Mem, value element) { storeElement(destination, value) }

func (*kernel) spill(value element) (reload func() element) {
	slot := emit.AllocateAligned(elementBytes)
	storeElement(slot, value)
	return func() element { return loadElement(slot) }
}

// add returns a + b without a carry.
func (*kernel) add(a, b element) (result element) {
	for limb := range result {
		result[limb] = emit.Vector(build.VPADDQ, a[limb], b[limb])
	}
	return result
}

// subtract returns a + biasFactor * p - b without a carry. b must be within the product bound.
func (*kernel) subtract(a, b element) (result element) {
	bias := emit.BroadcastConstant(getBias(0))
	for limb := range result {
		if limb == 1 {
			bias = emit.BroadcastConstant(getBias(limb))
		}
		result[limb] = emit.Vector(build.VPSUBQ, b[limb], emit.Vector(build.VPADDQ, a[limb], bias))
	}
	return result
}

// carry reduces limbs of up to 64 bits. All five carries are independent of each other.
func (k *kernel) carry(value element) (result element) {
	for limb := range result {
		result[limb] = emit.Vector(build.VPANDQ, k.limbMask, value[limb])
	}
	for limb := range result {
		overflow := emit.Vector(build.VPSRLQ, operand.U8(limbBits), value[limb])
		if limb == limbCount-1 {
			build.VPMADD52LUQ(k.foldFactor, overflow, result[0])
		} else {
			build.VPADDQ(overflow, result[limb+1], result[limb+1])
		}
	}
	return result
}

// columns accumulates a double-width product. IFMA splits a limb product at bit 52 and the radix is
// 2^51, so a high half has weight 2 in the next column.
type columns [2 * limbCount]reg.VecVirtual

// getAccumulator returns the register of a column, which is zeroed at its first use.
func (c *columns) getAccumulator(index int) reg.VecVirtual {
	if c[index] == nil {
		c[index] = emit.ZeroVector()
	}
	return c[index]
}

// addLowHalves adds the low half of a[i] * b[j] for each selected pair of limbs.
func (c *columns) addLowHalves(a, b element, isSelected func(i, j int) bool) {
	visitPairs(isSelected, func(i, j int) { build.VPMADD52LUQ(a[i], b[j], c.getAccumulator(i+j)) })
}

// addHighHalves adds the high half of a[i] * b[j] for each selected pair, then doubles every column.
func (c *columns) addHighHalves(a, b element, isSelected func(i, j int) bool) {
	visitPairs(isSelected, func(i, j int) { build.VPMADD52HUQ(a[i], b[j], c.getAccumulator(i+j+1)) })
	for _, column := range c {
		if column != nil {
			build.VPADDQ(column, column, column)
		}
	}
}

func visitPairs(isSelected func(i, j int) bool, visit func(i, j int)) {
	for i := range limbCount {
		for j := range limbCount {
			if isSelected(i, j) {
				visit(i, j)
			}
		}
	}
}

// foldColumns reduces ten columns to five. Limb 0 is the largest: (1 + 19 * 14) * 2^52 = 534 * 2^51.
func (k *kernel) foldColumns(product *columns) (result element) {
	for limb := range result {
		folded := emit.Vector(build.VPMULLQ, k.foldFactor, product[limb+limbCount])
		result[limb] = emit.Vector(build.VPADDQ, folded, product[limb])
	}
	return result
}

// multiply returns a * b without a carry. Both operands must be reduced.
func (k *kernel) multiply(a, b element) element {
	isAnyPair := func(_, _ int) bool { return true }
	var product columns
	product.addHighHalves(a, b, isAnyPair)
	product.addLowHalves(a, b, isAnyPair)
	return k.foldColumns(&product)
}

// square returns a * a without a carry. A doubled limb would exceed 52 bits, so the cross terms are
// accumulated first and get their factor 2 from the doubling after the diagonal's high halves.
func (k *kernel) square(a element) element {
	isCrossTerm := func(i, j int) bool { return i < j }
	isDiagonal := func(i, j int) bool { return i == j }
	var product columns
	product.addHighHalves(a, a, isCrossTerm)
	product.addLowHalves(a, a, isCrossTerm)
	product.addHighHalves(a, a, isDiagonal)
	product.addLowHalves(a, a, isDiagonal)
	return k.foldColumns(&product)
}

func generateBinaryKernel(name string, operation func(k *kernel, a, b element) element) {
	emit.BeginFunction(name, "result, a, b")
	k := newKernel()
	a, b := loadElement(emit.LoadPointer("a")), loadElement(emit.LoadPointer("b"))
	storeElement(emit.LoadPointer("result"), k.carry(operation(k, a, b)))
	emit.EndFunction()
}

// generateSquarePair emits two independent chains, because one alone is bound by instruction latency.
func generateSquarePair() {
	emit.BeginFunction("squarePairIFMA", "result, a, count")
	k, source, count := newKernel(), emit.LoadPointer("a"), emit.LoadParameter("count")
	values := []element{loadElement(source), loadElement(source.Offset(elementBytes))}
	build.Label("loop")
	for _, value := range values {
		for limb, squared := range k.carry(k.square(value)) {
			build.VMOVDQA64(squared, value[limb])
		}
	}
	build.DECQ(count)
	build.JG(operand.LabelRef("loop"))
	for index, value := range values {
		storeElement(emit.LoadPointer("result").Offset(index*elementBytes), value)
	}
	emit.EndFunction()
}

// reduceFully returns the canonical value: below p, with limbs below 2^51.
func (k *kernel) reduceFully(value element) element {
	// After a carry, value < 2p, so floor(value / p) = (value + 19) >> 255.
	value = k.carry(value)
	quotient := k.foldFactor
	for _, limb := range value {
		quotient = emit.Vector(build.VPSRLQ, operand.U8(limbBits), emit.Vector(build.VPADDQ, limb, quotient))
	}
	overflow := emit.Vector(build.VPMULLQ, k.foldFactor, quotient)
	for index, limb := range value {
		build.VPADDQ(overflow, limb, limb)
		if index < limbCount-1 {
			build.VPSRLQ(operand.U8(limbBits), limb, overflow)
		}
		build.VPANDQ(k.limbMask, limb, limb)
	}
	return value
}

func generateClassifyLanes() {
	build.TEXT("classifyLanesIFMA", 0, "func(a uintptr) (zeroMask, oddMask uint64)")
	value := newKernel().reduceFully(loadElement(emit.LoadPointer("a")))
	union := value[0]
	for _, limb := range value[1:] {
		union = emit.Vector(build.VPORQ, limb, union)
	}
	mask, bits := build.K(), build.GP64()
	build.VPTESTNMQ(union, union, mask)
	build.KMOVB(mask, bits.As32())
	build.Store(bits, build.Return("zeroMask"))
	build.VPTESTMQ(value[0], emit.BroadcastConstant(1), mask)
	build.KMOVB(mask, bits.As32())
	build.Store(bits, build.Return("oddMask"))
	emit.EndFunction()
}

func generateCopyLanes() {
	emit.BeginFunction("copyLanesIFMA", "result, a, laneMask")
	result, source, mask := emit.LoadPointer("result"), emit.LoadPointer("a"), build.K()
	build.KMOVB(emit.LoadParameter("laneMask").(reg.GPVirtual).As32(), mask)
	value := loadElement(result)
	for limb := range value {
		build.VMOVDQU64(source.Offset(limb*vectorBytes), mask, value[limb])
	}
	storeElement(result, value)
	emit.EndFunction()
}
