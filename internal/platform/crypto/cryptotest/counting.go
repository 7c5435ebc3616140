package cryptotest

import "github.com/salvora/salvora/internal/platform/crypto"

// CountingBLS counts the verifications of the scheme that it wraps. It is not safe for concurrent use.
type CountingBLS struct {
	crypto.BLS
	VerifyCount int
}

// Verify implements crypto.BLS.
func (b *CountingBLS) Verify(keys []crypto.BLSPublicKey, message []byte, signature crypto.BLSSignature) error {
	b.VerifyCount++
	return b.BLS.Verify(keys, message, signature)
}
