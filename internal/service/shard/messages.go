package shard

import (
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Message kinds.
const (
	KindProposal = host.KindBaseShard + iota
	KindVote
	KindCreditPush
	KindCreditPull
	KindComparison
	KindEscalation
	KindInclusionRequest
	KindSlotPush
	KindOmittedHeader
)

// Proposal carries a block. Package broadcast sends a large one as fragments.
type Proposal struct {
	Block *protocol.ShardBlock
	// Signature is the leader's, on ShardProposalMessage. It uses the identity key, because every
	// member checks it and an Ed25519 check costs a small fraction of a pairing.
	Signature [64]byte
}

// Kind implements host.Message.
func (*Proposal) Kind() host.Kind { return KindProposal }

// Code implements codec.Value.
func (p *Proposal) Code(c *codec.Codec) {
	codec.Required(c, &p.Block)
	c.Fixed(p.Signature[:])
}

// Vote is a member's signature on ShardVoteMessage, sent to the block's leader.
type Vote struct {
	Block     protocol.BlockReference
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*Vote) Kind() host.Kind { return KindVote }

// Code implements codec.Value.
func (v *Vote) Code(c *codec.Codec) {
	v.Block.Code(c)
	v.Signature.Code(c)
}

// CreditPull asks a member of Source for the final credits from position Start of a stream.
type CreditPull struct {
	Source, Destination protocol.ShardID
	Start               protocol.Position
}

// Kind implements host.Message.
func (*CreditPull) Kind() host.Kind { return KindCreditPull }

// Code implements codec.Value.
func (p *CreditPull) Code(c *codec.Codec) {
	codec.Uint(c, &p.Source)
	codec.Uint(c, &p.Destination)
	codec.Uint(c, &p.Start)
}

// SignedProposal is a Proposal without its block.
type SignedProposal struct {
	Block     protocol.BlockReference
	Signature [64]byte
}

// Code implements codec.Value.
func (p *SignedProposal) Code(c *codec.Codec) {
	p.Block.Code(c)
	c.Fixed(p.Signature[:])
}

func (p *SignedProposal) getSignedBlock() rootchain.SignedBlock {
	return rootchain.SignedBlock{Block: p.Block, Signature: p.Signature[:]}
}

// Comparison lists the recent proposals that a member received, so that another can find a conflict.
type Comparison struct {
	Shard     protocol.ShardID
	Proposals []SignedProposal
}

// Kind implements host.Message.
func (*Comparison) Kind() host.Kind { return KindComparison }

// Code implements codec.Value.
func (m *Comparison) Code(c *codec.Codec) {
	codec.Uint(c, &m.Shard)
	codec.List(c, &m.Proposals, maxRecentProposals)
}

// Escalation tells a committee about a transfer that the leader of Term has ignored or refused.
type Escalation struct {
	Shard    protocol.ShardID
	Term     protocol.TermNumber
	Transfer *protocol.Transfer
}

// Kind implements host.Message.
func (*Escalation) Kind() host.Kind { return KindEscalation }

// Code implements codec.Value.
func (e *Escalation) Code(c *codec.Codec) {
	codec.Uint(c, &e.Shard)
	codec.Uint(c, &e.Term)
	codec.Required(c, &e.Transfer)
	protocol.CodeWitnesses(c, []*protocol.Transfer{e.Transfer})
}

// InclusionRequest is a member's copy of an Escalation for the leader. The member votes to end the
// term unless a final block includes the transfer.
type InclusionRequest struct{ Escalation }

// Kind implements host.Message.
func (*InclusionRequest) Kind() host.Kind { return KindInclusionRequest }
