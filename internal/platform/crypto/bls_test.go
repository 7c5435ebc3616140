package crypto_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
)

// identityFlags is the first byte of the compressed point at infinity.
const identityFlags = 0xc0

func signWithKeys(bls crypto.BLS, keyCount int, message []byte) (keys []crypto.BLSPublicKey, signatures []crypto.BLSSignature) {
	for index := range keyCount {
		key := crypto.NewBLSSecretKey([32]byte{byte(index)})
		keys, signatures = append(keys, key.Public()), append(signatures, bls.Sign(key, message))
	}
	return keys, signatures
}

func decompress[T any, P interface {
	*T
	SetBytes([]byte) (int, error)
}](t *testing.T, data []byte) P {
	t.Helper()
	point := P(new(T))
	_, err := point.SetBytes(data)
	require.NoError(t, err)
	return point
}

func TestAggregateVerifiesOnlyForItsSignersAndMessage(t *testing.T) {
	for name, bls := range map[string]crypto.BLS{"pairing": crypto.NewBLS(), "fast": cryptotest.NewFastBLS()} {
		t.Run(name, func(t *testing.T) {
			message := []byte("message")
			keys, signatures := signWithKeys(bls, 4, message)
			partial, err := bls.Aggregate(signatures[:2])
			require.NoError(t, err)
			aggregate, err := bls.Aggregate([]crypto.BLSSignature{signatures[2], partial})
			require.NoError(t, err)

			var verifiers sync.WaitGroup
			for range 4 {
				verifiers.Go(func() { assert.NoError(t, bls.Verify(keys[:3], message, aggregate)) })
			}
			verifiers.Wait()
			require.ErrorIs(t, bls.Verify(keys[:3], []byte("other"), aggregate), crypto.ErrInvalidBLSSignature)
			for _, otherKeys := range [][]crypto.BLSPublicKey{nil, keys[:2], keys[1:], keys} {
				require.ErrorIs(t, bls.Verify(otherKeys, message, aggregate), crypto.ErrInvalidBLSSignature)
			}
			require.ErrorIs(t, bls.Verify(nil, message, crypto.BLSSignature{}), crypto.ErrInvalidBLSSignature)
			_, err = bls.Aggregate(nil)
			require.ErrorIs(t, err, crypto.ErrInvalidBLSSignature)
		})
	}
}

func TestHollowCertificateIdentitySignatureIsRefused(t *testing.T) {
	key := crypto.NewBLSSecretKey([32]byte{1}).Public()
	negatedKey := new(bls12381.G2Affine).Neg(decompress[bls12381.G2Affine](t, key[:])).Bytes()
	for _, keys := range [][]crypto.BLSPublicKey{nil, {key, negatedKey}, {{identityFlags}}} {
		require.ErrorContains(t, crypto.NewBLS().Verify(keys, nil, crypto.BLSSignature{identityFlags}), "identity element")
	}
}

func TestHollowCertificateRogueKeyHasNoProofOfPossession(t *testing.T) {
	honest, attacker := crypto.NewBLSSecretKey([32]byte{1}), crypto.NewBLSSecretKey([32]byte{2})
	honestKey, attackerKey := honest.Public(), attacker.Public()
	rogueKey := new(bls12381.G2Affine).Sub(
		decompress[bls12381.G2Affine](t, attackerKey[:]), decompress[bls12381.G2Affine](t, honestKey[:])).Bytes()

	// If the rogue key were registered, the attacker alone could sign for both keys.
	require.NoError(t, crypto.NewBLS().Verify([]crypto.BLSPublicKey{honestKey, rogueKey}, nil, attacker.Sign(nil)))
	require.ErrorIs(t, crypto.VerifyPossession(rogueKey, attacker.ProvePossession()), crypto.ErrInvalidBLSSignature)
	require.ErrorIs(t, crypto.VerifyPossession(rogueKey, honest.ProvePossession()), crypto.ErrInvalidBLSSignature)
}

