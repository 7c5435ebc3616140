// Package edbulk owns Ed25519 key derivation and signing in bulk, for development accounts. Its results
// equal those of RFC 8032. Its table lookups depend on the private key, so it must never process a key
// that is secret.
package edbulk

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

var getBaseTable = sync.OnceValue(newBaseTable)

// Request asks for the signature of Message. PublicKey must belong to Seed.
type Request struct {
	Seed, PublicKey, Message [32]byte
}

// DerivePublicKeys returns the public key of each seed.
func DerivePublicKeys(seeds [][32]byte) [][32]byte {
	scalars := make([]edwards25519.Scalar, len(seeds))
	for index := range seeds {
		scalars[index], _ = expandSeed(&seeds[index])
	}
	return getBaseTable().multiplyScalars(scalars)
}

// SignRequests returns the signature of each request.
func SignRequests(requests []Request) [][64]byte {
	keys, nonces := make([]edwards25519.Scalar, len(requests)), make([]edwards25519.Scalar, len(requests))
	for index := range requests {
		var prefix [32]byte
		keys[index], prefix = expandSeed(&requests[index].Seed)
		nonces[index] = hashToScalar(prefix, requests[index].Message)
	}
	signatures := make([][64]byte, len(requests))
	for index, commitment := range getBaseTable().multiplyScalars(nonces) {
		response := hashToScalar(commitment, requests[index].PublicKey, requests[index].Message)
		response.MultiplyAdd(&response, &keys[index], &nonces[index])
		copy(signatures[index][:32], commitment[:])
		copy(signatures[index][32:], response.Bytes())
	}
	return signatures
}

func expandSeed(seed *[32]byte) (key edwards25519.Scalar, prefix [32]byte) {
	digest := sha512.Sum512(seed[:])
	_, _ = key.SetBytesWithClamping(digest[:32]) // Fails only for another length.
	return key, [32]byte(digest[32:])
}

func hashToScalar(parts ...[32]byte) (scalar edwards25519.Scalar) {
	input := make([]byte, 0, 3*32)
	for _, part := range parts {
		input = append(input, part[:]...)
	}
	digest := sha512.Sum512(input)
	_, _ = scalar.SetUniformBytes(digest[:]) // Fails only for another length.
	return scalar
}
