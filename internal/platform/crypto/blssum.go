package crypto

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
)

// checkSum reports true only if the keys of each entry have signed its message.
func checkSum(entries []blsbatch.Entry) bool {
	switch {
	case len(entries) < 2:
		return checkEntries(entries)
	case blsbatch.IsFaster(1): // With only AVX2, the kernels gain nothing at any count.
		return blsbatch.VerifySum(entries, signatureTag)
	default:
		return checkSumWithLibrary(entries)
	}
}

// checkSumWithLibrary checks the equation of blsbatch.VerifySum.
func checkSumWithLibrary(entries []blsbatch.Entry) bool {
	var signatureSum bls12381.G1Jac
	points, keys := make([]bls12381.G1Jac, len(entries)), make([]bls12381.G2Affine, len(entries))
	for index, entry := range entries {
		signature, err := decompressSignature(entry.Signature)
		// The library skips a pair with the identity element, so an entry without signers would pass.
		if keys[index] = sumKeys(entry.Keys); err != nil || signature.IsInfinity() || keys[index].IsInfinity() {
			return false
		}
		signatureSum.AddMixed(signature)
		points[index] = hashWithoutClearing(entry.Message)
	}
	isValid, err := bls12381.PairingCheck(bls12381.BatchJacobianToAffineG1(append(points, signatureSum)), append(keys, *blsbatch.GetScaledGenerator()))
	return err == nil && isValid && !signatureSum.Z.IsZero()
}

// hashWithoutClearing is hashToCurve before its multiplication by the cofactor.
func hashWithoutClearing(message []byte) (sum bls12381.G1Jac) {
	inputs, err := fp.Hash(message, []byte(signatureTag), 2)
	if err != nil {
		panic("hash to field: " + err.Error()) // Only a tag over 255 bytes fails.
	}
	for index := range inputs {
		point := bls12381.MapToCurve1(&inputs[index])
		hash_to_curve.G1Isogeny(&point.X, &point.Y)
		sum.AddMixed(&point)
	}
	return sum
}
