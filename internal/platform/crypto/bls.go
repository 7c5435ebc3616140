package crypto

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
)

// maxCachedKeys bounds the decompressed key cache, at about 5 MB. A full cache is cleared.
const maxCachedKeys = 16384

// minVectorAggregateSize is the smallest number of signatures that blsbatch sums faster than the library.
const minVectorAggregateSize = 3

// Errors of BLS aggregation and verification.
var (
	ErrInvalidBLSKey       = errors.New("invalid BLS public key")
	ErrInvalidBLSSignature = errors.New("invalid BLS signature")
)

// BLS is a multisignature scheme. Implementations are safe for concurrent use.
type BLS interface {
	// Sign returns the signature of message by key.
	Sign(key *BLSSecretKey, message []byte) BLSSignature
	// Aggregate sums signatures, which may be aggregates themselves, without verifying them. It fails
	// if one is malformed or if the sum is the identity, which Verify never accepts.
	Aggregate(signatures []BLSSignature) (BLSSignature, error)
	// Verify checks that signature is the sum of one signature of message by each of keys. The caller
	// must know that each key has a proof of possession. Verify does not retain keys.
	Verify(keys []BLSPublicKey, message []byte, signature BLSSignature) error
}

// NewBLS returns the BLS12-381 scheme. Share one instance: it caches decompressed public keys.
func NewBLS() BLS {
	return &pairingBLS{keys: make(map[BLSPublicKey]*bls12381.G2Affine), hashes: hashCache{points: make(map[string]bls12381.G1Affine)}}
}

type pairingBLS struct {
	mutex  sync.RWMutex
	keys   map[BLSPublicKey]*bls12381.G2Affine
	sums   keySumCache
	hashes hashCache
}

func (b *pairingBLS) Sign(key *BLSSecretKey, message []byte) BLSSignature {
	return key.signHash(b.hashes.hashMessage(message))
}

func (*pairingBLS) Aggregate(signatures []BLSSignature) (BLSSignature, error) {
	if len(signatures) >= minVectorAggregateSize && blsbatch.IsFaster(len(signatures)) {
		if sum, isValid := blsbatch.SumSignatures(signatures); isValid {
			return compressSignature(&sum)
		}
	}
	var sum bls12381.G1Jac
	for index, signature := range signatures {
		point, err := decompressSignature(signature)
		if err != nil {
			return BLSSignature{}, fmt.Errorf("signature %d: %w", index, err)
		}
		sum.AddMixed(point)
	}
	return compressSignature(&sum)
}

func (b *pairingBLS) Verify(keys []BLSPublicKey, message []byte, signature BLSSignature) error {
	points, err := b.loadKeys(keys)
	if err != nil {
		return err
	}
	return verifyEntry(blsbatch.Entry{Keys: b.sums.reduceKeys(points), Message: message, Signature: signature}, signatureTag, b.hashes.hashMessage)
}

func (b *pairingBLS) loadKeys(keys []BLSPublicKey) (points []*bls12381.G2Affine, err error) {
	points = make([]*bls12381.G2Affine, len(keys))
	for index, key := range keys {
		if points[index], err = b.loadKey(key); err != nil {
			return nil, err
		}
	}
	return points, nil
}

func (b *pairingBLS) loadKey(key BLSPublicKey) (*bls12381.G2Affine, error) {
	b.mutex.RLock()
	point, isCached := b.keys[key]
	b.mutex.RUnlock()
	if isCached {
		return point, nil
	}
	point, err := decompressKey(key)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.keys) >= maxCachedKeys {
		clear(b.keys)
	}
	b.keys[key] = point
	return point, nil
}

// decompressKey returns a non-identity point of the prime-order subgroup.
func decompressKey(key BLSPublicKey) (*bls12381.G2Affine, error) {
	point := new(bls12381.G2Affine)
	if _, err := point.SetBytes(key[:]); err != nil {
		return nil, fmt.Errorf("%w: not a compressed G2 point: %w", ErrInvalidBLSKey, err)
	}
	if point.IsInfinity() {
		return nil, fmt.Errorf("%w: identity element", ErrInvalidBLSKey)
	}
	return point, nil
}

// decompressSignature returns a curve point that may lie outside the subgroup. verifyEntry checks
// the subgroup once for a whole aggregate.
func decompressSignature(signature BLSSignature) (*bls12381.G1Affine, error) {
	point := new(bls12381.G1Affine)
	decoder := bls12381.NewDecoder(bytes.NewReader(signature[:]), bls12381.NoSubgroupChecks())
	if err := decoder.Decode(point); err != nil {
		return nil, fmt.Errorf("%w: not a compressed G1 point: %w", ErrInvalidBLSSignature, err)
	}
	return point, nil
}

func compressSignature(sum *bls12381.G1Jac) (BLSSignature, error) {
	point := new(bls12381.G1Affine).FromJacobian(sum)
	if point.IsInfinity() {
		return BLSSignature{}, fmt.Errorf("%w: the sum is the identity element", ErrInvalidBLSSignature)
	}
	return point.Bytes(), nil
}

func hashToCurve(message []byte, tag string) bls12381.G1Affine {
	point, err := bls12381.HashToG1(message, []byte(tag))
	if err != nil {
		panic(fmt.Sprintf("hash to curve with tag %q: %v", tag, err)) // Only a tag over 255 bytes fails.
	}
	return point
}

// pairingEquation is the claim e(signature, generator) = e(hash, key).
type pairingEquation struct {
	signature, hash bls12381.G1Affine
	key             bls12381.G2Affine
}

// newPairingEquation rejects the identity signature, which is the only one that satisfies the equation
// for an empty or cancelling key set.
func newPairingEquation(entry blsbatch.Entry, hash bls12381.G1Affine) (*pairingEquation, error) {
	point, err := decompressSignature(entry.Signature)
	if err != nil {
		return nil, err
	}
	if point.IsInfinity() || !point.IsInSubGroup() {
		return nil, fmt.Errorf("%w: identity element or point outside the subgroup", ErrInvalidBLSSignature)
	}
	return &pairingEquation{signature: *point, hash: hash, key: sumKeys(entry.Keys)}, nil
}

func sumKeys(keys []*bls12381.G2Affine) bls12381.G2Affine {
	var sum bls12381.G2Jac
	for _, key := range keys {
		sum.AddMixed(key)
	}
	return *new(bls12381.G2Affine).FromJacobian(&sum)
}

// verifyEntry fails only if the library rejects entry: blsbatch can only accept. hashMessage is hashToCurve with tag.
func verifyEntry(entry blsbatch.Entry, tag string, hashMessage func([]byte) bls12381.G1Affine) error {
	if blsbatch.IsFaster(1) && blsbatch.Verify([]blsbatch.Entry{entry}, tag) {
		return nil
	}
	equation, err := newPairingEquation(entry, hashMessage(entry.Message))
	if err == nil && !checkEquations([]*pairingEquation{equation}) {
		return fmt.Errorf("%w: does not match the message and public keys", ErrInvalidBLSSignature)
	}
	return err
}

func verifyPairing(key *bls12381.G2Affine, message []byte, tag string, signature BLSSignature) error {
	entry := blsbatch.Entry{Keys: []*bls12381.G2Affine{key}, Message: message, Signature: signature}
	return verifyEntry(entry, tag, func(message []byte) bls12381.G1Affine { return hashToCurve(message, tag) })
}
