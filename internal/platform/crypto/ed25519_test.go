package crypto_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
)

func newSignedHashes(count int) []crypto.SignedHash {
	entries := make([]crypto.SignedHash, count)
	for index := range entries {
		hash := crypto.Hash{byte(index), byte(index >> 8)}
		key := crypto.NewSigningKey(hash)
		entries[index] = crypto.SignedHash{PublicKey: key.Public(), Message: hash, Signature: key.Sign(hash[:])}
	}
	return entries
}

func decodeHex32(t *testing.T, text string) (value [32]byte) {
	t.Helper()
	require.NoError(t, crypto.DecodeHex(value[:], []byte(text), "test vector"))
	return value
}

// requireInvalidIndices checks that batch and single verification both reject exactly expected.
func requireInvalidIndices(t *testing.T, expected []int, entries []crypto.SignedHash) {
	t.Helper()
	require.Equal(t, expected, crypto.VerifyBatch(entries))
	for index, entry := range entries {
		isValid := crypto.VerifySignature(entry.PublicKey, entry.Message[:], entry.Signature)
		require.Equal(t, !slices.Contains(expected, index), isValid, "entry %d", index)
	}
}

func TestSigningKeyMatchesStandardLibrary(t *testing.T) {
	seed, message := [32]byte{1, 2, 3}, []byte("message")
	key, expected := crypto.NewSigningKey(seed), ed25519.NewKeyFromSeed(seed[:])
	require.Equal(t, seed, key.Seed())
	require.Equal(t, expected, key.Standard())
	require.Equal(t, [64]byte(ed25519.Sign(expected, message)), key.Sign(message))
}

func TestVerifyBatchIsolatesInvalidSignatures(t *testing.T) {
	entries := newSignedHashes(2115) // The last 3 entries are too few for the vector path.
	requireInvalidIndices(t, nil, nil)
	requireInvalidIndices(t, nil, entries)

	entries[0].Message[9]++
	entries[511].Signature[0]++
	entries[512].PublicKey = [32]byte{2} // No curve point has y = 2.
	entries[2047].Message[9]++
	entries[2048].Signature[40]++
	entries[2114].Signature = entries[2113].Signature
	requireInvalidIndices(t, []int{0, 511, 512, 2047, 2048, 2114}, entries)
}

func TestZIP215AcceptsSmallOrderAndNonCanonicalPoints(t *testing.T) {
	var encodings [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *new(curve.CompressedEdwardsY).SetEdwardsPoint(point))
	}
	encodings = append(encodings, [32]byte{0: 1, 31: 0x80})
	for _, format := range []string{"ec%sff", "ed%s7f", "ed%sff", "ee%s7f", "ee%sff"} {
		encodings = append(encodings, decodeHex32(t, fmt.Sprintf(format, strings.Repeat("ff", 30))))
	}
	entries := newSignedHashes(1)
	for _, publicKey := range encodings {
		for _, commitment := range encodings {
			entry := crypto.SignedHash{PublicKey: publicKey}
			copy(entry.Signature[:], commitment[:])
			entries = append(entries, entry)
		}
	}
	requireInvalidIndices(t, nil, entries)

	entries[0].Message[0]++ // The fallback after a failed batch must apply the same rules.
	requireInvalidIndices(t, []int{0}, entries)
}

func TestZIP215RejectsNonCanonicalScalar(t *testing.T) {
	canonical := crypto.SignedHash{PublicKey: [32]byte{1}, Signature: [64]byte{1}}
	unreduced := canonical
	groupOrder := decodeHex32(t, "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	copy(unreduced.Signature[32:], groupOrder[:])
	requireInvalidIndices(t, []int{1}, []crypto.SignedHash{canonical, unreduced})
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, shape := range []struct{ size, invalidCount int }{
		{1, 0}, {8, 0}, {32, 0}, {64, 0}, {512, 0}, {2000, 0}, {512, 1}, {512, 512},
	} {
		b.Run(fmt.Sprintf("size=%d/invalid=%d", shape.size, shape.invalidCount), func(b *testing.B) {
			entries := newSignedHashes(shape.size)
			for index := range shape.invalidCount {
				entries[index].Message[9]++
			}
			for b.Loop() {
				crypto.VerifyBatch(entries)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*shape.size), "ns/signature")
		})
	}
}

// BenchmarkVerifyFrequentPayer verifies 750 signatures, of which one key has made a given share.
func BenchmarkVerifyFrequentPayer(b *testing.B) {
	for _, percent := range []int{0, 67} {
		b.Run(fmt.Sprintf("percent=%d", percent), func(b *testing.B) {
			entries, key := newSignedHashes(750), crypto.NewSigningKey([32]byte{})
			for index := range len(entries) * percent / 100 {
				entries[index].PublicKey, entries[index].Signature = key.Public(), key.Sign(entries[index].Message[:])
			}
			for b.Loop() {
				require.Empty(b, crypto.VerifyBatch(entries))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(entries)), "ns/signature")
		})
	}
}
