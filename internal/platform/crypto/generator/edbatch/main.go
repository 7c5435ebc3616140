// Command edbatch writes the AVX-512 IFMA kernels of package edbatch. Run it with "go generate" there.
package main

import (
	"github.com/mmcloughlin/avo/build"
)

func main() {
	build.ConstraintExpr("!purego")
	generateBinaryKernel("addElements", (*kernel).add)
	generateBinaryKernel("subtractElements", (*kernel).subtract)
	generateBinaryKernel("multiplyElements", (*kernel).multiply)
	generateSquarePair()
	generateClassifyLanes()
	generateCopyLanes()
	generateAddPoints()
	generateLoadBuckets()
	generateAddToBuckets()
	build.Generate()
}
