package crypto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
)

// MaxShareCount bounds the holders of a threshold key.
const MaxShareCount = 256

// Dealing is one dealer's part of a distributed key: a Feldman sharing of a random secret. The key is
// the sum of several dealings, so it is secret if one dealer is honest.
//
// The share of holder i is the polynomial's value at x = i+1. It is masked with a hash of the
// Diffie-Hellman point of Ephemeral and the holder's key. A holder proves a bad share by revealing
// that point, which anyone can check with a pairing.
type Dealing struct {
	Commitments []BLSPublicKey // To the coefficients, constant first. Their count is the threshold.
	// Possession is the constant's signature of the context. Without it, the last dealer could cancel
	// the other constants, and sign for the group alone.
	Possession BLSSignature
	Ephemeral  BLSPublicKey
	// Binding is Ephemeral's signature of the context. Without it, a dealer could copy another's
	// Ephemeral, and a complaint would unmask the other's share.
	Binding      BLSSignature
	MaskedShares [][fr.Bytes]byte
}

// Code implements codec.Value.
func (d *Dealing) Code(c *codec.Codec) {
	codec.List(c, &d.Commitments, MaxShareCount)
	d.Possession.Code(c)
	d.Ephemeral.Code(c)
	d.Binding.Code(c)
	codec.ListFunc(c, &d.MaskedShares, MaxShareCount, func(c *codec.Codec, share *[fr.Bytes]byte) { c.Fixed(share[:]) })
}

// NewDealing shares a new secret among holders. seed must be secret and used once, and context must
// name the key and the dealer.
func NewDealing(seed [32]byte, context []byte, threshold int, holders []BLSPublicKey) (*Dealing, error) {
	ephemeral := newKeyFromScalar(deriveScalar(seed))
	dealing := &Dealing{Ephemeral: ephemeral.Public(), Binding: ephemeral.Sign(context)}
	coefficients := make([]fr.Element, threshold)
	for degree := range coefficients {
		coefficients[degree] = deriveScalar(Sum(DomainBLSSecretKey, seed[:], binary.BigEndian.AppendUint16(nil, uint16(degree))))
		dealing.Commitments = append(dealing.Commitments, newKeyFromScalar(coefficients[degree]).Public())
	}
	dealing.Possession = newKeyFromScalar(coefficients[0]).Sign(context)
	for index, holder := range holders {
		holderPoint, err := decompressKey(holder)
		if err != nil {
			return nil, fmt.Errorf("holder %d: %w", index, err)
		}
		var value fr.Element
		x, mask := getShareCoordinate(index), deriveMask(ephemeral.multiplyPoint(holderPoint))
		for _, coefficient := range slices.Backward(coefficients) {
			value.Mul(&value, &x).Add(&value, &coefficient)
		}
		dealing.MaskedShares = append(dealing.MaskedShares, value.Add(&value, &mask).Bytes())
	}
	return dealing, nil
}

// VerifyPossession checks that the dealer whom context names knows the secret that it deals.
func (d *Dealing) VerifyPossession(context []byte) error {
	if err := VerifyThresholdSignature(d.Commitments[0], context, d.Possession); err != nil {
		return fmt.Errorf("proof of the dealt secret: %w", err)
	}
	return nil
}

// OpenShare returns the share of the holder at index. If the dealing is invalid for that holder, it
// returns nil and the evidence for VerifyComplaint.
func (d *Dealing) OpenShare(context []byte, index int, key *BLSSecretKey) (share *BLSSecretKey, evidence BLSPublicKey) {
	ephemeral, isBound := d.parseEphemeral(context)
	if !isBound {
		return nil, evidence
	}
	sharedPoint := key.multiplyPoint(ephemeral)
	if share = d.unmaskShare(index, sharedPoint); share == nil {
		evidence = sharedPoint
	}
	return share, evidence
}

// VerifyComplaint returns nil if evidence proves that the dealing is invalid for the holder at index.
func (d *Dealing) VerifyComplaint(context []byte, index int, holder, evidence BLSPublicKey) error {
	if _, isBound := d.parseEphemeral(context); !isBound {
		return nil
	}
	holderPoint, holderErr := decompressKey(holder)
	sharedPoint, sharedErr := decompressKey(evidence)
	binding, bindingErr := decompressSignature(d.Binding)
	if err := errors.Join(holderErr, sharedErr, bindingErr); err != nil {
		return err
	}
	base := hashToCurve(context, signatureTag)
	isShared, err := bls12381.PairingCheck([]bls12381.G1Affine{*binding, *base.Neg(&base)}, []bls12381.G2Affine{*holderPoint, *sharedPoint})
	switch {
	case err != nil || !isShared || !sharedPoint.IsInSubGroup():
		return errors.New("evidence is not the point that the dealer and the holder share")
	case d.unmaskShare(index, evidence) != nil:
		return fmt.Errorf("share %d is valid", index)
	}
	return nil
}

