package crypto

import (
	standard "crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/salvora/salvora/internal/crypto/edbatch"
)

const (
	// maxLibraryBatchSize bounds the signatures in one batch equation of curve25519-voi, which verifies
	// a failed batch one signature at a time. It also bounds the work that one invalid signature causes.
	maxLibraryBatchSize = 512
	// minVectorBatchSize is the smallest batch that edbatch verifies faster than the library.
	minVectorBatchSize = 8
	// maxVectorBatchSize bounds the memory of one edbatch call to about 1 MiB.
	maxVectorBatchSize = 2048
	// retryBatchSize is the size of the batches into which a batch that edbatch rejects is split.
	retryBatchSize = 64
)

// SigningKey is an Ed25519 private key.
type SigningKey struct {
	private ed25519.PrivateKey
}

// GenerateSeed returns a secret seed from the operating system's generator.
func GenerateSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return seed
}

// NewSigningKey derives a key from its RFC 8032 seed.
func NewSigningKey(seed [32]byte) *SigningKey {
	return &SigningKey{private: ed25519.NewKeyFromSeed(seed[:])}
}

// Seed returns the secret seed of the key.
func (k *SigningKey) Seed() [32]byte { return [32]byte(k.private[:ed25519.SeedSize]) }

// Public returns the public key.
func (k *SigningKey) Public() [32]byte { return [32]byte(k.private[ed25519.SeedSize:]) }

// Sign returns the deterministic signature of message.
func (k *SigningKey) Sign(message []byte) [64]byte {
	return [64]byte(ed25519.Sign(k.private, message))
}

// Standard returns a copy of the key for crypto/tls and crypto/x509.
func (k *SigningKey) Standard() standard.PrivateKey {
	return standard.PrivateKey(slices.Clone(k.private))
}

// newVerifyOptions selects the ZIP-215 rules, under which single and batch verification accept the
// same signatures. Under other rules, validators could disagree on the validity of a block.
func newVerifyOptions() *ed25519.Options {
	return &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}
}

// VerifySignature reports whether signature is a valid Ed25519 signature of message by publicKey.
func VerifySignature(publicKey [32]byte, message []byte, signature [64]byte) bool {
	return ed25519.VerifyWithOptions(publicKey[:], message, signature[:], newVerifyOptions())
}

// SignedHash is an Ed25519 signature whose message is a hash.
type SignedHash struct {
	PublicKey [32]byte
	Hash      Hash
	Signature [64]byte
}

// VerifyBatch returns, in ascending order, the indices of the entries that VerifySignature rejects.
// The batch coefficients come from the operating system, and the result does not depend on them.
func VerifyBatch(entries []SignedHash) (invalidIndices []int) {
	if !edbatch.IsSupported() {
		return verifyWithLibrary(entries, 0)
	}
	return verifyWithVectors(entries, 0, maxVectorBatchSize)
}

// verifyWithVectors returns the indices of the invalid entries, counted from firstIndex. edbatch can
// only accept: an entry is reported as invalid only if the library rejects it.
func verifyWithVectors(entries []SignedHash, firstIndex, batchSize int) (invalidIndices []int) {
	for batch := range slices.Chunk(entries, batchSize) {
		switch {
		case len(batch) >= minVectorBatchSize && edbatch.Verify(convertEntries(batch)):
		case len(batch) > retryBatchSize:
			invalidIndices = append(invalidIndices, verifyWithVectors(batch, firstIndex, retryBatchSize)...)
		default:
			invalidIndices = append(invalidIndices, verifyWithLibrary(batch, firstIndex)...)
		}
		firstIndex += len(batch)
	}
	return invalidIndices
}

func convertEntries(entries []SignedHash) []edbatch.Entry {
	converted := make([]edbatch.Entry, len(entries))
	for index, entry := range entries {
		converted[index] = edbatch.Entry{PublicKey: entry.PublicKey, Message: entry.Hash, Signature: entry.Signature}
	}
	return converted
}

// verifyWithLibrary returns the indices of the invalid entries, counted from firstIndex.
func verifyWithLibrary(entries []SignedHash, firstIndex int) (invalidIndices []int) {
	options := newVerifyOptions()
	verifier := ed25519.NewBatchVerifierWithCapacity(min(len(entries), maxLibraryBatchSize))
	for start := 0; start < len(entries); start += maxLibraryBatchSize {
		// Precomputed tables help only when a key is reused, and most payers sign once per batch.
		verifier.Reset().ForceNoPublicKeyExpansion()
		for index := start; index < min(start+maxLibraryBatchSize, len(entries)); index++ {
			entry := &entries[index]
			verifier.AddWithOptions(entry.PublicKey[:], entry.Hash[:], entry.Signature[:], options)
		}
		_, results := verifier.Verify(nil)
		for offset, isValid := range results {
			if !isValid {
				invalidIndices = append(invalidIndices, firstIndex+start+offset)
			}
		}
	}
	return invalidIndices
}
