// Package kerneltest runs the tests of a package on each set of its vector kernels.
package kerneltest

import (
	"testing"

	"golang.org/x/sys/cpu"
)

// RunWithEachKernelSet runs the tests of m. On a processor with AVX-512 IFMA it repeats them without that feature.
func RunWithEachKernelSet(m *testing.M) {
	if m.Run() == 0 && cpu.X86.HasAVX512IFMA {
		cpu.X86.HasAVX512IFMA = false
		m.Run()
	}
}
