package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"

	"github.com/salvora/salvora/internal/platform/crypto/generator/emit"
)

const (
	// pointLimbCount is the number of vectors in a point, and of limbs in a bucket.
	pointLimbCount = pointBytes / vectorBytes
	bucketBytes    = 3 * vectorBytes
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

// gatherBuckets copies 8 buckets into the lanes of point.
func gatherBuckets(point, buckets operand.Mem) {
	for firstLimb := 0; firstLimb < pointLimbCount; firstLimb += laneCount {
		var rows matrix
		for lane := range rows {
			rows[lane] = emit.Vector(build.VMOVDQU64, getLimbAddress(buckets, lane, firstLimb))
		}
		rows = transposeMatrix(rows)
		for index, row := range rows[:min(laneCount, pointLimbCount-firstLimb)] {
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

func generateLoadBuckets() {
	emit.BeginFunction("loadBucketsIFMA", "result, buckets")
	gatherBuckets(emit.LoadPointer("result"), emit.LoadPointer("buckets"))
	emit.EndFunction()
}

// selectBuckets splits the windows parameter into 8 signed digits. It returns an array of pointers to the
// buckets of their magnitudes, and the mask of the negative digits.
func selectBuckets(laneIndices operand.Mem) (buckets operand.Mem, negationMask reg.OpmaskVirtual) {
	broadcastParameter := func(name string) reg.VecVirtual { return emit.Vector(build.VPBROADCASTQ, emit.LoadParameter(name)) }
	width, one := broadcastParameter("width"), emit.BroadcastConstant(1)
	radix := emit.Vector(build.VPSLLVQ, width, one)
	digits := emit.Vector(build.VPSRLVQ, emit.Vector(build.VPMULUDQ, laneIndices, width), broadcastParameter("windows"))
	build.VPANDQ(emit.Vector(build.VPSUBQ, one, radix), digits, digits)
	build.VPSUBQ(emit.Vector(build.VPSRLQ, operand.U8(1), radix), digits, digits)
	buckets, negationMask = emit.AllocateAligned(vectorBytes), build.K()
	build.VPMOVQ2M(digits, negationMask)
	addresses := broadcastParameter("table")
	build.VPMADD52LUQ(laneIndices, emit.BroadcastConstant(bucketBytes), addresses)
	build.VPMADD52LUQ(emit.Vector(build.VPABSQ, digits), emit.BroadcastConstant(laneCount*bucketBytes), addresses)
	build.VMOVDQU64(addresses, buckets)
	return buckets, negationMask
}

func generateAddToBuckets() {
	laneIndices := emit.DeclareTable("laneIndices", func(lane int) uint64 { return uint64(lane) })
	emit.BeginFunction("addToBucketsIFMA", "table, source, sourceLane, windows, width")
	buckets, negationMask := selectBuckets(laneIndices)
	source := emit.LoadPointer("source").Idx(emit.LoadParameter("sourceLane"), 8)
	sum := emit.AllocateAligned(pointBytes)
	gatherBuckets(sum, buckets)
	emitAddition(newKernel(), sum, sum, newAffineAddend(func(offset, negatedOffset int) (result element) {
		for limb := range result {
			result[limb] = emit.Vector(build.VPBROADCASTQ, source.Offset(offset+limb*vectorBytes))
			build.VPBROADCASTQ(source.Offset(negatedOffset+limb*vectorBytes), negationMask, result[limb])
		}
		return result
	}))
	scatterBuckets(buckets, sum)
	emit.EndFunction()
}
