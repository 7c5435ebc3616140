package main

import (
	"math"
	"math/big"

	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	sha512RoundCount = 80
	sha512StateWords = 8
	sha512BlockWords = 16
)

// declareRootTable declares the first 64 fractional bits of the roots of the first count primes (FIPS 180-4, 4.2.3 and 5.3.5).
func declareRootTable(name string, degree int64, count int) operand.Mem {
	table, prime := build.GLOBL(name, build.RODATA|build.NOPTR), big.NewInt(1)
	for index := range count {
		for prime.Add(prime, big.NewInt(1)); !prime.ProbablyPrime(0); {
			prime.Add(prime, big.NewInt(1))
		}
		radicand, root := new(big.Int).Lsh(prime, uint(64*degree)), new(big.Int)
		for bit := radicand.BitLen(); bit >= 0; bit-- {
			if new(big.Int).Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(radicand) > 0 {
				root.SetBit(root, bit, 0)
			}
		}
		build.DATA(8*index, operand.U64(root.And(root, new(big.Int).SetUint64(math.MaxUint64)).Uint64()))
	}
	return table
}

// mixWords returns the exclusive or of value rotated right by each of rotations, and shifted right by shift unless that is 0.
func mixWords(value reg.VecVirtual, shift int, rotations ...int) (result reg.VecVirtual) {
	addShift := func(instruction func(...operand.Op), count int) {
		if term := emit.YMM(instruction, operand.U8(count), value); result == nil {
			result = term
		} else {
			build.VPXOR(term, result, result)
		}
	}
	for _, count := range rotations {
		addShift(build.VPSRLQ, count)
		addShift(build.VPSLLQ, 64-count)
	}
	if shift > 0 {
		addShift(build.VPSRLQ, shift)
	}
	return result
}

// selectBits returns the bits of a where mask is set, and those of b elsewhere.
func selectBits(mask, a, b reg.VecVirtual) reg.VecVirtual {
	return emit.YMM(build.VXORPD, b, emit.MaskYMM(mask, emit.YMM(build.VXORPD, a, b)))
}

// emitRepeated emits body in a loop of count iterations.
func emitRepeated(label string, count int, body func()) {
	remaining := build.GP64()
	build.MOVQ(operand.U32(count), remaining)
	build.Label(label)
	body()
	build.DECQ(remaining)
	build.JG(operand.LabelRef(label))
}

// generateHashBlocks names the state words like FIPS 180-4, 6.4.2.
func generateHashBlocks() {
	initialWords, constants := declareRootTable("sha512InitialWords", 2, sha512StateWords), declareRootTable("sha512Constants", 3, sha512RoundCount)
	emit.BeginFunction("hashBlocksAVX2", "schedule")
	words := emit.LoadPointer("schedule")
	getWord := func(index int) operand.Mem { return words.Offset(index * emit.YMMBytes) }
	emitRepeated("words", sha512RoundCount-sha512BlockWords, func() {
		sum := addTerm(mixWords(emit.LoadYMM(getWord(1)), 7, 1, 8), emit.YMM(build.VPADDQ, getWord(0), emit.LoadYMM(getWord(9))))
		build.VMOVDQU(addTerm(sum, mixWords(emit.LoadYMM(getWord(14)), 6, 19, 61)), getWord(sha512BlockWords))
		build.ADDQ(operand.U8(emit.YMMBytes), words.Base)
	})
	var state [sha512StateWords]reg.VecVirtual
	for index := range state {
		state[index] = emit.YMM(build.VPBROADCASTQ, initialWords.Offset(8*index))
	}
	constant := operand.Mem{Base: build.GP64()}
	build.LEAQ(constants, constant.Base)
	words = emit.LoadPointer("schedule")
	emitRepeated("rounds", sha512RoundCount/len(state), func() {
		for round := range state {
			a, b, c, d, e, f, g, h := state[0], state[1], state[2], state[3], state[4], state[5], state[6], state[7]
			sum := addTerm(h, emit.YMM(build.VPADDQ, getWord(round), emit.YMM(build.VPBROADCASTQ, constant.Offset(8*round))))
			sum = addTerm(addTerm(sum, selectBits(e, f, g)), mixWords(e, 0, 14, 18, 41))
			build.VPADDQ(sum, d, d)
			build.VPADDQ(addTerm(sum, selectBits(emit.YMM(build.VXORPD, b, c), a, b)), mixWords(a, 0, 28, 34, 39), h)
			state = [...]reg.VecVirtual{h, a, b, c, d, e, f, g}
		}
		build.ADDQ(operand.U32(len(state)*emit.YMMBytes), words.Base)
		build.ADDQ(operand.U8(len(state)*8), constant.Base)
	})
	words = emit.LoadPointer("schedule")
	for index, word := range state {
		build.VMOVDQU(addTerm(word, emit.YMM(build.VPBROADCASTQ, initialWords.Offset(8*index))), getWord(index))
	}
	emit.EndFunction()
}
