// Package edbatch owns Ed25519 batch verification under the ZIP-215 rules, with kernels for
// AVX2 and AVX-512 IFMA. It only accepts or rejects a whole batch; package crypto finds the invalid entries.
// It runs in variable time and must never process a private key.
package edbatch

import "filippo.io/edwards25519/field"

//go:generate go run -C ../generator ./edbatch -out ../edbatch/kernels_amd64.s -pkg edbatch

// Entry is an Ed25519 signature of a 32-byte message.
type Entry struct {
	PublicKey [32]byte
	Message   [32]byte
	Signature [64]byte
	// XSum is an output: the sum of the x-coordinates of the public key and of the signature's point R.
	XSum [32]byte
}

// Hint is the sum of Entry.XSum over two entries. It replaces the four square roots that decompress their points with
// a few multiplications. Every coordinate is checked against the curve equation, so a false Hint changes no result.
type Hint [32]byte

// NewHint returns the Hint of two entries. The last of an odd number of entries pairs with itself.
func NewHint(firstXSum, secondXSum *[32]byte) Hint {
	var first, second field.Element
	_, _ = first.SetBytes(firstXSum[:]) // Only a wrong length is an error.
	_, _ = second.SetBytes(secondXSum[:])
	return Hint(first.Add(&first, &second).Bytes())
}
