//go:build !purego

package blsbatch

import (
	"fmt"
	"math/big"
	"math/rand"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto/kerneltest"
)

const testTag = "blsbatch test"

func TestMain(m *testing.M) { kerneltest.RunWithEachKernelSet(m) }

func skipIfUnsupported(t testing.TB) {
	t.Helper()
	if !IsSupported() {
		t.Skip("the processor lacks AVX2 or FMA")
	}
}

func newValidEntries(t testing.TB, entryCount, keyCount int) []Entry {
	t.Helper()
	random := rand.New(rand.NewSource(1))
	entries := make([]Entry, entryCount)
	for index := range entries {
		entry, secretSum := &entries[index], new(big.Int)
		for range keyCount {
			secret := new(big.Int).Rand(random, fr.Modulus())
			secretSum.Add(secretSum, secret)
			entry.Keys = append(entry.Keys, new(bls12381.G2Affine).ScalarMultiplicationBase(secret))
		}
		entry.Message = fmt.Append(nil, index)
		hash, err := bls12381.HashToG1(entry.Message, []byte(testTag))
		require.NoError(t, err)
		entry.Signature = hash.ScalarMultiplication(&hash, secretSum.Mod(secretSum, fr.Modulus())).Bytes()
	}
	return entries
}

// verifyWithLibrary is the reference: the standard equation for one entry, computed by gnark-crypto.
func verifyWithLibrary(t testing.TB, entry Entry) bool {
	t.Helper()
	var signature bls12381.G1Affine
	if _, err := signature.SetBytes(entry.Signature[:]); err != nil || signature.IsInfinity() {
		return false
	}
	var keySum bls12381.G2Affine
	for _, key := range entry.Keys {
		keySum.Add(&keySum, key)
	}
	hash, err := bls12381.HashToG1(entry.Message, []byte(testTag))
	require.NoError(t, err)
	_, _, _, generator := bls12381.Generators()
	isValid, err := bls12381.PairingCheck([]bls12381.G1Affine{hash, *signature.Neg(&signature)}, []bls12381.G2Affine{keySum, generator})
	require.NoError(t, err)
	return isValid
}

func addToSignature(t testing.TB, entry *Entry, addend *bls12381.G1Affine) {
	t.Helper()
	point, err := decompressWithLibrary(entry.Signature)
	require.NoError(t, err)
	entry.Signature = point.Add(point, addend).Bytes()
}

func TestVerifyAcceptsEveryBatchAndKeyCount(t *testing.T) {
	longtest.SkipIfShort(t)
	skipIfUnsupported(t)
	entries := newValidEntries(t, 41, 2)
	require.False(t, Verify(nil, testTag))
	require.False(t, Verify(entries, "other tag"))
	for count := 1; count <= len(entries); count++ {
		require.True(t, Verify(entries[:count], testTag), "%d entries", count)
		require.True(t, Verify(newValidEntries(t, 1, count), testTag), "%d keys", count)
	}
}

func TestVerifySumsExactlyTheKeysOfEntriesWithUnequalKeyCounts(t *testing.T) {
	skipIfUnsupported(t)
	var valid []Entry
	for _, keyCount := range []int{9, 1, 17, 2, 8, 16, 3, 17, 1, 60, 2} {
		valid = append(valid, newValidEntries(t, 1, keyCount)...)
	}
	require.True(t, Verify(valid, testTag))
	for index, entry := range valid {
		for _, keys := range [][]*bls12381.G2Affine{entry.Keys[:len(entry.Keys)-1], append(slices.Clone(entry.Keys), GetScaledGenerator())} {
			entries := slices.Clone(valid)
			entries[index].Keys = keys
			require.False(t, Verify(entries, testTag), "entry %d with %d keys", index, len(keys))
		}
	}
}

