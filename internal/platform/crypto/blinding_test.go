package crypto

import (
	"math/big"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/require"
)

func TestSecretMultiplicationUsesNewFactorsEachTime(t *testing.T) {
	_, _, generator, _ := bls12381.Generators()
	secret := big.NewInt(123456789)
	expected := new(bls12381.G1Affine).ScalarMultiplication(&generator, secret)
	scalars := map[string]bool{secret.String(): true}
	for range 8 {
		require.Equal(t, expected, multiplyBySecret(&generator, secret))
		first, second := splitScalar(secret)
		scalars[first.String()], scalars[second.String()] = true, true
	}
	require.Len(t, scalars, 17)
}
