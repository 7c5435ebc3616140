// Package emit holds the avo helpers that the kernel generators share. The generators are a separate
// module so that avo is not a dependency of the product.
package emit

import (
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// BeginFunction starts a function whose parameters are all 8 bytes wide. Their Go types are declared
// in kernels_amd64.go, and "go vet" checks the names and offsets against that file.
func BeginFunction(name, parameterNames string) {
	build.TEXT(name, 0, "func("+parameterNames+" uintptr)")
}

// EndFunction returns from a function that used vector registers.
func EndFunction() {
	build.VZEROUPPER()
	build.RET()
}

// LoadParameter returns a new register that holds a parameter.
func LoadParameter(name string) reg.Register { return build.Load(build.Param(name), build.GP64()) }

// LoadPointer returns the memory that a parameter points to.
func LoadPointer(parameterName string) operand.Mem {
	return operand.Mem{Base: LoadParameter(parameterName)}
}

// Vector emits instruction with a new register as its destination and returns that register.
func Vector(instruction func(...operand.Op), sources ...operand.Op) reg.VecVirtual {
	destination := build.ZMM()
	instruction(append(sources, destination)...)
	return destination
}

// ZeroVector returns a new zeroed register.
func ZeroVector() reg.VecVirtual {
	// With the destination as its own source, avo would keep it live from the function's entry.
	return Vector(build.VPXORQ, reg.Z15, reg.Z15)
}

// BroadcastConstant returns a new register with value in every lane.
func BroadcastConstant(value uint64) reg.VecVirtual {
	scalar := build.GP64()
	build.MOVQ(operand.U64(value), scalar)
	return Vector(build.VPBROADCASTQ, scalar)
}

// AllocateAligned reserves stack space on a cache line boundary; Go aligns frames to 8 bytes only.
func AllocateAligned(byteCount int) operand.Mem {
	const cacheLineBytes = 64
	base := build.GP64()
	build.LEAQ(build.AllocLocal(byteCount+cacheLineBytes).Offset(cacheLineBytes-1), base)
	build.ANDQ(operand.I8(-cacheLineBytes), base)
	return operand.Mem{Base: base}
}

// DeclareTable declares 8 read-only words.
func DeclareTable(name string, getWord func(index int) uint64) operand.Mem {
	table := build.GLOBL(name, build.RODATA|build.NOPTR)
	for index := range 8 {
		build.DATA(8*index, operand.U64(getWord(index)))
	}
	return table
}
