package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	// pointLimbCount is the number of vectors in a point, and of limbs in a bucket.
	pointLimbCount  = pointBytes / vectorBytes
	addendLimbCount = addendBytes / vectorBytes
	// VSHUFI64X2 selectors for the even and the odd 128-bit blocks of both sources.
	evenBlocks = operand.U8(0x88)
	oddBlocks  = operand.U8(0xdd)
)

type matrix [laneCount]reg.VecVirtual

// transposeMatrix transposes 8 x 8 limbs in three rounds of 8 shuffles.
func transposeMatrix(rows matrix) matrix {
	for stride := 1; stride < laneCount; stride *= 2 {
		for index := range rows {
			if index&stride != 0 {
				continue
			}
			first, second := rows[index], rows[index+stride]
			if stride == 1 {
				rows[index] = emit.Vector(build.VPUNPCKLQDQ, second, first)
				rows[index+stride] = emit.Vector(build.VPUNPCKHQDQ, second, first)
			} else {
				rows[index] = emit.Vector(build.VSHUFI64X2, evenBlocks, second, first)
				rows[index+stride] = emit.Vector(build.VSHUFI64X2, oddBlocks, second, first)
			}
		}
	}
	return rows
}

// getLimbAddress returns the address of a limb in the bucket that buckets[lane] points to.
func getLimbAddress(buckets operand.Mem, lane, limb int) operand.Mem {
	bucket := build.GP64()
	build.MOVQ(buckets.Offset(8*lane), bucket)
	return operand.Mem{Base: bucket, Disp: 8 * limb}
}

// gatherLimbs copies the first count limbs of 8 buckets or addends into the lanes of point.
func gatherLimbs(point, buckets operand.Mem, count int) {
	for firstLimb := 0; firstLimb < count; firstLimb += laneCount {
		var rows matrix
		for lane := range rows {
			rows[lane] = emit.Vector(build.VMOVDQU64, getLimbAddress(buckets, lane, firstLimb))
		}
		rows = transposeMatrix(rows)
		for index, row := range rows[:min(laneCount, count-firstLimb)] {
			build.VMOVDQU64(row, point.Offset((firstLimb+index)*vectorBytes))
		}
	}
}

// scatterBuckets copies the lanes of point into 8 buckets. The last limb also fills their padding.
func scatterBuckets(buckets, point operand.Mem) {
	for firstLimb := 0; firstLimb < pointLimbCount; firstLimb += laneCount {
		var rows matrix
		for index := range rows {
			limb := min(firstLimb+index, pointLimbCount-1)
			rows[index] = emit.Vector(build.VMOVDQU64, point.Offset(limb*vectorBytes))
		}
		for lane, row := range transposeMatrix(rows) {
			build.VMOVDQU64(row, getLimbAddress(buckets, lane, firstLimb))
		}
	}
}

// prefetchAddends loads the cache lines of 8 addends, because those of a large batch exceed the L2 cache.
func prefetchAddends(addends operand.Mem) {
	for lane := range laneCount {
		addend := getLimbAddress(addends, lane, 0)
		build.PREFETCHT0(addend)
		build.PREFETCHT0(addend.Offset(vectorBytes))
	}
}

func generateLoadBuckets() {
	emit.BeginFunction("loadBucketsIFMA", "result, buckets")
	gatherLimbs(emit.LoadPointer("result"), emit.LoadPointer("buckets"), pointLimbCount)
	emit.EndFunction()
}

func generateAccumulateAddends() {
	emit.BeginFunction("accumulateAddendsIFMA", "sum, addends, buckets, nextAddends")
	prefetchAddends(emit.LoadPointer("nextAddends"))
	sum, addends := emit.LoadPointer("sum"), emit.AllocateAligned(addendBytes)
	gatherLimbs(addends, emit.LoadPointer("addends"), addendLimbCount)
	k := newKernel()
	emitAddition(k, sum, sum, newAffineAddend(k, addends))
	scatterBuckets(emit.LoadPointer("buckets"), sum)
	emit.EndFunction()
}
