package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const halfLaneCount = laneCount / 2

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

// generateBucketCopy emits a function that passes each 4 x 4 limbs of a point and of 8 buckets to copyLimbs.
func generateBucketCopy(name, pointName string, copyLimbs func(inPoint, inBuckets [halfLaneCount]operand.Mem)) {
	emit.BeginFunction(name, pointName+", buckets")
	point, buckets := emit.LoadPointer(pointName), emit.LoadPointer("buckets")
	for firstLane := 0; firstLane < laneCount; firstLane += halfLaneCount {
		var inPoint, inBuckets [halfLaneCount]operand.Mem
		for index := range halfLaneCount {
			inPoint[index], inBuckets[index] = point.Offset(index*vectorBytes+8*firstLane), getLimbAddress(buckets, firstLane+index, 0)
		}
		for range pointLimbCount / halfLaneCount {
			copyLimbs(inPoint, inBuckets)
			for index := range halfLaneCount {
				inPoint[index], inBuckets[index] = inPoint[index].Offset(halfLaneCount*vectorBytes), inBuckets[index].Offset(emit.YMMBytes)
			}
		}
	}
	emit.EndFunction()
}

func generateAVX2BucketKernels() {
	generateBucketCopy("loadBucketsAVX2", "result", copyTransposed)
	generateBucketCopy("storeBucketsAVX2", "source", func(inPoint, inBuckets [halfLaneCount]operand.Mem) { copyTransposed(inBuckets, inPoint) })

	emit.BeginFunction("selectLimbsAVX2", "result, positive, negative, signs")
	result, positive, negative, signs := emit.LoadPointer("result"), emit.LoadPointer("positive"), emit.LoadPointer("negative"), emit.LoadPointer("signs")
	masks := []reg.VecVirtual{emit.LoadYMM(signs), emit.LoadYMM(signs.Offset(emit.YMMBytes))}
	for offset := 0; offset < elementBytes; offset += vectorBytes {
		first, second := emit.YMM(build.VPBROADCASTQ, positive.Offset(offset)), emit.YMM(build.VPBROADCASTQ, negative.Offset(offset))
		for half, mask := range masks {
			limb := build.YMM()
			build.VBLENDVPD(mask, second, first, limb)
			build.VMOVDQU(limb, result.Offset(offset+half*emit.YMMBytes))
		}
	}
	emit.EndFunction()
}
