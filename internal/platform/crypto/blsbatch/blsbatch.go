// Package blsbatch owns the AVX-512 IFMA and AVX2 implementation of BLS12-381 signature verification and
// aggregation. Its functions either succeed with the result that gnark-crypto would give, or report
// false; package crypto then repeats the operation with gnark-crypto, which alone rejects input.
// It runs in variable time and must never process a private key.
package blsbatch

import (
	"math/big"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

//go:generate go run -C ../generator ./blsbatch -out ../blsbatch/kernels_amd64.s -pkg blsbatch

// Signature is a compressed point of G1.
type Signature = [bls12381.SizeOfG1AffineCompressed]byte

// Key is a compressed point of the twist that contains G2.
type Key = [bls12381.SizeOfG2AffineCompressed]byte

// Entry is the claim that Signature is the sum of one signature of Message by each of Keys.
type Entry struct {
	// Keys must be non-identity points of G2.
	Keys      []*bls12381.G2Affine
	Message   []byte
	Signature Signature
}

// seedMagnitude is -u, where u is the parameter that generates BLS12-381.
const seedMagnitude = uint64(0xd201000000010000)

// GetScaledGenerator returns [-1/h]G, for the generator G of G2 and the cofactor multiplier h = 1 - u. The caller must not modify it.
var GetScaledGenerator = sync.OnceValue(func() *bls12381.G2Affine {
	scalar := fr.NewElement(seedMagnitude + 1)
	return new(bls12381.G2Affine).ScalarMultiplicationBase(scalar.Inverse(&scalar).Neg(&scalar).BigInt(new(big.Int)))
})
