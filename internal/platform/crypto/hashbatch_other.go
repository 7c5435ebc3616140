//go:build !amd64 || purego

package crypto

func hasVectorLanes() bool { return false }

func hasSHAExtensions() bool { return false }

func hashLanes(*[HashSize / 4][laneCount]uint32, *[laneCount][laneSize]byte, *[laneCount]uint32) {
	panic("crypto: hashLanes called without vector support")
}

func hashPair(_, _ *Hash, _ *[2][laneSize]byte, _ *[2]uint32) {
	panic("crypto: hashPair called without the SHA extensions")
}
