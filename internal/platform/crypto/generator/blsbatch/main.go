// Command blsbatch writes the AVX-512 IFMA and AVX2 kernels of package blsbatch. Run it with "go generate" there.
package main

import (
	"math/big"
	"slices"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	laneCount    = 8
	limbCount    = 8
	limbBits     = 52
	limbMask     = 1<<limbBits - 1
	topLimb      = limbCount - 1
	vectorBytes  = 8 * laneCount
	elementBytes = limbCount * vectorBytes
	modulusHex   = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab"
)

// element is 8 field elements in registers, one register per limb.
type element [limbCount]reg.VecVirtual

// field emits arithmetic modulo p.
type field struct {
	modulus      *big.Int
	modulusLimbs operand.Mem
}

func main() {
	build.ConstraintExpr("!purego")
	modulus, _ := new(big.Int).SetString(modulusHex, 16)
	f := field{modulus, declareLimbs("modulusLimbs", modulus)}
	f.generateSumProducts()
	f.generateSumFp2Products()
	f.generateSquareElement()
	digitShifts := emit.DeclareTable("digitShifts", func(lane int) uint64 { return uint64(4 * (laneCount - 1 - lane)) })
	for index, suffix := range []string{"ElementsIFMA", "Fp2IFMA"} {
		componentCount := index + 1
		f.generateCombination("combine"+suffix, componentCount, "a", "b")
		f.generateCombination("scale"+suffix, componentCount, "a")
		generateShuffle("shuffle"+suffix, componentCount, digitShifts)
	}
	generateAVX2Kernels(modulus)
	build.Generate()
}

func declareLimbs(name string, value *big.Int) operand.Mem {
	return emit.DeclareTable(name, func(limb int) uint64 { return extractLimb(value, limb) })
}

func extractLimb(value *big.Int, limb int) uint64 {
	shifted := new(big.Int).Rsh(value, uint(limb*limbBits))
	return shifted.And(shifted, big.NewInt(limbMask)).Uint64()
}

// computeReciprocal returns the fixed-point factor that estimates a value's quotient by modulus from its top limb.
func computeReciprocal(modulus *big.Int, fractionBits uint) uint64 {
	reciprocal := new(big.Int).Lsh(big.NewInt(1), topLimb*limbBits+fractionBits)
	return reciprocal.Div(reciprocal, modulus).Uint64()
}

func getLimb(base operand.Mem, limb int) operand.Mem { return base.Offset(limb * vectorBytes) }

func loadElement(source operand.Mem) (result element) {
	for limb := range result {
		result[limb] = emit.Vector(build.VMOVDQU64, getLimb(source, limb))
	}
	return result
}

func storeLimbs(destination operand.Mem, limbs []reg.VecVirtual) {
	for limb, value := range limbs {
		build.VMOVDQU64(value, getLimb(destination, limb))
	}
}

// addCarry adds the signed overflow of source to destination.
func addCarry(source, destination reg.VecVirtual) {
	build.VPADDQ(emit.Vector(build.VPSRAQ, operand.U8(limbBits), source), destination, destination)
}

// normalizeLimbs converts the signed limbs of one or more nonnegative values to 52-bit limbs, in place.
func normalizeLimbs(limbs []reg.VecVirtual) []reg.VecVirtual {
	mask := emit.BroadcastConstant(limbMask)
	for limb := range topLimb {
		for value := range slices.Chunk(limbs, limbCount) {
			addCarry(value[limb], value[limb+1])
			build.VPANDQ(mask, value[limb], value[limb])
		}
	}
	return limbs
}

func beginCombination(name string, operandNames []string) {
	parameters := "result"
	for _, operandName := range operandNames {
		parameters += ", " + operandName + "Factor, " + operandName
	}
	emit.BeginFunction(name, parameters)
}

// generateCombination emits a function that sums the named operands, each times a small integer.
func (f field) generateCombination(name string, componentCount int, operandNames ...string) {
	beginCombination(name, operandNames)
	sums := make([]reg.VecVirtual, componentCount*limbCount)
	for _, operandName := range operandNames {
		source := emit.LoadPointer(operandName)
		factor := emit.Vector(build.VPBROADCASTQ, emit.LoadParameter(operandName+"Factor"))
		for index, sum := range slices.Backward(sums) {
			sums[index] = emit.Vector(build.VPMULLQ, getLimb(source, index), factor)
			if sum != nil {
				build.VPADDQ(sum, sums[index], sums[index])
			}
		}
	}
	for component := range slices.Chunk(sums, limbCount) {
		f.subtractModulusMultiple(component)
	}
	storeLimbs(emit.LoadPointer("result"), normalizeLimbs(sums))
	emit.EndFunction()
}

// subtractModulusMultiple subtracts q * p from a combination v, where q estimates floor(v/p - 1/2) from
// the top limb. The top limb of p exceeds 2^16 and the omitted carry is at most 128, the sum of the
// factors' magnitudes, so the estimate of v/p is within 2^-8 and the result is in (0.49p, 1.51p).
// |q| <= 257, so no limb exceeds 2^61 in magnitude.
func (f field) subtractModulusMultiple(limbs []reg.VecVirtual) {
	const fractionBits = 48
	quotient := emit.Vector(build.VPMULLQ, limbs[topLimb], emit.BroadcastConstant(computeReciprocal(f.modulus, fractionBits)))
	build.VPSUBQ(emit.BroadcastConstant(1<<(fractionBits-1)), quotient, quotient)
	build.VPSRAQ(operand.U8(fractionBits), quotient, quotient)
	for limb, value := range limbs {
		build.VPSUBQ(emit.Vector(build.VPMULLQ_BCST, f.modulusLimbs.Offset(8*limb), quotient), value, value)
	}
}

func generateShuffle(name string, componentCount int, digitShifts operand.Mem) {
	emit.BeginFunction(name, "result, a, b, pattern")
	indices := emit.Vector(build.VPSRLVQ, digitShifts, emit.Vector(build.VPBROADCASTQ, emit.LoadParameter("pattern")))
	result, a, b := emit.LoadPointer("result"), emit.LoadPointer("a"), emit.LoadPointer("b")
	for index := range componentCount * limbCount {
		value := emit.Vector(build.VMOVDQU64, getLimb(a, index))
		build.VPERMT2Q(getLimb(b, index), indices, value)
		build.VMOVDQU64(value, getLimb(result, index))
	}
	emit.EndFunction()
}
