// Package cryptotest owns an insecure, fast replacement for BLS, for tests and simulations only.
package cryptotest

import (
	"encoding/binary"
	"fmt"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// NewFastBLS returns a scheme in which a signature is the product of the public key and the message
// hash. It aggregates like BLS and detects a wrong message or signer set, but anyone can forge it.
// Its signatures are incompatible with BLSSecretKey.Sign and with threshold recovery.
func NewFastBLS() crypto.BLS { return fastBLS{} }

type fastBLS struct{}

const wordSize = 8

// vector is a signature, or the start of a public key, as integers modulo 2^64.
type vector [len(crypto.BLSSignature{}) / wordSize]uint64

func (v *vector) add(data []byte) {
	for index := range v {
		v[index] += binary.LittleEndian.Uint64(data[index*wordSize:])
	}
}

func (v *vector) encode() (signature crypto.BLSSignature) {
	for index, word := range v {
		binary.LittleEndian.PutUint64(signature[index*wordSize:], word)
	}
	return signature
}

func computeSignature(keys []crypto.BLSPublicKey, message []byte) crypto.BLSSignature {
	var sum vector
	for index := range keys {
		sum.add(keys[index][:])
	}
	hash := crypto.Sum(0, message)
	for index := range sum {
		// An odd factor is invertible, so distinct key sums give distinct signatures.
		sum[index] *= binary.LittleEndian.Uint64(hash[index*wordSize%len(hash):]) | 1
	}
	return sum.encode()
}

func (fastBLS) Sign(key *crypto.BLSSecretKey, message []byte) crypto.BLSSignature {
	return computeSignature([]crypto.BLSPublicKey{key.Public()}, message)
}

func (fastBLS) Aggregate(signatures []crypto.BLSSignature) (crypto.BLSSignature, error) {
	var sum vector
	for index := range signatures {
		sum.add(signatures[index][:])
	}
	if sum == (vector{}) {
		return crypto.BLSSignature{}, fmt.Errorf("%w: the sum is the identity element", crypto.ErrInvalidBLSSignature)
	}
	return sum.encode(), nil
}

func (fastBLS) Verify(keys []crypto.BLSPublicKey, message []byte, signature crypto.BLSSignature) error {
	if signature == (crypto.BLSSignature{}) || signature != computeSignature(keys, message) {
		return fmt.Errorf("%w: does not match the message and public keys", crypto.ErrInvalidBLSSignature)
	}
	return nil
}
