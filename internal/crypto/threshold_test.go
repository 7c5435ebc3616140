package crypto_test

import (
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/crypto"
)

func TestS14EveryThresholdSubsetRecoversOneSignature(t *testing.T) {
	const threshold, count = 3, 5
	bls, message := crypto.NewBLS(), []byte("epoch")
	group, keys, err := crypto.DealThresholdKey(rand.NewChaCha8([32]byte{}), threshold, count)
	require.NoError(t, err)

	validSignatures := make(map[crypto.BLSSignature]bool)
	for subset := 1; subset < 1<<count; subset++ {
		var indices []int
		var shares []crypto.BLSSignature
		for index, key := range keys {
			if subset>>index&1 == 1 {
				indices, shares = append(indices, index), append(shares, key.Sign(message))
			}
		}
		signature, err := crypto.RecoverThresholdSignature(indices, shares)
		require.NoError(t, err)
		isValid := bls.Verify([]crypto.BLSPublicKey{group}, message, signature) == nil
		require.Equal(t, len(indices) >= threshold, isValid, "shares %v", indices)
		if isValid {
			validSignatures[signature] = true
		}
	}
	require.Len(t, validSignatures, 1)
}

func TestDealThresholdKeyRejectsBadInput(t *testing.T) {
	for _, threshold := range []int{0, 4} {
		_, _, err := crypto.DealThresholdKey(rand.NewChaCha8([32]byte{}), threshold, 3)
		require.ErrorContains(t, err, "outside the range [1, 3]")
	}
	_, _, err := crypto.DealThresholdKey(strings.NewReader("short"), 2, 3)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestRecoverThresholdSignatureRejectsBadInput(t *testing.T) {
	share := crypto.NewBLSSecretKey([32]byte{}).Sign(nil)
	for expected, indices := range map[string][]int{
		"1 indices for 3 signature shares":       {0},
		"share index 1 is negative or repeated":  {1, 1, 2},
		"share index -1 is negative or repeated": {0, -1, 2},
		"share 2: invalid BLS signature":         {0, 1, 2},
	} {
		_, err := crypto.RecoverThresholdSignature(indices, []crypto.BLSSignature{share, share, {}})
		require.ErrorContains(t, err, expected)
	}
}
