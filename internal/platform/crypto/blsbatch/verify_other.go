//go:build !amd64 || purego

package blsbatch

import bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

// IsSupported reports false: this build has no assembly kernels.
func IsSupported() bool { return false }

// Verify accepts no batch in this build.
func Verify([]Entry, string) bool { return false }

// VerifySum accepts no batch in this build.
func VerifySum([]Entry, string) bool { return false }

// SumSignatures reports false in this build.
func SumSignatures[S ~Signature]([]S) (sum bls12381.G1Jac, isValid bool) { return sum, false }

// DecompressTwistPoints reports false in this build.
func DecompressTwistPoints[K ~Key]([]K) (points []bls12381.G2Affine, isValid bool) { return nil, false }

// IsFaster reports false, like IsSupported.
func IsFaster(int) bool { return false }
