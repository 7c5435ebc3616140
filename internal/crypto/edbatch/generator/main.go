// Command generator writes the AVX-512 IFMA kernels of package edbatch. It is a separate module so
// that avo is not a dependency of the product. Run it with "go generate" in the parent directory.
package main

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

func main() {
	build.ConstraintExpr("!purego")
	generateBinaryKernel("addElements", (*kernel).add)
	generateBinaryKernel("subtractElements", (*kernel).subtract)
	generateBinaryKernel("multiplyElements", (*kernel).multiply)
	generateSquareElement()
	generateAddPoints()
	generateLoadBuckets()
	generateAddToBuckets()
	build.Generate()
}

// beginFunction starts a function whose parameters are all 8 bytes wide. Their Go types are declared
// in kernels_amd64.go, and "go vet" checks the names and offsets against that file.
func beginFunction(name, parameterNames string) {
	build.TEXT(name, 0, "func("+parameterNames+" uintptr)")
}

func endFunction() {
	build.VZEROUPPER()
	build.RET()
}

func loadPointer(parameterName string) operand.Mem {
	return operand.Mem{Base: build.Load(build.Param(parameterName), build.GP64())}
}
