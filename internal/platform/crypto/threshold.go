package crypto

import (
	"fmt"
	"math/big"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// VerifyThresholdSignature checks the signature of a group key or of one of its shares.
func VerifyThresholdSignature(key BLSPublicKey, message []byte, signature BLSSignature) error {
	return NewBLS().Verify([]BLSPublicKey{key}, message, signature)
}

// RecoverThresholdSignature interpolates the group's signature, where shares[i] was signed by the key
// share at indices[i]. Too few or invalid shares yield a signature that the group key rejects, so the
// caller must verify the result.
func RecoverThresholdSignature(indices []int, shares []BLSSignature) (BLSSignature, error) {
	if len(indices) != len(shares) {
		return BLSSignature{}, fmt.Errorf("%d indices for %d signature shares", len(indices), len(shares))
	}
	var sum, term bls12381.G1Jac
	for position, index := range indices {
		if index < 0 || slices.Contains(indices[:position], index) {
			return BLSSignature{}, fmt.Errorf("share index %d is negative or repeated", index)
		}
		point, err := decompressSignature(shares[position])
		if err != nil {
			return BLSSignature{}, fmt.Errorf("share %d: %w", index, err)
		}
		term.FromAffine(point)
		sum.AddAssign(term.ScalarMultiplication(&term, computeLagrangeCoefficient(indices, index)))
	}
	return compressSignature(&sum)
}

func getShareCoordinate(index int) fr.Element { return fr.NewElement(uint64(index) + 1) }

// computeLagrangeCoefficient returns the weight of the share at index when interpolating at x = 0.
func computeLagrangeCoefficient(indices []int, index int) *big.Int {
	numerator, denominator := fr.One(), fr.One()
	x := getShareCoordinate(index)
	for _, otherIndex := range indices {
		if otherIndex != index {
			otherX := getShareCoordinate(otherIndex)
			numerator.Mul(&numerator, &otherX)
			denominator.Mul(&denominator, otherX.Sub(&otherX, &x))
		}
	}
	return numerator.Div(&numerator, &denominator).BigInt(new(big.Int))
}
