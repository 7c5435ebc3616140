//go:build !purego

package crypto

import "golang.org/x/sys/cpu"

func hasVectorLanes() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW }

// hashLanes stores in digests[word][lane] the SHA-256 digest of each padded message, which fills
// blockCounts[lane] blocks.
//
//go:noescape
func hashLanes(digests *[HashSize / 4][laneCount]uint32, messages *[laneCount][laneSize]byte, blockCounts *[laneCount]uint32)
