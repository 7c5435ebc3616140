package crypto

import (
	"math/big"
	"math/rand/v2"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/salvora/salvora/internal/platform/crypto/blsbatch"
)

// BatchVerifications returns check(bls), but combines the pairing checks of all its Verify calls, which
// then share one final exponentiation. check must fail if any Verify call fails, and may run twice.
func BatchVerifications(bls BLS, check func(BLS) error) error {
	return deferVerifications(bls, check, checkEntries)
}

// SumVerifications is BatchVerifications at three quarters of the cost. If it succeeds, the keys of each Verify call have signed
// its message. But it may accept invalid signatures with a valid sum, so the caller must not pass any of them on as verified.
func SumVerifications(bls BLS, check func(BLS) error) error {
	return deferVerifications(bls, check, checkSum)
}

func deferVerifications(bls BLS, check func(BLS) error, areValid func([]blsbatch.Entry) bool) error {
	if scheme, isPairing := bls.(*pairingBLS); isPairing {
		batch := &batchingBLS{pairingBLS: scheme}
		if check(batch) == nil && areValid(batch.entries) {
			return nil
		}
	}
	return check(bls) // Names the first invalid signature.
}

// batchingBLS defers the pairing check of each Verify call.
type batchingBLS struct {
	*pairingBLS
	entries []blsbatch.Entry
}

func (b *batchingBLS) Verify(keys []BLSPublicKey, message []byte, signature BLSSignature) error {
	points, err := b.loadKeys(keys)
	if err == nil {
		b.entries = append(b.entries, blsbatch.Entry{Keys: b.sums.reduceKeys(points), Message: slices.Clone(message), Signature: signature})
	}
	return err
}

// checkEntries reports true only if all entries are valid.
func checkEntries(entries []blsbatch.Entry) bool {
	if len(entries) == 0 {
		return true
	}
	if blsbatch.IsFaster(len(entries)) {
		return blsbatch.Verify(entries, signatureTag)
	}
	return checkEntriesWithLibrary(entries)
}

func checkEntriesWithLibrary(entries []blsbatch.Entry) bool {
	equations := make([]*pairingEquation, len(entries))
	for index, entry := range entries {
		var err error
		if equations[index], err = newPairingEquation(entry, hashToCurve(entry.Message, signatureTag)); err != nil {
			return false
		}
	}
	return checkEquations(equations)
}

// checkEquations checks a linear combination of equations. Secret random coefficients keep errors in
// different signatures from cancelling: a false equation passes with probability 2^-64.
func checkEquations(equations []*pairingEquation) bool {
	random := rand.NewChaCha8(GenerateSeed())
	signatureSum := new(bls12381.G1Jac).FromAffine(&equations[0].signature)
	hashes, keys := []bls12381.G1Affine{equations[0].hash}, []bls12381.G2Affine{equations[0].key}
	for _, equation := range equations[1:] {
		coefficient := new(big.Int).SetUint64(random.Uint64())
		signature := new(bls12381.G1Jac).FromAffine(&equation.signature)
		signatureSum.AddAssign(signature.ScalarMultiplication(signature, coefficient))
		hashes, keys = append(hashes, *new(bls12381.G1Affine).ScalarMultiplication(&equation.hash, coefficient)), append(keys, equation.key)
	}
	_, _, _, generator := bls12381.Generators()
	negatedSum := new(bls12381.G1Affine).FromJacobian(signatureSum.Neg(signatureSum))
	isValid, err := bls12381.PairingCheck(append(hashes, *negatedSum), append(keys, generator))
	if err != nil {
		panic("pairing check: " + err.Error()) // Only slices of unequal length fail.
	}
	return isValid
}
