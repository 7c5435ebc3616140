package crypto

import (
	standard "crypto/ed25519"
	"crypto/rand"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/salvora/salvora/internal/platform/crypto/edbatch"
)

const (
	// maxBatchSize bounds the memory of one batch equation to 3 MiB.
	maxBatchSize = 2048
	// retryBatchSize is the size of the batches into which a rejected batch is split.
	retryBatchSize = 64
	// minHintedEntries is the size from which every processor uses the vector kernels, which alone read hints.
	minHintedEntries = 16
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
type SignedHash = edbatch.Entry

// SignatureHint speeds up the verification of two signatures, and cannot change its result.
type SignatureHint = edbatch.Hint

// VerifyBatch returns, in ascending order, the indices of the entries that VerifySignature rejects.
// The batch coefficients come from the operating system, and the result does not depend on them.
// hints[i], if present, is for entries 2i and 2i + 1. It may set the XSum of any entry.
func VerifyBatch(entries []SignedHash, hints ...SignatureHint) (invalidIndices []int) {
	batchCount := 1 + len(entries)/maxBatchSize
	return verifyInBatches(entries, hints, 0, (2+len(entries)/batchCount)&^1)
}

// verifyInBatches returns the indices of the invalid entries, counted from firstIndex. batchSize is even. A batch equation
// can only accept: an entry is reported as invalid only if VerifySignature rejects it.
func verifyInBatches(entries []SignedHash, hints []SignatureHint, firstIndex, batchSize int) (invalidIndices []int) {
	for batch := range slices.Chunk(entries, batchSize) {
		switch {
		case len(batch) > 1 && isBatchValid(batch, hints):
		case len(batch) > retryBatchSize:
			invalidIndices = append(invalidIndices, verifyInBatches(batch, hints, firstIndex, retryBatchSize)...)
		default:
			for index := range batch {
				if entry := &batch[index]; !VerifySignature(entry.PublicKey, entry.Message[:], entry.Signature) {
					invalidIndices = append(invalidIndices, firstIndex+index)
				}
			}
		}
		firstIndex, hints = firstIndex+len(batch), hints[min(batchSize/2, len(hints)):]
	}
	return invalidIndices
}

// isBatchValid checks one batch equation over entries.
func isBatchValid(entries []SignedHash, hints []SignatureHint) bool {
	if edbatch.IsFaster(len(entries)) {
		return edbatch.Verify(entries, hints)
	}
	return edbatch.VerifyPortable(entries)
}

// ComputeHints returns the hints for VerifyBatch, or nil if they would not speed it up or a point is not on the curve.
// It takes square roots only for the entries whose XSum is zero.
func ComputeHints(entries []SignedHash) []SignatureHint {
	if len(entries) < minHintedEntries {
		return nil
	}
	unknown := slices.DeleteFunc(slices.Clone(entries), func(entry SignedHash) bool { return entry.XSum != [32]byte{} })
	if !edbatch.SetXSums(unknown) {
		return nil
	}
	for index := range entries {
		if entries[index].XSum == [32]byte{} {
			entries[index].XSum, unknown = unknown[0].XSum, unknown[1:]
		}
	}
	hints := make([]SignatureHint, (len(entries)+1)/2)
	for index := range hints {
		hints[index] = edbatch.NewHint(&entries[2*index].XSum, &entries[min(2*index+1, len(entries)-1)].XSum)
	}
	return hints
}
