package crypto

import (
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// splitScalar returns two new random factors whose product is secret. gnark-crypto multiplies in variable
// time, so every multiplication by a secret uses the factors in turn. Each is uniform by itself, and the
// first also hides from an observer the point that the second multiplies.
func splitScalar(secret *big.Int) (first, second *big.Int) {
	var factor, quotient fr.Element
	for factor.IsZero() {
		factor = deriveScalar(GenerateSeed())
	}
	quotient.Div(quotient.SetBigInt(secret), &factor)
	return factor.BigInt(new(big.Int)), quotient.BigInt(new(big.Int))
}

// multiplyBySecret returns secret times point.
func multiplyBySecret[T any, P interface {
	*T
	ScalarMultiplication(*T, *big.Int) *T
}](point P, secret *big.Int) P {
	first, second := splitScalar(secret)
	product := P(new(T))
	return product.ScalarMultiplication(product.ScalarMultiplication(point, first), second)
}
