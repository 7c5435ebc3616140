// Package crypto owns the cryptographic primitives: domain-separated SHA-256, Ed25519 under the
// ZIP-215 rules, and aggregate and threshold BLS12-381 signatures.
package crypto

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [HashSize]byte

// Sum returns the hash of domain followed by parts. It does not delimit parts, so at most one of
// them may have a variable length.
func Sum(domain Domain, parts ...[]byte) (hash Hash) {
	state := sha256.New()
	state.Write([]byte{byte(domain)})
	for _, part := range parts {
		state.Write(part)
	}
	state.Sum(hash[:0])
	return hash
}

// SumEncoding returns the Sum of the bytes that code encodes, without allocating.
func SumEncoding(domain Domain, code func(*codec.Codec)) (hash Hash) {
	codec.WithEncoding(code, func(encoding []byte) { hash = Sum(domain, encoding) })
	return hash
}

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Codec) { c.Fixed(h[:]) }

// String returns the hash in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return DecodeHex(h[:], text, "hash") }

// DecodeHex fills destination from hexadecimal text of exactly the matching length. After an error,
// which refers to the value as name, destination is unchanged.
func DecodeHex(destination, text []byte, name string) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), expected)
	}
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", name, err)
	}
	copy(destination, data)
	return nil
}
