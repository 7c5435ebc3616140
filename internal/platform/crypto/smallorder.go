package crypto

import "encoding/binary"

// HasSmallOrder reports whether publicKey encodes one of the 8 points whose order divides the cofactor,
// canonically or not. Under ZIP-215, anyone can sign any message for such a key.
func HasSmallOrder(publicKey [32]byte) bool {
	const ones, topOnes = 1<<64 - 1, 1<<63 - 1
	var y [4]uint64
	for index := range y {
		y[index] = binary.LittleEndian.Uint64(publicKey[8*index:])
	}
	switch y[3] &= topOnes; y {
	case [4]uint64{0}, [4]uint64{ones - 18, ones, ones, topOnes}, // Order 4: 0 and the field prime p.
		[4]uint64{1}, [4]uint64{ones - 17, ones, ones, topOnes}, // Order 1: 1 and p + 1.
		[4]uint64{ones - 19, ones, ones, topOnes}, // Order 2: p - 1.
		[4]uint64{0xb027b2c28f95e826, 0xf098eff289f4c345, 0x3933c6d305acdfd5, 0x05fc536d880238b1},
		[4]uint64{0x4fd84d3d706a17c7, 0x0f67100d760b3cba, 0xc6cc392cfa53202a, 0x7a03ac9277fdc74e}:
		return true
	}
	return false
}
