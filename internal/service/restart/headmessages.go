package restart

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// Kinds of the head poll's messages. Package rootnode numbers its own from host.KindBaseRoot.
const (
	KindHeadQuery = KindLeaseQuery - 1 - iota
	KindHeadAlert
	KindHeadVote
	KindHeadRequest
	KindHeadResult
)

// HeadSubject states that the signer knew of no notarized block after Position once the nonces were drawn.
type HeadSubject struct {
	NonceRoot protocol.Hash // Of the list tree of the nonces.
	Position  simplex.Position
}

// Code implements codec.Value.
func (s *HeadSubject) Code(c *codec.Codec) {
	s.NonceRoot.Code(c)
	s.Position.Code(c)
}

// HeadRequest asks a collector for a HeadResult that covers Nonce.
type HeadRequest struct {
	Nonce    protocol.Hash
	Position simplex.Position // The sender's.
}

// Kind implements host.Message.
func (*HeadRequest) Kind() host.Kind { return KindHeadRequest }

// Code implements codec.Value.
func (r *HeadRequest) Code(c *codec.Codec) {
	r.Nonce.Code(c)
	r.Position.Code(c)
}

// HeadQuery asks any validator for a HeadVote on Position, or on its own if that is later.
type HeadQuery struct{ HeadSubject }

// Kind implements host.Message.
func (*HeadQuery) Kind() host.Kind { return KindHeadQuery }

// HeadVote is the sender's signature of Subject.
type HeadVote struct {
	Subject   HeadSubject
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*HeadVote) Kind() host.Kind { return KindHeadVote }

// Code implements codec.Value.
func (v *HeadVote) Code(c *codec.Codec) {
	v.Subject.Code(c)
	v.Signature.Code(c)
}

// HeadAlert tells a validator without a peer address that a poll is open, so that it dials the collectors.
type HeadAlert struct{}

// Kind implements host.Message.
func (*HeadAlert) Kind() host.Kind { return KindHeadAlert }

// Code implements codec.Value.
func (*HeadAlert) Code(*codec.Codec) {}

// HeadCertificate aggregates the headVotes for one position. Votes has a bit for each validator ID.
type HeadCertificate struct {
	Position simplex.Position
	Votes    protocol.Certificate
}

// Code implements codec.Value.
func (h *HeadCertificate) Code(c *codec.Codec) {
	h.Position.Code(c)
	c.Bytes((*[]byte)(&h.Votes.Signers), (protocol.MaxValidators+7)/8)
	h.Votes.Signature.Code(c)
}

// HeadResult answers a HeadRequest with the votes so far.
type HeadResult struct {
	NonceRoot    protocol.Hash
	Path         merkle.Path // From the recipient's nonce to NonceRoot.
	Certificates []HeadCertificate
	// Position is nil until the collector knows which validators are connected, and then its known position at that time.
	Position *simplex.Position
	// Awaited lists the connected validators whose vote the collector still waits for, and Expired those for which it has timed out.
	Awaited, Expired []protocol.ValidatorID
	// Ahead lists some validators that claim a later block. It is unproved, and serves only the operator.
	Ahead []protocol.ValidatorID
}

// Kind implements host.Message.
func (*HeadResult) Kind() host.Kind { return KindHeadResult }

// Code implements codec.Value.
func (r *HeadResult) Code(c *codec.Codec) {
	r.NonceRoot.Code(c)
	r.Path.Code(c)
	codec.List(c, &r.Certificates, maxHeadCertificates)
	codec.Optional(c, &r.Position)
	codec.UintList(c, &r.Awaited, protocol.MaxValidators)
	codec.UintList(c, &r.Expired, protocol.MaxValidators)
	codec.UintList(c, &r.Ahead, maxListedValidators)
}
