package simplex

import (
	"crypto/ed25519"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Message kinds. A changed encoding takes a new kind.
const (
	KindProposal = host.KindBaseSimplex + iota
	KindVote
	KindCertificates
	KindStatus
	KindResignation
	KindRequest
	KindBlockResponse
	KindQuery
	KindPoll
	KindPollVote
	KindPollResult
	KindOmission
	KindProposalSignature
)

const (
	maxMessageCertificates = 16
	// maxHighestCertificates allows one finalization, one notarization and one nullification.
	maxHighestCertificates = 3
	// MaxPendingFinalizeVotes bounds the finalize votes in a Status.
	MaxPendingFinalizeVotes = 4
)

// Statement is what a root signature asserts within an epoch.
type Statement = protocol.RootStatement

// Certificate is a root quorum's signature on a statement: a notarization, a nullification or a
// finalization.
type Certificate struct {
	Statement
	Votes protocol.Certificate
}

// Code implements codec.Value.
func (m *Certificate) Code(c *codec.Codec) {
	m.Statement.Code(c)
	m.Votes.Code(c)
}

// Proposal carries a leader's block, with the certificates that justify its parent.
type Proposal struct {
	Block *protocol.RootBlock
	// Signature is by the leader's identity key: it is never aggregated, so it needs no pairing check.
	Signature    [ed25519.SignatureSize]byte
	Certificates []*Certificate
}

// Kind implements host.Message.
func (*Proposal) Kind() host.Kind { return KindProposal }

// Code implements codec.Value.
func (m *Proposal) Code(c *codec.Codec) {
	codec.Required(c, &m.Block)
	c.Fixed(m.Signature[:])
	codec.PointerList(c, &m.Certificates, maxMessageCertificates)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Proposal) GetEpoch() protocol.Epoch { return m.Block.Header.Epoch }

// Vote is one member's signature on a statement, sent to a collector.
type Vote struct {
	Epoch     protocol.Epoch
	Statement Statement
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*Vote) Kind() host.Kind { return KindVote }

// Code implements codec.Value.
func (m *Vote) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	m.Statement.Code(c)
	m.Signature.Code(c)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Vote) GetEpoch() protocol.Epoch { return m.Epoch }

// Certificates carries certificates and needs no reply. An empty one is a heartbeat.
type Certificates struct {
	Epoch        protocol.Epoch
	Certificates []*Certificate
}

// Kind implements host.Message.
func (*Certificates) Kind() host.Kind { return KindCertificates }

// Code implements codec.Value.
func (m *Certificates) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.PointerList(c, &m.Certificates, maxMessageCertificates)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Certificates) GetEpoch() protocol.Epoch { return m.Epoch }

// Status carries the highest certificates and the uncertified votes of a member that sees no
// progress. The recipient collects the votes, and replies if it has higher certificates.
type Status struct {
	Epoch        protocol.Epoch
	Certificates []*Certificate
	Votes        []*Vote
}

// Kind implements host.Message.
func (*Status) Kind() host.Kind { return KindStatus }

// Code implements codec.Value.
func (m *Status) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.PointerList(c, &m.Certificates, maxHighestCertificates)
	codec.PointerList(c, &m.Votes, MaxPendingFinalizeVotes+1)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Status) GetEpoch() protocol.Epoch { return m.Epoch }

// Resignation is sent by the leader of View to end its run without a timeout.
type Resignation struct {
	Epoch protocol.Epoch
	View  protocol.View
}

// Kind implements host.Message.
func (*Resignation) Kind() host.Kind { return KindResignation }

// Code implements codec.Value.
func (m *Resignation) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.View)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Resignation) GetEpoch() protocol.Epoch { return m.Epoch }

// Request asks for the certificates of View and earlier views or, if View is 0, for the block
// with the given Hash.
type Request struct {
	Epoch protocol.Epoch
	View  protocol.View
	Hash  protocol.Hash
}

// Kind implements host.Message.
func (*Request) Kind() host.Kind { return KindRequest }

// Code implements codec.Value.
func (m *Request) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.View)
	m.Hash.Code(c)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Request) GetEpoch() protocol.Epoch { return m.Epoch }

// BlockResponse carries a block that was requested, or that Certificates show to be notarized.
type BlockResponse struct {
	Block        *protocol.RootBlock
	Certificates []*Certificate
}

// Kind implements host.Message.
func (*BlockResponse) Kind() host.Kind { return KindBlockResponse }

// Code implements codec.Value.
func (m *BlockResponse) Code(c *codec.Codec) {
	codec.Required(c, &m.Block)
	codec.PointerList(c, &m.Certificates, maxHighestCertificates)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *BlockResponse) GetEpoch() protocol.Epoch { return m.Block.Header.Epoch }

// Omission is an upcoming leader's claim that the block of View omits an overdue header.
type Omission struct {
	Epoch protocol.Epoch
	View  protocol.View
}

// Kind implements host.Message.
func (*Omission) Kind() host.Kind { return KindOmission }

// Code implements codec.Value.
func (m *Omission) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	codec.Uint(c, &m.View)
}

// GetEpoch returns the epoch of the consensus instance.
func (m *Omission) GetEpoch() protocol.Epoch { return m.Epoch }

// ProposalSignature is a leader's signature on a block, which a member forwards if that block is not adopted.
type ProposalSignature struct {
	Epoch protocol.Epoch
	Statement
	Signature [ed25519.SignatureSize]byte
}

// Kind implements host.Message.
func (*ProposalSignature) Kind() host.Kind { return KindProposalSignature }

// Code implements codec.Value.
func (m *ProposalSignature) Code(c *codec.Codec) {
	codec.Uint(c, &m.Epoch)
	if m.Statement.Code(c); m.Statement.Kind != protocol.RootPropose {
		c.Failf("statement has kind %d, expected a proposal", m.Statement.Kind)
	}
	c.Fixed(m.Signature[:])
}

// GetEpoch returns the epoch of the consensus instance.
func (m *ProposalSignature) GetEpoch() protocol.Epoch { return m.Epoch }
