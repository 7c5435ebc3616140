//go:build !purego

package edbatch

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto/kerneltest"
)

func TestMain(m *testing.M) { kerneltest.RunWithEachKernelSet(m) }

func skipIfUnsupported(tb testing.TB) {
	tb.Helper()
	if !IsSupported() {
		tb.Skip("the processor lacks AVX2 or FMA")
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func drawBytes(random *rand.Rand) (value [32]byte) {
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return value
}

func drawScalar(random *rand.Rand) *scalar.Scalar {
	encoding, value := drawBytes(random), scalar.New()
	_, _ = value.SetBytesModOrder(encoding[:]) // Only a wrong length is an error.
	return value
}

// encodePoint returns the encoding of [logarithm]B plus one of the 8 points of small order.
func encodePoint(logarithm *scalar.Scalar, torsionIndex int) [32]byte {
	value := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, logarithm)
	return *new(curve.CompressedEdwardsY).SetEdwardsPoint(value.Add(value, curve.EIGHT_TORSION[torsionIndex]))
}

// signEntry signs a random message. secret and nonce are the logarithms of publicKey and commitment.
func signEntry(random *rand.Rand, publicKey, commitment [32]byte, secret, nonce *scalar.Scalar) Entry {
	entry := Entry{PublicKey: publicKey, Message: drawBytes(random)}
	copy(entry.Signature[:], commitment[:])
	digest := sha512.Sum512(slices.Concat(commitment[:], publicKey[:], entry.Message[:]))
	response, _ := scalar.NewFromBytesModOrderWide(digest[:]) // Only a wrong length is an error.
	response.Add(response.Mul(response, secret), nonce)
	_ = response.ToBytes(entry.Signature[32:])
	return entry
}

func drawEntry(random *rand.Rand, keyTorsion, commitmentTorsion int) Entry {
	secret, nonce := drawScalar(random), drawScalar(random)
	return signEntry(random, encodePoint(secret, keyTorsion), encodePoint(nonce, commitmentTorsion), secret, nonce)
}

func newValidEntries(count int) []Entry {
	random, entries := newRandom(1), make([]Entry, count)
	for index := range entries {
		entries[index] = drawEntry(random, 0, 0)
	}
	return entries
}

func verifyWithLibrary(entry Entry) bool {
	options := &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
	return ed25519.VerifyWithOptions(entry.PublicKey[:], entry.Message[:], entry.Signature[:], options)
}

func verifyOnAllPaths(t *testing.T, entries []Entry) bool {
	t.Helper()
	isValid := VerifyPortable(entries)
	require.Equal(t, isValid && IsSupported(), Verify(entries, nil))
	hints := computeHintsWithLibrary(entries)
	require.Equal(t, isValid && IsSupported(), Verify(entries, hints))
	require.Equal(t, isValid && IsSupported(), Verify(entries, hints[:len(hints)/2]))
	return isValid
}

func requireValidity(t *testing.T, expected bool, entry Entry) {
	t.Helper()
	require.Equal(t, expected, verifyWithLibrary(entry), "library, entry %x", entry)
	require.Equal(t, expected, verifyOnAllPaths(t, []Entry{entry}), "Verify, entry %x", entry)
}

func TestVerifyAtLaneAndLayoutBoundaries(t *testing.T) {
	longtest.SkipIfShort(t)
	entries := newValidEntries(2048)
	require.True(t, verifyOnAllPaths(t, nil))
	for _, size := range []int{
		1, 7, 8, 9, minMediumWindowTerms / 2, minMediumWindowTerms - 1, minMediumWindowTerms, minWideWindowTerms / 2,
		minWideWindowTerms - 1, minWideWindowTerms, 2048,
	} {
		require.True(t, verifyOnAllPaths(t, entries[:size]), "size %d", size)
		for index := size - 1; index >= 0; index -= 1 + size/16 {
			entries[index].Message[0]++
			require.False(t, verifyOnAllPaths(t, entries[:size]), "size %d, invalid index %d", size, index)
			entries[index].Message[0]--
		}
	}
}

func TestZIP215AcceptsSmallOrderMixedOrderAndNonCanonicalPoints(t *testing.T) {
	random, encodings := newRandom(2), listSmallOrderEncodings()
	require.Len(t, encodings, 14) // Their 196 pairs are the cases of the ZIP-215 test vectors.
	logarithms := slices.Repeat([]*scalar.Scalar{scalar.New()}, len(encodings))
	for torsionIndex := range curve.EIGHT_TORSION {
		logarithm := drawScalar(random)
		encodings, logarithms = append(encodings, encodePoint(logarithm, torsionIndex)), append(logarithms, logarithm)
	}
	var entries []Entry
	for keyIndex, publicKey := range encodings {
		for commitmentIndex, commitment := range encodings {
			entry := signEntry(random, publicKey, commitment, logarithms[keyIndex], logarithms[commitmentIndex])
			requireValidity(t, true, entry)
			entries = append(entries, entry)
		}
	}
	require.True(t, verifyOnAllPaths(t, entries))
	for batch := range slices.Chunk(entries, minMediumWindowTerms) {
		require.True(t, verifyOnAllPaths(t, batch))
	}
}

func TestZIP215RejectsNonCanonicalScalars(t *testing.T) {
	random, zero, minusOne := newRandom(3), scalar.New(), scalar.New().Neg(scalar.One())
	var order [32]byte
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order[:]))
	for _, nonce := range []*scalar.Scalar{zero, minusOne, drawScalar(random)} {
		entry := signEntry(random, encodePoint(zero, 0), encodePoint(nonce, 0), zero, nonce) // s = nonce.
		requireValidity(t, true, entry)
		response := decodeInteger(entry.Signature[32:])
		for response.Add(response, decodeInteger(order[:])).BitLen() <= 256 {
			*(*[32]byte)(entry.Signature[32:]) = encodeInteger(response)
			requireValidity(t, false, entry)
		}
	}
}

