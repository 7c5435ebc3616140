package crypto

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// newSignatureCheck returns count signatures of distinct messages, and a check of their current values.
func newSignatureCheck(count int) ([]BLSSignature, func(BLS) error) {
	signatures, keys := make([]BLSSignature, count), make([]BLSPublicKey, count)
	for index := range count {
		key := NewBLSSecretKey([32]byte{byte(index)})
		signatures[index], keys[index] = key.Sign([]byte{byte(index)}), key.Public()
	}
	return signatures, func(bls BLS) error {
		for index, signature := range signatures {
			if err := bls.Verify(keys[index:index+1], []byte{byte(index)}, signature); err != nil {
				return fmt.Errorf("signature %d: %w", index, err)
			}
		}
		return nil
	}
}

func TestHollowCertificateFailsInABatch(t *testing.T) {
	const compressedIdentity = 0xc0
	for name, test := range map[string]struct {
		alter         func([]BLSSignature)
		expectedError string
	}{
		"first":             {func(s []BLSSignature) { s[0] = s[1] }, "signature 0"},
		"last":              {func(s []BLSSignature) { s[3] = s[1] }, "signature 3"},
		"cancelling errors": {func(s []BLSSignature) { s[1], s[2] = s[2], s[1] }, "signature 1"},
		"identity":          {func(s []BLSSignature) { s[2] = BLSSignature{compressedIdentity} }, "signature 2"},
	} {
		t.Run(name, func(t *testing.T) {
			signatures, check := newSignatureCheck(4)
			checkWithLibrary := func() bool {
				batch := &batchingBLS{pairingBLS: NewBLS().(*pairingBLS)}
				return check(batch) == nil && checkEntriesWithLibrary(batch.entries)
			}
			require.True(t, checkWithLibrary())
			test.alter(signatures)
			require.False(t, checkWithLibrary())
			require.ErrorContains(t, BatchVerifications(NewBLS(), check), test.expectedError)
		})
	}
}

func TestValidBatchNeedsOnePass(t *testing.T) {
	for count := range 4 {
		_, check := newSignatureCheck(count)
		passCount := 0
		require.NoError(t, BatchVerifications(NewBLS(), func(bls BLS) error { passCount++; return check(bls) }))
		require.Equal(t, 1, passCount)
	}
}
