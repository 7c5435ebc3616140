package rootnode

import (
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// headSubject states that the signer knew of no notarized block after Position once the nonces were drawn.
type headSubject struct {
	NonceRoot protocol.Hash // Of the list tree of the nonces.
	Position  simplex.Position
}

// Code implements codec.Value.
func (s *headSubject) Code(c *codec.Codec) {
	s.NonceRoot.Code(c)
	s.Position.Code(c)
}

// headRequest asks a collector for a headResult that covers Nonce.
type headRequest struct {
	Nonce    protocol.Hash
	Position simplex.Position // The sender's.
}

// Kind implements host.Message.
func (*headRequest) Kind() host.Kind { return kindHeadRequest }

// Code implements codec.Value.
func (r *headRequest) Code(c *codec.Codec) {
	r.Nonce.Code(c)
	r.Position.Code(c)
}

// headQuery asks any validator for a headVote on Position, or on its own if that is later.
type headQuery struct{ headSubject }

// Kind implements host.Message.
func (*headQuery) Kind() host.Kind { return kindHeadQuery }

// headVote is the sender's signature of Subject.
type headVote struct {
	Subject   headSubject
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*headVote) Kind() host.Kind { return kindHeadVote }

// Code implements codec.Value.
func (v *headVote) Code(c *codec.Codec) {
	v.Subject.Code(c)
	v.Signature.Code(c)
}

// headAlert tells a validator without a peer address that a poll is open, so that it dials the collectors.
type headAlert struct{}

// Kind implements host.Message.
func (*headAlert) Kind() host.Kind { return kindHeadAlert }

// Code implements codec.Value.
func (*headAlert) Code(*codec.Codec) {}

// headCertificate aggregates the headVotes for one position. Votes has a bit for each validator ID.
type headCertificate struct {
	Position simplex.Position
	Votes    protocol.Certificate
}

// Code implements codec.Value.
func (h *headCertificate) Code(c *codec.Codec) {
	h.Position.Code(c)
	c.Bytes((*[]byte)(&h.Votes.Signers), (protocol.MaxValidators+7)/8)
	h.Votes.Signature.Code(c)
}

// headResult answers a headRequest with the votes so far.
type headResult struct {
	NonceRoot    protocol.Hash
	Path         merkle.Path // From the recipient's nonce to NonceRoot.
	Certificates []headCertificate
	// Completion is nil until the collector's wait for the validators is over, and then its known position at that time.
	Completion *simplex.Position
	// Ahead lists some validators that claim a later block. It is unproved, and serves only the operator.
	Ahead []protocol.ValidatorID
}

// Kind implements host.Message.
func (*headResult) Kind() host.Kind { return kindHeadResult }

// Code implements codec.Value.
func (r *headResult) Code(c *codec.Codec) {
	r.NonceRoot.Code(c)
	r.Path.Code(c)
	codec.List(c, &r.Certificates, maxHeadCertificates)
	codec.Optional(c, &r.Completion)
	codec.UintList(c, &r.Ahead, maxListedValidators)
}

// proofRequest asks for the newest finality proof of Epoch. A proof is small, whereas a holder with a slow uplink may
// need long to send its blocks.
type proofRequest struct{ Epoch protocol.Epoch }

// Kind implements host.Message.
func (*proofRequest) Kind() host.Kind { return kindProofRequest }

// Code implements codec.Value.
func (r *proofRequest) Code(c *codec.Codec) { codec.Uint(c, &r.Epoch) }

type proofResponse struct{ protocol.RootProof }

// Kind implements host.Message.
func (*proofResponse) Kind() host.Kind { return kindProofResponse }
