package crypto

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/salvora/salvora/internal/platform/codec"
)

// Hash-to-curve tags of the IETF proof-of-possession ciphersuite with signatures in G1.
const (
	signatureTag  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionTag = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// BLSPublicKey is a compressed point of G2. Its text form is hexadecimal.
type BLSPublicKey [96]byte

// Code implements codec.Value.
func (k *BLSPublicKey) Code(c *codec.Codec) { c.Fixed(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k BLSPublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *BLSPublicKey) UnmarshalText(text []byte) error {
	return DecodeHex(k[:], text, "BLS public key")
}

// BLSSignature is a compressed point of G1. Its text form is hexadecimal.
type BLSSignature [48]byte

// Code implements codec.Value.
func (s *BLSSignature) Code(c *codec.Codec) { c.Fixed(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s BLSSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *BLSSignature) UnmarshalText(text []byte) error {
	return DecodeHex(s[:], text, "BLS signature")
}

// BLSSecretKey is an immutable BLS12-381 secret key.
type BLSSecretKey struct {
	scalar *big.Int
	public BLSPublicKey
}

// NewBLSSecretKey derives a key from a secret seed.
func NewBLSSecretKey(seed [32]byte) *BLSSecretKey { return newKeyFromScalar(deriveScalar(seed)) }

// ParseBLSSecretKey is the inverse of BLSSecretKey.Bytes.
func ParseBLSSecretKey(data []byte) (*BLSSecretKey, error) {
	var scalar fr.Element
	if err := scalar.SetBytesCanonical(data); err != nil {
		return nil, fmt.Errorf("BLS secret key is not a %d-byte scalar below the group order: %w", fr.Bytes, err)
	}
	if scalar.IsZero() {
		return nil, errors.New("BLS secret key is zero")
	}
	return newKeyFromScalar(scalar), nil
}

// deriveScalar reduces 512 bits modulo the group order, which leaves a negligible bias.
func deriveScalar(seed [32]byte) (scalar fr.Element) {
	high := Sum(DomainBLSSecretKey, seed[:], []byte{0})
	low := Sum(DomainBLSSecretKey, seed[:], []byte{1})
	scalar.SetBytes(append(high[:], low[:]...))
	return scalar
}

func newKeyFromScalar(element fr.Element) *BLSSecretKey {
	scalar := element.BigInt(new(big.Int))
	_, _, _, generator := bls12381.Generators()
	return &BLSSecretKey{scalar: scalar, public: multiplyBySecret(&generator, scalar).Bytes()}
}

// Bytes returns the secret scalar as 32 big-endian bytes.
func (k *BLSSecretKey) Bytes() []byte { return k.scalar.FillBytes(make([]byte, fr.Bytes)) }

// Public returns the public key.
func (k *BLSSecretKey) Public() BLSPublicKey { return k.public }

// Sign returns the unique signature of message.
func (k *BLSSecretKey) Sign(message []byte) BLSSignature {
	return k.signHash(hashToCurve(message, signatureTag))
}

// ProvePossession signs the key's own public key, which a rogue key's owner cannot do (S2).
func (k *BLSSecretKey) ProvePossession() BLSSignature {
	return k.signHash(hashToCurve(k.public[:], possessionTag))
}

func (k *BLSSecretKey) signHash(point bls12381.G1Affine) BLSSignature {
	return multiplyBySecret(&point, k.scalar).Bytes()
}

// VerifyPossession checks that key is a non-identity subgroup element and that proof comes from
// ProvePossession of its secret key (S2).
func VerifyPossession(key BLSPublicKey, proof BLSSignature) error {
	point, err := decompressKey(key)
	if err != nil {
		return err
	}
	if err := verifyPairing(point, key[:], possessionTag, proof); err != nil {
		return fmt.Errorf("proof of possession: %w", err)
	}
	return nil
}
