//go:build !purego

package blsbatch

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// computeFinalExponentiation returns value^(3 (p^12 - 1) / r). After the factor (p^6 - 1)(p^2 + 1), the
// remaining exponent is (u - 1)^2 (u + p)(u^2 + p^2 - 1) + 3. gnark-crypto computes the inverse and the
// Frobenius maps, which are a small part of the work.
func computeFinalExponentiation(value *bls12381.E12, scratch *scratchSpace) *bls12381.E12 {
	var image bls12381.E12
	base := newFp12(image.Conjugate(value))
	base.multiplyBy(newFp12(image.Inverse(value)), scratch)
	base.multiplyBy(newFp12(image.FrobeniusSquare(base.getValue())), scratch)

	power := *base
	for range 2 {
		power.multiplyBy(raiseToSeedMagnitude(&power, scratch), scratch)
	}

	frobenius := newFp12(image.Frobenius(power.getValue()))
	raiseToSeedMagnitude(&power, scratch).computeConjugate(&power.coefficients)
	power.multiplyBy(frobenius, scratch)

	var inverse fp12
	power.computeConjugate(&inverse.coefficients)
	result := raiseToSeedMagnitude(raiseToSeedMagnitude(&power, scratch), scratch)
	result.multiplyBy(newFp12(image.FrobeniusSquare(power.getValue())), scratch)
	result.multiplyBy(&inverse, scratch)

	for range 3 {
		result.multiplyBy(base, scratch)
	}
	return result.getValue()
}

// raiseToSeedMagnitude returns base^-u for a base in the cyclotomic subgroup.
func raiseToSeedMagnitude(base *fp12, scratch *scratchSpace) *fp12 {
	power := allocateAligned[fp12]()
	*power = *base
	visitSeedBits(func() { power.squareCyclotomic(scratch) }, func() { power.multiplyBy(base, scratch) })
	return power
}
