// Command edbatch writes the AVX-512 IFMA and AVX2 kernels of package edbatch. Run it with "go generate" there.
package main

import (
	"github.com/mmcloughlin/avo/build"
)

func main() {
	build.ConstraintExpr("!purego")
	generateBinaryKernel("addElementsIFMA", (*kernel).add)
	generateBinaryKernel("subtractElementsIFMA", (*kernel).subtract)
	generateBinaryKernel("multiplyElementsIFMA", (*kernel).multiply)
	generateSquarePair()
	generateClassifyLanes()
	generateCopyLanes()
	generateAddPoints()
	generateLoadBuckets()
	generateAccumulateAddends()
	generateHashBlocks()
	generateAVX2Kernels()
	build.Generate()
}
