package simplex

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// PollSubject states that the signer held no certificate above View after the nonces were drawn (S6).
type PollSubject struct {
	Epoch     protocol.Epoch
	View      protocol.View
	NonceRoot protocol.Hash // Of the list tree of the nonces.
}

// Code implements codec.Value.
func (s *PollSubject) Code(c *codec.Codec) {
	codec.Uint(c, &s.Epoch)
	codec.Uint(c, &s.View)
	s.NonceRoot.Code(c)
}

// GetMessage returns the signed bytes.
func (s *PollSubject) GetMessage(network protocol.NetworkID, isBlocked bool) []byte {
	return network.RootPollMessage(s.Epoch, s.View, s.NonceRoot, isBlocked)
}

// Query asks a collector for a poll that covers Nonce.
type Query struct {
	Epoch protocol.Epoch
	Nonce protocol.Hash
}

// Kind implements host.Message.
func (*Query) Kind() host.Kind { return KindQuery }

// Code implements codec.Value.
func (m *Query) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	m.Nonce.Code(c)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Query) GetEpoch() protocol.Epoch { return m.Epoch }

// Poll asks a member to sign Subject. It carries the collector's highest certificates.
type Poll struct {
	Subject      PollSubject
	Certificates []*Certificate
}

// Kind implements host.Message.
func (*Poll) Kind() host.Kind { return KindPoll }

// Code implements codec.Value.
func (m *Poll) Code(c *codec.Codec) {
	m.Subject.Code(c)
	codec.PointerList(c, &m.Certificates, maxHighestCertificates)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Poll) GetEpoch() protocol.Epoch { return m.Subject.Epoch }

// PollVote answers a Poll.
type PollVote struct {
	Subject   PollSubject
	IsBlocked bool
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*PollVote) Kind() host.Kind { return KindPollVote }

// Code implements codec.Value.
func (m *PollVote) Code(c *codec.Codec) {
	m.Subject.Code(c)
	c.Bool(&m.IsBlocked)
	m.Signature.Code(c)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *PollVote) GetEpoch() protocol.Epoch { return m.Subject.Epoch }

// PollResult answers a Query with a quorum's PollVotes.
type PollResult struct {
	Subject   PollSubject
	IsBlocked bool
	Votes     protocol.Certificate
	Path      merkle.Path // From the nonce to Subject.NonceRoot.
}

// Kind implements host.Message.
func (*PollResult) Kind() host.Kind { return KindPollResult }

// Code implements codec.Value.
func (m *PollResult) Code(c *codec.Codec) {
	m.Subject.Code(c)
	c.Bool(&m.IsBlocked)
	m.Votes.Code(c)
	m.Path.Code(c)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *PollResult) GetEpoch() protocol.Epoch { return m.Subject.Epoch }