func TestS2PossessionNeedsValidKeyAndOwnTag(t *testing.T) {
	secret := crypto.NewBLSSecretKey([32]byte{1})
	key := secret.Public()
	require.NoError(t, crypto.VerifyPossession(key, secret.ProvePossession()))
	require.ErrorIs(t, crypto.VerifyPossession(key, secret.Sign(key[:])), crypto.ErrInvalidBLSSignature)

	outsideSubgroup := bls12381.GeneratePointNotInG2(decompress[bls12381.G2Affine](t, key[:]).X)
	for expected, invalidKey := range map[string]crypto.BLSPublicKey{
		"identity element":          {identityFlags},
		"not a compressed G2 point": {},
		"subgroup":                  new(bls12381.G2Affine).FromJacobian(&outsideSubgroup).Bytes(),
	} {
		err := crypto.VerifyPossession(invalidKey, crypto.BLSSignature{identityFlags})
		require.ErrorIs(t, err, crypto.ErrInvalidBLSKey)
		require.ErrorContains(t, err, expected)
	}
}

// A second valid encoding of a beacon signature would let its publisher choose between seeds.
func TestS14SignatureOutsideSubgroupIsRefused(t *testing.T) {
	bls := crypto.NewBLS()
	keys, signatures := signWithKeys(bls, 1, nil)
	point := decompress[bls12381.G1Affine](t, signatures[0][:])
	torsion := bls12381.GeneratePointNotInG1(point.X)
	shifted := point.FromJacobian(torsion.AddMixed(point)).Bytes()
	require.ErrorContains(t, bls.Verify(keys, nil, shifted), "outside the subgroup")
}

func TestLibraryHandlesInputThatTheVectorCodeDeclines(t *testing.T) {
	bls := crypto.NewBLS()
	keys, signatures := signWithKeys(bls, 1, nil)
	doubled, err := bls.Aggregate([]crypto.BLSSignature{signatures[0], {identityFlags}, signatures[0]})
	require.NoError(t, err)
	verifyRepeatedKey := func(bls crypto.BLS) error { return bls.Verify([]crypto.BLSPublicKey{keys[0], keys[0]}, nil, doubled) }
	require.NoError(t, verifyRepeatedKey(bls))
	require.NoError(t, crypto.BatchVerifications(bls, verifyRepeatedKey))

	_, err = bls.Aggregate([]crypto.BLSSignature{doubled, doubled, {0xff}})
	require.ErrorContains(t, err, "signature 2: invalid BLS signature")
}

func TestParseBLSSecretKey(t *testing.T) {
	key := crypto.NewBLSSecretKey([32]byte{1})
	parsed, err := crypto.ParseBLSSecretKey(key.Bytes())
	require.NoError(t, err)
	require.Equal(t, key, parsed)
	for _, data := range [][]byte{nil, key.Bytes()[1:], make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)} {
		_, err := crypto.ParseBLSSecretKey(data)
		require.ErrorContains(t, err, "BLS secret key is")
	}
}

func FuzzBLSSignatureIsUnique(f *testing.F) {
	bls := crypto.NewBLS()
	keys, signatures := signWithKeys(bls, 2, nil)
	for _, seed := range [][]byte{signatures[0][:], signatures[1][:], {}, {identityFlags}, {0x40}, {0xff}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var signature crypto.BLSSignature
		copy(signature[:], data)
		require.Equal(t, signature == signatures[0], bls.Verify(keys[:1], nil, signature) == nil)
	})
}

// newCertificateCheck returns a check of count aggregates, each by keyCount keys and of its own message.
func newCertificateCheck(b *testing.B, count, keyCount int) func(crypto.BLS) error {
	keys := make([]crypto.BLSPublicKey, keyCount)
	var secretSum fr.Element
	for index := range keys {
		key := crypto.NewBLSSecretKey([32]byte{byte(index), byte(index >> 8)})
		keys[index] = key.Public()
		secretSum.Add(&secretSum, new(fr.Element).SetBytes(key.Bytes()))
	}
	sumKey, err := crypto.ParseBLSSecretKey(secretSum.Marshal())
	require.NoError(b, err)
	signatures := make([]crypto.BLSSignature, count)
	for index := range signatures {
		signatures[index] = sumKey.Sign([]byte{byte(index)})
	}
	return func(bls crypto.BLS) (err error) {
		for index, signature := range signatures {
			err = errors.Join(err, bls.Verify(keys, []byte{byte(index)}, signature))
		}
		return err
	}
}