func TestVerifyRejectsAnInvalidEntryAtEveryIndex(t *testing.T) {
	longtest.SkipIfShort(t)
	skipIfUnsupported(t)
	valid := newValidEntries(t, 17, 3)
	_, _, generator, _ := bls12381.Generators()
	torsion := bls12381.GeneratePointNotInG1(fp.One())
	for name, alterEntry := range map[string]func(*Entry){
		"other message":      func(e *Entry) { e.Message = []byte("other") },
		"missing key":        func(e *Entry) { e.Keys = e.Keys[1:] },
		"no keys":            func(e *Entry) { e.Keys = nil },
		"cancelling keys":    func(e *Entry) { e.Keys = []*bls12381.G2Affine{e.Keys[0], new(bls12381.G2Affine).Neg(e.Keys[0])} },
		"repeated keys":      func(e *Entry) { e.Keys = slices.Repeat(e.Keys, 2) },
		"negated signature":  func(e *Entry) { e.Signature[0] ^= largestYFlag },
		"identity signature": func(e *Entry) { e.Signature = Signature{compressedFlag | identityFlag} },
		"other signature":    func(e *Entry) { addToSignature(t, e, &generator) },
		"S14 order 3":        func(e *Entry) { addToSignature(t, e, &bls12381.G1Affine{Y: fp.NewElement(2)}) },
		"S14 torsion":        func(e *Entry) { addToSignature(t, e, new(bls12381.G1Affine).FromJacobian(&torsion)) },
	} {
		for _, count := range []int{1, 2, 8, 17} {
			for index := range count {
				entries := slices.Clone(valid[:count])
				alterEntry(&entries[index])
				require.False(t, verifyWithLibrary(t, entries[index]), name)
				require.False(t, Verify(entries, testTag), "%s: entry %d of %d", name, index, count)
			}
		}
	}
}

// Each guard is tested alone, because the pairing check or the other guard would hide its absence.
func TestIdentitySignatureAndKeySumAreRejectedBeforePairing(t *testing.T) {
	skipIfUnsupported(t)
	_, _, _, key := bls12381.Generators()
	entry := Entry{Keys: []*bls12381.G2Affine{&key, new(bls12381.G2Affine).Neg(&key)}, Signature: Signature{compressedFlag | identityFlag}}
	for _, entries := range [][]Entry{{entry}, {entry, entry}} {
		batch := equation{entries, make([]pairVector, 1), new([2]g2Point), new(scratchSpace)}
		require.False(t, batch.loadSignatures())
		require.False(t, batch.loadKeys())
	}
}

func TestVerifyRejectsErrorsThatCancel(t *testing.T) {
	skipIfUnsupported(t)
	valid := newValidEntries(t, 10, 1)
	_, _, generator, _ := bls12381.Generators()
	for first := range valid {
		for second := range first {
			entries := slices.Clone(valid)
			addToSignature(t, &entries[first], &generator)
			addToSignature(t, &entries[second], new(bls12381.G1Affine).Neg(&generator))
			require.False(t, Verify(entries, testTag), "entries %d and %d", first, second)
		}
	}
}

func FuzzVerifyMatchesLibrary(f *testing.F) {
	skipIfUnsupported(f)
	valid := newValidEntries(f, 9, 2)
	f.Add([]byte("message"), []byte{1}, []byte{}, uint8(0), uint8(0))
	f.Add([]byte{}, []byte{2, 3}, []byte{}, uint8(9), uint8(4))
	f.Add([]byte{}, []byte{2}, []byte{largestYFlag}, uint8(3), uint8(1))
	f.Fuzz(func(t *testing.T, message, secretBytes, flippedBits []byte, otherCount, index uint8) {
		secret := new(fr.Element).SetBytes(secretBytes).BigInt(new(big.Int))
		if secret.Sign() == 0 {
			secret.SetInt64(1)
		}
		hash, err := bls12381.HashToG1(message, []byte(testTag))
		require.NoError(t, err)
		key := new(bls12381.G2Affine).ScalarMultiplicationBase(secret)
		entry := Entry{[]*bls12381.G2Affine{key}, message, hash.ScalarMultiplication(&hash, secret).Bytes()}
		for offset := range min(len(flippedBits), len(entry.Signature)) {
			entry.Signature[offset] ^= flippedBits[offset]
		}
		entries := slices.Clone(valid[:int(otherCount)%(len(valid)+1)])
		entries = slices.Insert(entries, int(index)%(len(entries)+1), entry)
		require.Equal(t, verifyWithLibrary(t, entry), Verify(entries, testTag))
	})
}
