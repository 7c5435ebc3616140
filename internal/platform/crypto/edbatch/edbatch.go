// Package edbatch owns Ed25519 batch verification under the ZIP-215 rules, with kernels for
// AVX2 and AVX-512 IFMA. It only accepts or rejects a whole batch; package crypto finds the invalid entries.
// It runs in variable time and must never process a private key.
package edbatch

//go:generate go run -C ../generator ./edbatch -out ../edbatch/kernels_amd64.s -pkg edbatch

// Entry is an Ed25519 signature of a 32-byte message.
type Entry struct {
	PublicKey [32]byte
	Message   [32]byte
	Signature [64]byte
}