// newQuorums returns certificates of 400 seats. Each has about the 267 earliest votes, with delays that vary by jitter
// times the spread between the seats. Seats 256 apart have one key.
func newQuorums(tb testing.TB, count int, jitter float64) (keyLists [][]crypto.BLSPublicKey, aggregates []crypto.BLSSignature) {
	bls, random := crypto.NewBLS(), rand.New(rand.NewPCG(1, 2))
	keys, signatures := signWithKeys(bls, 400, nil)
	for range count {
		var quorumKeys []crypto.BLSPublicKey
		var quorumSignatures []crypto.BLSSignature
		for seat := range keys {
			if float64(seat)/400+jitter*random.NormFloat64() < 2.0/3 {
				quorumKeys, quorumSignatures = append(quorumKeys, keys[seat]), append(quorumSignatures, signatures[seat])
			}
		}
		aggregate, err := bls.Aggregate(quorumSignatures)
		require.NoError(tb, err)
		keyLists, aggregates = append(keyLists, quorumKeys), append(aggregates, aggregate)
	}
	return keyLists, aggregates
}

func TestS2CertificateVerifiesOnlyForItsSignersAfterAnyOther(t *testing.T) {
	defer func(hasIFMA bool) { cpu.X86.HasAVX512IFMA = hasIFMA }(cpu.X86.HasAVX512IFMA)
	cpu.X86.HasAVX512IFMA = false // Only other processors cache key sums.
	bls := crypto.NewBLS()
	keyLists, aggregates := newQuorums(t, 4, 0.2)
	for index, keys := range keyLists {
		require.NoError(t, bls.Verify(keys, nil, aggregates[index]))
		opposites := slices.Clone(keys)
		for position := range opposites {
			opposites[position][0] ^= 0x20 // The sign flag.
		}
		for _, other := range [][]crypto.BLSPublicKey{
			keys[1:], slices.Concat(keys, keys[:1]), keyLists[(index+1)%len(keyLists)], opposites, slices.Concat(keys, opposites),
		} {
			require.ErrorIs(t, bls.Verify(other, nil, aggregates[index]), crypto.ErrInvalidBLSSignature)
			require.NoError(t, bls.Verify(keys, nil, aggregates[index]))
		}
	}
}

func BenchmarkSuccessiveCertificates(b *testing.B) {
	for _, jitter := range []float64{0.1, 0.3} {
		b.Run(fmt.Sprintf("jitter=%.1f", jitter), func(b *testing.B) {
			bls := crypto.NewBLS()
			keyLists, aggregates := newQuorums(b, 4, jitter)
			for index, keys := range keyLists { // Fills the key cache.
				require.NoError(b, bls.Verify(keys, nil, aggregates[index]))
			}
			for index := 0; b.Loop(); index = (index + 1) % len(keyLists) {
				require.NoError(b, bls.Verify(keyLists[index], nil, aggregates[index]))
			}
		})
	}
}

func BenchmarkBLS(b *testing.B) {
	bls := crypto.NewBLS()
	b.Run("sign", func(b *testing.B) {
		key := crypto.NewBLSSecretKey([32]byte{})
		for b.Loop() {
			key.Sign(nil)
		}
	})
	for _, count := range []int{2, 3, 267} {
		b.Run(fmt.Sprintf("aggregate=%d", count), func(b *testing.B) {
			_, signatures := signWithKeys(bls, count, nil)
			for b.Loop() {
				_, err := bls.Aggregate(signatures)
				require.NoError(b, err)
			}
		})
	}
	for _, size := range []struct{ count, keyCount int }{{1, 1}, {1, 55}, {1, 267}, {2, 55}, {10, 55}, {40, 55}} {
		b.Run(fmt.Sprintf("verify=%d,keys=%d", size.count, size.keyCount), func(b *testing.B) {
			check := newCertificateCheck(b, size.count, size.keyCount)
			require.NoError(b, check(bls)) // Fills the key cache.
			for b.Loop() {
				require.NoError(b, crypto.BatchVerifications(bls, check))
			}
		})
	}
}