func TestZIP215RejectsPointsOffTheCurve(t *testing.T) {
	requireValidity(t, false, Entry{PublicKey: [32]byte{2}, Signature: [64]byte{1}})
	requireValidity(t, false, Entry{PublicKey: [32]byte{1}, Signature: [64]byte{2}})
}

func TestVerifyRejectsErrorsThatCancelUnderEqualCoefficients(t *testing.T) {
	entries := slices.Repeat(newValidEntries(1), 64)
	require.True(t, verifyOnAllPaths(t, entries))
	response := decodeInteger(entries[0].Signature[32:])
	for index := 1; index < len(entries); index++ {
		batch := slices.Clone(entries)
		*(*[32]byte)(batch[0].Signature[32:]) = encodeInteger(new(big.Int).Add(response, big.NewInt(1)))
		*(*[32]byte)(batch[index].Signature[32:]) = encodeInteger(new(big.Int).Sub(response, big.NewInt(1)))
		require.False(t, verifyOnAllPaths(t, batch), "index %d", index)
	}
}

// FuzzVerifyMatchesLibrary XORs mutation into one valid entry, which may have points of mixed order.
func FuzzVerifyMatchesLibrary(f *testing.F) {
	validEntries := newValidEntries(minWideWindowTerms + 32)
	f.Add(uint64(0), uint16(0), uint8(0), []byte{})
	f.Add(uint64(1), uint16(64), uint8(31), []byte{0x80})
	f.Add(uint64(2), uint16(300), uint8(127), []byte{0x10})
	f.Add(uint64(3), uint16(300), uint8(0), []byte{})
	f.Fuzz(func(t *testing.T, seed uint64, size uint16, offset uint8, mutation []byte) {
		random := newRandom(seed)
		entry := drawEntry(random, random.IntN(8), random.IntN(8))
		encoding := slices.Concat(entry.PublicKey[:], entry.Message[:], entry.Signature[:])
		for index, mask := range mutation {
			encoding[(int(offset)+index)%len(encoding)] ^= mask
		}
		entry = Entry{PublicKey: [32]byte(encoding), Message: [32]byte(encoding[32:]), Signature: [64]byte(encoding[64:])}
		entries := slices.Clone(validEntries[:1+int(size)%len(validEntries)])
		entries[random.IntN(len(entries))] = entry
		require.Equal(t, verifyWithLibrary(entry), verifyOnAllPaths(t, entries))
	})
}

func TestVerifyChecksEachSignatureOfARepeatedKey(t *testing.T) {
	random := newRandom(4)
	secrets := []*scalar.Scalar{scalar.One(), drawScalar(random), drawScalar(random)} // The first key is the base point.
	entries := make([]Entry, 30)
	for index := range entries {
		keyIndex, nonce := index%len(secrets), drawScalar(random)
		entries[index] = signEntry(random, encodePoint(secrets[keyIndex], keyIndex), encodePoint(nonce, 0), secrets[keyIndex], nonce)
	}
	require.True(t, verifyOnAllPaths(t, entries))
	for index := range entries {
		batch, otherIndex := slices.Clone(entries), (index+len(secrets))%len(entries)
		batch[index].Message = entries[otherIndex].Message
		require.False(t, verifyOnAllPaths(t, batch), "index %d", index)
		batch[otherIndex].Message = entries[index].Message
		require.False(t, verifyOnAllPaths(t, batch), "indices %d and %d", index, otherIndex)
	}
}

func FuzzChallengesMatchStandardLibrary(f *testing.F) {
	for count := range uint8(3 * hashLaneCount) {
		f.Add(uint64(count), count)
	}
	f.Fuzz(func(t *testing.T, seed uint64, count uint8) {
		random, entries := newRandom(seed), make([]Entry, count)
		for index := range entries {
			entries[index] = Entry{PublicKey: drawBytes(random), Message: drawBytes(random)}
			*(*[32]byte)(entries[index].Signature[:]) = drawBytes(random)
		}
		expected, actual := make([]challenge, count), make([]challenge, count)
		computeChallengesPortably(expected, entries)
		computeChallenges(actual, entries)
		require.Equal(t, expected, actual)
	})
}

func BenchmarkVerify(b *testing.B) {
	skipIfUnsupported(b)
	for _, size := range []int{1, 2, 4, 8, 16, 32, 64, 190, 250, 375, 512, 2000} {
		for _, hasHints := range []bool{false, true} {
			b.Run(fmt.Sprintf("size=%d/hints=%t", size, hasHints), func(b *testing.B) {
				entries, hints := newValidEntries(size), []Hint(nil)
				if hasHints {
					hints = computeHintsWithLibrary(entries)
				}
				for b.Loop() {
					require.True(b, Verify(entries, hints))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/signature")
			})
		}
	}
}
