package main

import (
	"math"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// Two fused multiply-adds that round toward zero split the product of 52-bit integers exactly:
//
//	high = a*b + 2^104                  has floor(a*b / 2^52) as its mantissa, and
//	low  = a*b + (2^104 + 2^52 - high)  has a*b mod 2^52.
//
// Columns sum the bits of both as integers. computeExponentSum cancels their constant exponent fields.
const (
	lowOffset  = 1 << limbBits
	highOffset = 1 << (2 * limbBits)

	columnCount = 2 * limbCount
	// truncatingControl is the MXCSR value that masks all exceptions and rounds toward zero. Its inexact flag is
	// already set, because an instruction that sets it is slow.
	truncatingControl = 0x7fa0
)

// computeExponentSum returns the sum of the exponent fields that one multiplication of elements adds to column.
func computeExponentSum(column int) uint64 {
	countProducts := func(column int) uint64 { return uint64(min(column+1, columnCount-1-column)) }
	return countProducts(column)*math.Float64bits(lowOffset) + countProducts(column-1)*math.Float64bits(highOffset)
}

// multiplier emits the code of a kernel that multiplies.
type multiplier struct {
	avx2Field
	highOffset, bothOffsets reg.VecVirtual
}

// generateMultiplication restores the rounding mode before it returns. The runtime never preempts assembly code.
func (f avx2Field) generateMultiplication(name string, emitBody func(m multiplier)) {
	emit.BeginFunction(name, sumParameters)
	controls := build.AllocLocal(8)
	build.VSTMXCSR(controls)
	build.MOVL(operand.U32(truncatingControl), controls.Offset(4))
	build.VLDMXCSR(controls.Offset(4))
	emitBody(multiplier{f, loadHalf(f.getFloat(highOffset)), loadHalf(f.getFloat(highOffset + lowOffset))})
	build.VLDMXCSR(controls)
	emit.EndFunction()
}

func (f avx2Field) getFloat(value float64) operand.Mem { return f.getConstant(math.Float64bits(value)) }

// convertLimb returns a 52-bit integer as a floating-point number.
func (f avx2Field) convertLimb(limb reg.VecVirtual) reg.VecVirtual {
	return emitHalf(build.VSUBPD, f.getFloat(lowOffset), emitHalf(build.VORPD, f.getFloat(lowOffset), limb))
}

func (f avx2Field) convertLowBits(value reg.VecVirtual) reg.VecVirtual {
	return f.convertLimb(emitHalf(build.VANDPD, f.getConstant(limbMask), value))
}

func (m multiplier) multiplyLimbs(a operand.Op, b reg.VecVirtual) (low, high reg.VecVirtual) {
	high = loadHalf(m.highOffset)
	build.VFMADD231PD(a, b, high)
	low = emitHalf(build.VSUBPD, high, m.bothOffsets)
	build.VFMADD231PD(a, b, low)
	return low, high
}

// convertFactor passes each floating-point limb of the sum of the elements at componentOffsets to use.
func (m multiplier) convertFactor(factor operand.Mem, componentOffsets []int, use func(limb int, value reg.VecVirtual)) {
	var previous reg.VecVirtual
	for limb := range limbCount {
		value := loadHalf(getLimb(factor, limb).Offset(componentOffsets[0]))
		if len(componentOffsets) == 1 {
			use(limb, m.convertLimb(value))
			continue
		}
		build.VPADDQ(getLimb(factor, limb).Offset(componentOffsets[1]), value, value)
		if limb > 0 {
			build.VPADDQ(emitHalf(build.VPSRLQ, operand.U8(limbBits), previous), value, value)
		}
		use(limb, m.convertLowBits(value))
		previous = value
	}
}

// accumulateProducts returns new columns with getInitial plus the products of consecutive pairs of the factors parameter.
func (m multiplier) accumulateProducts(label string, getInitial func(column int) uint64, componentOffsets ...int) operand.Mem {
	sums, converted := emit.AllocateAligned(columnCount*vectorBytes), emit.AllocateAligned(limbCount*halfBytes)
	for column := range columnCount {
		initial := loadHalf(m.getConstant(getInitial(column)))
		build.VMOVUPD(initial, getLimb(sums, column))
		build.VMOVUPD(initial, getLimb(sums, column).Offset(halfBytes))
	}
	emitPairLoop(label, func(a, b operand.Mem) {
		emitLoop(label+"Halves", halfBytes, vectorBytes, func(half reg.Register) {
			var multiplicand element
			m.convertFactor(addOffset(b, half), componentOffsets, func(limb int, value reg.VecVirtual) {
				build.VMOVUPD(value, converted.Offset(limb*halfBytes))
			})
			m.convertFactor(addOffset(a, half), componentOffsets, func(limb int, value reg.VecVirtual) { multiplicand[limb] = value })
			m.addProduct(addOffset(sums, half), multiplicand, converted)
		})
	})
	return sums
}

// addProduct works column by column, so that two registers hold all partial sums.
func (m multiplier) addProduct(sums operand.Mem, a element, b operand.Mem) {
	loadColumn := func(column int) reg.VecVirtual {
		return emitHalf(build.VPSUBQ, m.getConstant(computeExponentSum(column)), loadHalf(getLimb(sums, column)))
	}
	current := loadColumn(0)
	for column := range columnCount - 1 {
		next := loadColumn(column + 1)
		for limb := max(column-topLimb, 0); limb <= min(column, topLimb); limb++ {
			low, high := m.multiplyLimbs(b.Offset((column-limb)*halfBytes), a[limb])
			build.VPADDQ(high, next, next)
			build.VPADDQ(low, current, current)
		}
		build.VMOVUPD(current, getLimb(sums, column))
		current = next
	}
	build.VMOVUPD(current, getLimb(sums, columnCount-1))
}

// getReductionOffset returns what reduceColumns expects to have been added to column.
func getReductionOffset(column int) uint64 { return -computeExponentSum(column) }

// reduceColumns follows field.reduceColumns, and stores consecutive elements in the result parameter. Each row
// depends on the previous one, so the halves of all values take their steps together.
func (m multiplier) reduceColumns(values ...operand.Mem) {
	emitLoop("rows", vectorBytes, elementBytes, func(row reg.Register) {
		var halves []operand.Mem
		var quotients []reg.VecVirtual
		for _, value := range values {
			first := addOffset(value, row)
			halves = append(halves, first, first.Offset(halfBytes))
		}
		for _, half := range halves {
			low, _ := m.multiplyLimbs(m.getFloat(float64(computeNegatedInverse(m.modulus))), m.convertLowBits(loadHalf(half)))
			quotients = append(quotients, emitHalf(build.VSUBPD, m.getFloat(lowOffset), low))
		}
		for index, half := range halves {
			m.addModulusMultiple(half, quotients[index])
		}
	})
	emitLoop("results", halfBytes, vectorBytes, func(half reg.Register) {
		for index, value := range values {
			sums, result := addOffset(value, half), addOffset(emit.LoadPointer("result").Offset(index*elementBytes), half)
			m.storeNormalized(result, func(limb int) reg.VecVirtual { return loadHalf(getLimb(sums, limbCount+limb)) })
		}
	})
}

// addModulusMultiple adds quotient * p to the columns from sums on, and carries the first into the second.
func (m multiplier) addModulusMultiple(sums operand.Mem, quotient reg.VecVirtual) {
	current := loadHalf(sums)
	for limb := range limbCount {
		low, high := m.multiplyLimbs(m.getFloat(float64(extractLimb(m.modulus, limb))), quotient)
		next := emitHalf(build.VPADDQ, getLimb(sums, limb+1), high)
		build.VPADDQ(low, current, current)
		if limb == 0 {
			build.VPADDQ(m.computeCarry(current), next, next)
		} else {
			build.VMOVUPD(current, getLimb(sums, limb))
		}
		current = next
	}
	build.VMOVUPD(current, getLimb(sums, limbCount))
}

func (f avx2Field) generateSumProducts() {
	f.generateMultiplication("sumProductsAVX2", func(m multiplier) {
		m.reduceColumns(m.accumulateProducts("pairs", getReductionOffset, 0))
	})
}

// generateSumFp2Products follows field.generateSumFp2Products. The initial values of the three sums leave the
// reduction's offset in both differences, and the bias in the real one.
func (f avx2Field) generateSumFp2Products() {
	getRealOffset := func(column int) uint64 { return getReductionOffset(column) + extractLimb(computeRealBias(f.modulus), column) }
	getCrossOffset := func(column int) uint64 { return getReductionOffset(column) + getRealOffset(column) }
	f.generateMultiplication("sumFp2ProductsAVX2", func(m multiplier) {
		crossSums := m.accumulateProducts("componentSums", getCrossOffset, 0, elementBytes)
		realSums := m.accumulateProducts("realParts", getRealOffset, 0)
		imaginarySums := m.accumulateProducts("imaginaryParts", func(int) uint64 { return 0 }, elementBytes)
		for offset := 0; offset < columnCount*vectorBytes; offset += halfBytes {
			realSum, imaginarySum := loadHalf(realSums.Offset(offset)), loadHalf(imaginarySums.Offset(offset))
			cross := emitHalf(build.VPSUBQ, emitHalf(build.VPADDQ, imaginarySum, realSum), loadHalf(crossSums.Offset(offset)))
			build.VMOVUPD(cross, crossSums.Offset(offset))
			build.VMOVUPD(emitHalf(build.VPSUBQ, imaginarySum, realSum), realSums.Offset(offset))
		}
		m.reduceColumns(realSums, crossSums)
	})
}
