package crypto

import (
	"bytes"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
)

func TestHasSmallOrderFindsTheKeysThatAnyoneCanSignFor(t *testing.T) {
	var keys [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	for low := range 256 {
		nearPrime := [32]byte(bytes.Repeat([]byte{0xff}, 32))
		nearPrime[0] = byte(low)
		keys = append(keys, nearPrime, [32]byte{byte(low)}, NewSigningKey([32]byte{byte(low)}).Public())
	}
	found := make(map[[32]byte]bool)
	for _, key := range keys {
		for range 2 {
			key[31] ^= 0x80
			// R is the identity and s is 0.
			require.Equal(t, VerifySignature(key, []byte("any message"), [64]byte{1}), HasSmallOrder(key), "key %x", key)
			if HasSmallOrder(key) {
				found[key] = true
			}
		}
	}
	require.Len(t, found, 14)
}
