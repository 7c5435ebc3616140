package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const columnCount = 2 * limbCount

func (f avx2Field) convertLowBits(value reg.VecVirtual) reg.VecVirtual {
	return f.ConvertLimb(emit.MaskYMM(f.GetConstant(limbMask), value))
}

// convertFactor passes each floating-point limb of the sum of the elements at componentOffsets to use.
func (f avx2Field) convertFactor(factor operand.Mem, componentOffsets []int, use func(limb int, value reg.VecVirtual)) {
	var previous reg.VecVirtual
	for limb := range limbCount {
		value := emit.LoadYMM(getLimb(factor, limb).Offset(componentOffsets[0]))
		if len(componentOffsets) == 1 {
			use(limb, f.ConvertLimb(value))
			continue
		}
		build.VPADDQ(getLimb(factor, limb).Offset(componentOffsets[1]), value, value)
		if limb > 0 {
			build.VPADDQ(emit.YMM(build.VPSRLQ, operand.U8(limbBits), previous), value, value)
		}
		use(limb, f.convertLowBits(value))
		previous = value
	}
}

// accumulateProducts returns new columns with getInitial plus the products of consecutive pairs of the factors parameter.
func (f avx2Field) accumulateProducts(label string, getInitial func(column int) uint64, componentOffsets ...int) operand.Mem {
	sums, converted := emit.AllocateAligned(columnCount*vectorBytes), emit.AllocateAligned(limbCount*emit.YMMBytes)
	for column := range columnCount {
		initial := emit.LoadYMM(f.GetConstant(getInitial(column)))
		build.VMOVUPD(initial, getLimb(sums, column))
		build.VMOVUPD(initial, getLimb(sums, column).Offset(emit.YMMBytes))
	}
	emitPairLoop(label, func(a, b operand.Mem) {
		emitLoop(label+"Halves", emit.YMMBytes, vectorBytes, func(half reg.Register) {
			var multiplicand element
			f.convertFactor(addOffset(b, half), componentOffsets, func(limb int, value reg.VecVirtual) {
				build.VMOVUPD(value, converted.Offset(limb*emit.YMMBytes))
			})
			f.convertFactor(addOffset(a, half), componentOffsets, func(limb int, value reg.VecVirtual) { multiplicand[limb] = value })
			f.addProduct(addOffset(sums, half), multiplicand, converted)
		})
	})
	return sums
}

// addProduct works column by column, so that two registers hold all partial sums.
func (f avx2Field) addProduct(sums operand.Mem, a element, b operand.Mem) {
	loadColumn := func(column int) reg.VecVirtual {
		return emit.YMM(build.VPADDQ, f.GetConstant(getColumnCorrection(column)), emit.LoadYMM(getLimb(sums, column)))
	}
	current := loadColumn(0)
	for column := range columnCount - 1 {
		next := loadColumn(column + 1)
		for limb := max(column-topLimb, 0); limb <= min(column, topLimb); limb++ {
			negatedLow, high := f.MultiplyLimbs(b.Offset((column-limb)*emit.YMMBytes), a[limb])
			build.VPADDQ(high, next, next)
			build.VPSUBQ(negatedLow, current, current)
		}
		build.VMOVUPD(current, getLimb(sums, column))
		current = next
	}
	build.VMOVUPD(current, getLimb(sums, columnCount-1))
}

// getColumnCorrection cancels the constants that one product adds to column.
func getColumnCorrection(column int) uint64 { return -emit.ComputeColumnOffset(column, limbCount, 1) }

// reduceColumns follows field.reduceColumns, and stores consecutive elements in the result parameter. Each row
// depends on the previous one, so the halves of all values take their steps together. Each column must already
// include getColumnCorrection for the product with p.
func (f avx2Field) reduceColumns(values ...operand.Mem) {
	emitLoop("rows", vectorBytes, elementBytes, func(row reg.Register) {
		var halves []operand.Mem
		var quotients []reg.VecVirtual
		for _, value := range values {
			first := addOffset(value, row)
			halves = append(halves, first, first.Offset(emit.YMMBytes))
		}
		for _, half := range halves {
			negatedLow, _ := f.MultiplyLimbs(f.GetFloat(float64(1<<limbBits-computeNegatedInverse(f.modulus))), f.convertLowBits(emit.LoadYMM(half)))
			// The constant of negatedLow is 2^51 modulo 2^52. It cancels the column's correction for this row's product.
			quotients = append(quotients, f.convertLowBits(negatedLow))
		}
		for index, half := range halves {
			f.addModulusMultiple(half, quotients[index])
		}
	})
	emitLoop("results", emit.YMMBytes, vectorBytes, func(half reg.Register) {
		for index, value := range values {
			sums, result := addOffset(value, half), addOffset(emit.LoadPointer("result").Offset(index*elementBytes), half)
			f.storeNormalized(result, func(limb int) reg.VecVirtual { return emit.LoadYMM(getLimb(sums, limbCount+limb)) })
		}
	})
}

// addModulusMultiple adds quotient * p to the columns from sums on, and carries the first into the second.
func (f avx2Field) addModulusMultiple(sums operand.Mem, quotient reg.VecVirtual) {
	current := emit.LoadYMM(sums)
	for limb := range limbCount {
		negatedLow, high := f.MultiplyLimbs(f.GetFloat(float64(extractLimb(f.modulus, limb))), quotient)
		next := emit.YMM(build.VPADDQ, getLimb(sums, limb+1), high)
		build.VPSUBQ(negatedLow, current, current)
		if limb == 0 {
			build.VPADDQ(f.computeCarry(current), next, next)
		} else {
			build.VMOVUPD(current, getLimb(sums, limb))
		}
		current = next
	}
	build.VMOVUPD(current, getLimb(sums, limbCount))
}

func (f avx2Field) generateSumProducts() {
	emit.BeginFunction("sumProductsAVX2", sumParameters)
	f.reduceColumns(f.accumulateProducts("pairs", getColumnCorrection, 0))
	emit.EndFunction()
}

// generateSumFp2Products follows field.generateSumFp2Products. The initial values of the three sums leave the
// reduction's correction in both differences, and the bias in the real one.
func (f avx2Field) generateSumFp2Products() {
	getRealOffset := func(column int) uint64 {
		return getColumnCorrection(column) + extractLimb(computeRealBias(f.modulus), column)
	}
	getCrossOffset := func(column int) uint64 { return getColumnCorrection(column) + getRealOffset(column) }
	emit.BeginFunction("sumFp2ProductsAVX2", sumParameters)
	crossSums := f.accumulateProducts("componentSums", getCrossOffset, 0, elementBytes)
	realSums := f.accumulateProducts("realParts", getRealOffset, 0)
	imaginarySums := f.accumulateProducts("imaginaryParts", func(int) uint64 { return 0 }, elementBytes)
	for offset := 0; offset < columnCount*vectorBytes; offset += emit.YMMBytes {
		realSum, imaginarySum := emit.LoadYMM(realSums.Offset(offset)), emit.LoadYMM(imaginarySums.Offset(offset))
		cross := emit.YMM(build.VPSUBQ, emit.YMM(build.VPADDQ, imaginarySum, realSum), emit.LoadYMM(crossSums.Offset(offset)))
		build.VMOVUPD(cross, crossSums.Offset(offset))
		build.VMOVUPD(emit.YMM(build.VPSUBQ, imaginarySum, realSum), realSums.Offset(offset))
	}
	f.reduceColumns(realSums, crossSums)
	emit.EndFunction()
}
