package crypto

import (
	"fmt"
	"io"
	"math/big"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// DealThresholdKey splits a new key into count Shamir shares, any threshold of which can sign for
// group. The share at index i is the polynomial's value at x = i+1.
func DealThresholdKey(random io.Reader, threshold, count int) (group BLSPublicKey, shares []*BLSSecretKey, err error) {
	if threshold < 1 || threshold > count {
		return group, nil, fmt.Errorf("threshold %d is outside the range [1, %d]", threshold, count)
	}
	coefficients := make([]fr.Element, threshold)
	for degree := range coefficients {
		var seed [32]byte
		if _, err := io.ReadFull(random, seed[:]); err != nil {
			return group, nil, fmt.Errorf("read random coefficient %d: %w", degree, err)
		}
		coefficients[degree] = deriveScalar(seed)
	}
	for index := range count {
		var value fr.Element
		x := getShareCoordinate(index)
		for _, coefficient := range slices.Backward(coefficients) {
			value.Mul(&value, &x).Add(&value, &coefficient)
		}
		shares = append(shares, newKeyFromScalar(value))
	}
	return newKeyFromScalar(coefficients[0]).Public(), shares, nil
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
