package main

import (
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// sumParameters names the words of the parameters (result *T, factors ...*T).
const sumParameters = "result, factors_base, factors_len, factors_cap"

// columns accumulates double-width products. A product or a reduction adds less than 2^56 to a column,
// so a sum of 16 products does not overflow a signed word.
type columns [2 * limbCount]reg.VecVirtual

func newColumns() (result columns) {
	for index := range result {
		result[index] = emit.ZeroVector()
	}
	return result
}

// addRow adds limbs * multiplier, starting at firstColumn. IFMA ignores operand bits above bit 51.
func (c columns) addRow(firstColumn int, limbs []reg.VecVirtual, multiplier reg.VecVirtual) {
	for index, limb := range limbs {
		build.VPMADD52LUQ(limb, multiplier, c[firstColumn+index])
	}
	for index, limb := range limbs {
		build.VPMADD52HUQ(limb, multiplier, c[firstColumn+index+1])
	}
}

// computeNegatedInverse returns -1/modulus modulo 2^52.
func computeNegatedInverse(modulus *big.Int) uint64 {
	return 1<<limbBits - new(big.Int).ModInverse(modulus, big.NewInt(1<<limbBits)).Uint64()
}

// computeRealBias returns 2^390 * p. It exceeds 16 products of 4p^2 each, so it makes the real part of a sum positive.
func computeRealBias(modulus *big.Int) *big.Int { return new(big.Int).Lsh(modulus, 390) }

// reduceColumns returns value / 2^416 modulo p by Montgomery reduction. For a value in [0, 2^391 * p),
// the result is below (1 + 2^-25) * p. Single columns may be negative.
func (f field) reduceColumns(value columns) []reg.VecVirtual {
	negatedInverse := emit.BroadcastConstant(computeNegatedInverse(f.modulus))
	for row := range limbCount {
		multiplier := emit.ZeroVector()
		build.VPMADD52LUQ(negatedInverse, value[row], multiplier)
		for limb := range limbCount {
			build.VPMADD52LUQ_BCST(f.modulusLimbs.Offset(8*limb), multiplier, value[row+limb])
			build.VPMADD52HUQ_BCST(f.modulusLimbs.Offset(8*limb), multiplier, value[row+limb+1])
		}
		addCarry(value[row], value[row+1])
	}
	return normalizeLimbs(value[limbCount:])
}

// limbLoader loads one limb of a factor. previous is its result for the next lower limb.
type limbLoader func(factor operand.Mem, limb int, previous reg.VecVirtual) reg.VecVirtual

func loadRealLimb(factor operand.Mem, limb int, _ reg.VecVirtual) reg.VecVirtual {
	return emit.Vector(build.VMOVDQU64, getLimb(factor, limb))
}

func loadImaginaryLimb(factor operand.Mem, limb int, _ reg.VecVirtual) reg.VecVirtual {
	return loadRealLimb(factor.Offset(elementBytes), limb, nil)
}

func loadComponentSumLimb(factor operand.Mem, limb int, previous reg.VecVirtual) reg.VecVirtual {
	sum := emit.Vector(build.VPADDQ, getLimb(factor, limb), loadImaginaryLimb(factor, limb, nil))
	if limb > 0 {
		addCarry(previous, sum)
	}
	return sum
}

// emitPairLoop repeats the code of emitBody for consecutive pairs of the factors parameter.
func emitPairLoop(label string, emitBody func(a, b operand.Mem)) {
	pair, remainingCount := emit.LoadPointer("factors_base"), emit.LoadParameter("factors_len")
	build.Label(label)
	a, b := operand.Mem{Base: build.GP64()}, operand.Mem{Base: build.GP64()}
	build.MOVQ(pair, a.Base)
	build.MOVQ(pair.Offset(8), b.Base)
	emitBody(a, b)
	build.ADDQ(operand.U8(16), pair.Base)
	build.SUBQ(operand.U8(2), remainingCount)
	build.JG(operand.LabelRef(label))
}

// accumulateProducts sums the products of consecutive pairs of the factors parameter.
func accumulateProducts(label string, loadLimb limbLoader) columns {
	sum := newColumns()
	emitPairLoop(label, func(a, b operand.Mem) {
		var multiplicand element
		var current reg.VecVirtual
		for limb := range limbCount {
			current = loadLimb(a, limb, current)
			multiplicand[limb] = current
		}
		for limb := range limbCount {
			current = loadLimb(b, limb, current)
			sum.addRow(limb, multiplicand[:], current)
		}
	})
	return sum
}

func (f field) generateSumProducts() {
	emit.BeginFunction("sumProductsIFMA", sumParameters)
	storeLimbs(emit.LoadPointer("result"), f.reduceColumns(accumulateProducts("loop", loadRealLimb)))
	emit.EndFunction()
}

// generateSumFp2Products applies Karatsuba's method to whole sums, so n products in Fp2 take 3n
// multiplications and 2 reductions.
func (f field) generateSumFp2Products() {
	bias := declareLimbs("biasLimbs", new(big.Int).Rsh(computeRealBias(f.modulus), topLimb*limbBits))
	emit.BeginFunction("sumFp2ProductsIFMA", sumParameters)
	crossColumns, realColumns := emit.AllocateAligned(2*elementBytes), emit.AllocateAligned(2*elementBytes)
	sum := accumulateProducts("componentSums", loadComponentSumLimb)
	storeLimbs(crossColumns, sum[:])
	sum = accumulateProducts("realParts", loadRealLimb)
	storeLimbs(realColumns, sum[:])
	sum = accumulateProducts("imaginaryParts", loadImaginaryLimb)
	for index, column := range sum {
		realColumn, crossColumn := loadRealLimb(realColumns, index, nil), loadRealLimb(crossColumns, index, nil)
		build.VPSUBQ(emit.Vector(build.VPADDQ, column, realColumn), crossColumn, crossColumn)
		build.VMOVDQU64(crossColumn, getLimb(crossColumns, index))
		build.VPSUBQ(column, realColumn, column)
	}
	for limb := range limbCount {
		build.VPADDQ_BCST(bias.Offset(8*limb), sum[topLimb+limb], sum[topLimb+limb])
	}
	result := emit.LoadPointer("result")
	storeLimbs(result, f.reduceColumns(sum))
	for index := range sum {
		sum[index] = loadRealLimb(crossColumns, index, nil)
	}
	storeLimbs(result.Offset(elementBytes), f.reduceColumns(sum))
	emit.EndFunction()
}

func (f field) generateSquareElement() {
	emit.BeginFunction("squareElementIFMA", "result, a")
	value, square := loadElement(emit.LoadPointer("a")), newColumns()
	for limb := range topLimb {
		square.addRow(2*limb+1, value[limb+1:], value[limb])
	}
	for _, column := range square {
		build.VPADDQ(column, column, column)
	}
	for limb := range limbCount {
		square.addRow(2*limb, value[limb:limb+1], value[limb])
	}
	storeLimbs(emit.LoadPointer("result"), f.reduceColumns(square))
	emit.EndFunction()
}
