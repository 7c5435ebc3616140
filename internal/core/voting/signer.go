// Package voting owns what shard and root consensus share: signing votes, collecting them into
// certificates, and the shape of the relay tree.
package voting

import (
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Signer holds a validator's voting key. It is safe for concurrent use. The caller enforces the rules
// on what may be signed (S1, S5).
type Signer struct {
	bls crypto.BLS
	id  protocol.ValidatorID
	key *crypto.BLSSecretKey
}

// NewSigner returns the signer of validator id.
func NewSigner(bls crypto.BLS, id protocol.ValidatorID, key *crypto.BLSSecretKey) *Signer {
	return &Signer{bls: bls, id: id, key: key}
}

// ID returns the validator that owns the key.
func (s *Signer) ID() protocol.ValidatorID { return s.id }

// BLS returns the scheme that verifies the signer's signatures.
func (s *Signer) BLS() crypto.BLS { return s.bls }

// Sign returns the signature of message.
func (s *Signer) Sign(message []byte) crypto.BLSSignature { return s.bls.Sign(s.key, message) }

// SignAlone returns the certificate of this validator's own signature, if it has a seat in committee.
func (s *Signer) SignAlone(committee *protocol.Committee, message []byte) (protocol.Certificate, bool) {
	seat, isMember := committee.FindSeat(s.id)
	if !isMember {
		return protocol.Certificate{}, false
	}
	signers := protocol.NewBitmap(committee.Size())
	signers.Set(seat)
	return protocol.Certificate{Signers: signers, Signature: s.Sign(message)}, true
}

// OpenShare returns this validator's share of a beacon key dealing, as crypto.Dealing.OpenShare does.
func (s *Signer) OpenShare(dealing *crypto.Dealing, context []byte, seat int) (*crypto.BLSSecretKey, crypto.BLSPublicKey) {
	return dealing.OpenShare(context, seat, s.key)
}
