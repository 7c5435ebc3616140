//go:build !purego

package crypto

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

func hasVectorLanes() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW }

func hasSHAExtensions() bool { return cpu.X86.HasAVX && cpuid.CPU.Has(cpuid.SHA) }

// hashLanes stores in digests[word][lane] the SHA-256 digest of each padded message, which fills
// blockCounts[lane] blocks.
//
//go:noescape
func hashLanes(digests *[HashSize / 4][laneCount]uint32, messages *[laneCount][laneSize]byte, blockCounts *[laneCount]uint32)

// hashPair stores the SHA-256 digests of two padded messages, which fill blockCounts blocks.
//
//go:noescape
func hashPair(first, second *Hash, messages *[2][laneSize]byte, blockCounts *[2]uint32)
