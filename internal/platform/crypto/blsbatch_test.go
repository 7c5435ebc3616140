package crypto

import (
	"fmt"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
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

func TestLibrarySumRefusesAnEntryWithoutEffectiveSigners(t *testing.T) {
	_, check := newSignatureCheck(3)
	batch := &batchingBLS{pairingBLS: NewBLS().(*pairingBLS)}
	require.NoError(t, check(batch))
	require.True(t, checkSumWithLibrary(batch.entries))
	key, signature := batch.entries[0].Keys[0], batch.entries[0].Signature
	opposite := signature
	opposite[0] ^= 0x20 // The sign flag.
	for _, keys := range [][]*bls12381.G2Affine{nil, {key, new(bls12381.G2Affine).Neg(key)}} {
		cancelling := []blsbatch.Entry{{Keys: keys, Signature: signature}, {Keys: keys, Signature: opposite}}
		require.False(t, checkSumWithLibrary(slices.Concat(batch.entries, cancelling)))
	}
}

func TestSumOfSignaturesProvesEverySigner(t *testing.T) {
	longtest.SkipIfShort(t)
	testSumOfSignatures(t)
	defer func(hasIFMA bool) { cpu.X86.HasAVX512IFMA = hasIFMA }(cpu.X86.HasAVX512IFMA)
	cpu.X86.HasAVX512IFMA = false
	testSumOfSignatures(t)
}

func testSumOfSignatures(t *testing.T) {
	for _, count := range []int{1, 2, 7, 8, 9, 16, 21} {
		signatures, check := newSignatureCheck(count)
		passCount := 0
		require.NoError(t, SumVerifications(NewBLS(), func(bls BLS) error { passCount++; return check(bls) }))
		require.Equal(t, 1, passCount)
		for index, valid := range signatures {
			key := NewBLSSecretKey([32]byte{byte(index)})
			for _, invalid := range []BLSSignature{key.Sign(nil), NewBLSSecretKey([32]byte{0xff}).Sign([]byte{byte(index)}), {0xc0}, {}} {
				signatures[index] = invalid
				require.ErrorContains(t, SumVerifications(NewBLS(), func(bls BLS) error {
					if _, isDeferred := bls.(*batchingBLS); !isDeferred {
						return fmt.Errorf("the sum of %d signatures is invalid", count)
					}
					return check(bls)
				}), "is invalid")
			}
			signatures[index] = valid
		}
	}
}

func BenchmarkVerifications(b *testing.B) {
	_, check := newSignatureCheck(40)
	for name, combineChecks := range map[string]func(BLS, func(BLS) error) error{"batch": BatchVerifications, "sum": SumVerifications} {
		b.Run(name, func(b *testing.B) {
			for bls := NewBLS(); b.Loop(); {
				require.NoError(b, combineChecks(bls, check))
			}
		})
	}
}
