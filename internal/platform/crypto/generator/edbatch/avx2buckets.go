package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

// copyTransposed transposes 4 x 4 limbs.
func copyTransposed(destinations, sources [halfLaneCount]operand.Mem) {
	const lowBlocks, highBlocks = operand.U8(0x20), operand.U8(0x31)
	var rows [halfLaneCount]reg.VecVirtual
	for index, source := range sources {
		rows[index] = emit.LoadYMM(source)
	}
	for parity, interleave := range []func(...operand.Op){build.VPUNPCKLQDQ, build.VPUNPCKHQDQ} {
		first, second := emit.YMM(interleave, rows[1], rows[0]), emit.YMM(interleave, rows[3], rows[2])
		for block, selector := range []operand.U8{lowBlocks, highBlocks} {
			row := build.YMM()
			build.VPERM2I128(selector, second, first, row)
			build.VMOVDQU(row, destinations[2*block+parity])
		}
	}
}

// copyBuckets passes each 4 x 4 limbs of half a point and of 4 buckets or addends to copyLimbs, up to count limbs.
func copyBuckets(point, buckets operand.Mem, count int, copyLimbs func(inPoint, inBuckets [halfLaneCount]operand.Mem)) {
	var inPoint, inBuckets [halfLaneCount]operand.Mem
	for index := range halfLaneCount {
		inPoint[index], inBuckets[index] = point.Offset(index*vectorBytes), getLimbAddress(buckets, index, 0)
	}
	for range count / halfLaneCount {
		copyLimbs(inPoint, inBuckets)
		for index := range halfLaneCount {
			inPoint[index], inBuckets[index] = inPoint[index].Offset(halfLaneCount*vectorBytes), inBuckets[index].Offset(emit.YMMBytes)
		}
	}
}

func (*avx2Kernel) generateLoadBuckets() {
	emit.BeginFunction("loadBucketsAVX2", "result, buckets")
	result, buckets := emit.LoadPointer("result"), emit.LoadPointer("buckets")
	emitForHalves(func() { copyBuckets(result, buckets, pointLimbCount, copyTransposed) }, result, buckets)
}

func (k *avx2Kernel) generateAccumulateAddends() {
	k.beginFunction("accumulateAddendsAVX2", "sum, addends, buckets, nextAddends", 11)
	sum, addends, buckets := emit.LoadPointer("sum"), emit.LoadPointer("addends"), emit.LoadPointer("buckets")
	prefetchAddends(emit.LoadPointer("nextAddends"))
	transposed := emit.AllocateAligned(addendBytes)
	emitForHalves(func() {
		copyBuckets(transposed, addends, addendLimbCount, copyTransposed)
		emitAddition(k, sum, sum, newAffineAddend(k, transposed))
		copyBuckets(sum, buckets, pointLimbCount, func(inPoint, inBuckets [halfLaneCount]operand.Mem) { copyTransposed(inBuckets, inPoint) })
	}, sum, addends, buckets)
}