func (d *Dealing) parseEphemeral(context []byte) (ephemeral *bls12381.G2Affine, isBound bool) {
	ephemeral, err := decompressKey(d.Ephemeral)
	return ephemeral, err == nil && verifyPairing(ephemeral, context, signatureTag, d.Binding) == nil
}

// unmaskShare returns nil if the share does not match the commitments.
func (d *Dealing) unmaskShare(index int, sharedPoint BLSPublicKey) *BLSSecretKey {
	var value fr.Element
	mask := deriveMask(sharedPoint)
	share := newKeyFromScalar(*value.Sub(value.SetBytes(d.MaskedShares[index][:]), &mask))
	if polynomial, err := SumCommitments([]*Dealing{d}, len(d.Commitments)); err != nil || polynomial.GetShareKey(index) != share.Public() {
		return nil
	}
	return share
}

// SumShares returns a holder's share of the key, from its share of each dealing.
func SumShares(shares []*BLSSecretKey) *BLSSecretKey {
	var sum, term fr.Element
	for _, share := range shares {
		sum.Add(&sum, term.SetBigInt(share.scalar))
	}
	return newKeyFromScalar(sum)
}

// PublicPolynomial commits to the coefficients of a sharing, constant first.
type PublicPolynomial []bls12381.G2Jac

// SumCommitments returns the first coefficientCount coefficients of the sum of dealings.
//
// A coefficient may have a component outside G2, but no key that is derived from it can: a share key must
// equal a multiple of the generator, and signature checks refuse other keys. The group order is coprime to
// its cofactor, so accepted shares lie on the polynomial of the G2 components, whose constant
// VerifyPossession has checked.
func SumCommitments(dealings []*Dealing, coefficientCount int) (PublicPolynomial, error) {
	commitments := make([]BLSPublicKey, 0, len(dealings)*coefficientCount)
	for _, dealing := range dealings {
		commitments = append(commitments, dealing.Commitments[:coefficientCount]...)
	}
	points, err := decompressCommitments(commitments)
	if err != nil {
		return nil, err
	}
	sum := make(PublicPolynomial, coefficientCount)
	for index := range points {
		sum[index%coefficientCount].AddMixed(&points[index])
	}
	return sum, nil
}

// decompressCommitments returns non-identity points of the twist, without a subgroup check.
func decompressCommitments(commitments []BLSPublicKey) ([]bls12381.G2Affine, error) {
	if points, isValid := blsbatch.DecompressTwistPoints(commitments); isValid {
		return points, nil
	}
	points := make([]bls12381.G2Affine, len(commitments))
	for index := range commitments {
		decoder := bls12381.NewDecoder(bytes.NewReader(commitments[index][:]), bls12381.NoSubgroupChecks())
		if decoder.Decode(&points[index]) != nil || points[index].IsInfinity() {
			return nil, fmt.Errorf("%w: commitment %d is the identity or not a compressed point", ErrInvalidBLSKey, index)
		}
	}
	return points, nil
}

// GetGroupKey returns the public key of the shared secret.
func (p PublicPolynomial) GetGroupKey() BLSPublicKey { return p[:1].GetShareKey(0) }

// GetShareKey returns the public key of the share at index. x is small and public, so double-and-add
// is many times faster than a general scalar multiplication.
func (p PublicPolynomial) GetShareKey(index int) BLSPublicKey {
	var value bls12381.G2Jac
	x := uint(index + 1)
	for _, coefficient := range slices.Backward(p) {
		factor := value
		for bit := bits.Len(x) - 2; bit >= 0; bit-- {
			value.DoubleAssign()
			if x>>bit&1 == 1 {
				value.AddAssign(&factor)
			}
		}
		value.AddAssign(&coefficient)
	}
	return new(bls12381.G2Affine).FromJacobian(&value).Bytes()
}

func (k *BLSSecretKey) multiplyPoint(point *bls12381.G2Affine) BLSPublicKey {
	return multiplyBySecret(point, k.scalar).Bytes()
}

func deriveMask(sharedPoint BLSPublicKey) fr.Element {
	return deriveScalar(Sum(DomainShareMask, sharedPoint[:]))
}
