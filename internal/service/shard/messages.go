package shard

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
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
	KindTimeoutVote
	KindTakeover
	KindSlotPush
	KindOmittedHeader
	KindProposalRequest
	KindCreditSubscription
)

// Proposal carries a block. Package broadcast sends a large one as fragments.
type Proposal struct {
	Block *protocol.ShardBlock
	// Signature is the leader's, on ShardProposalMessage. It uses the identity key, because every
	// member checks it and an Ed25519 check costs a small fraction of a pairing.
	Signature [64]byte
	Hints     protocol.SignatureHints
	// LeavesSignature is the leader's, on LeavesMessage, if the block's rules allow leaves. Otherwise any member could
	// keep another from voting, with a copy that lacks them.
	LeavesSignature [64]byte

	encodedBody []byte // Nil unless the proposal was received.
}

// Kind implements host.Message.
func (*Proposal) Kind() host.Kind { return KindProposal }

// Code implements codec.Value.
func (p *Proposal) Code(c *codec.Codec) {
	if c.IsDecoding() {
		p.Block = new(protocol.ShardBlock)
	}
	p.Block.Header.Code(c)
	c.CodeSpan(&p.Block.Body, &p.encodedBody)
	c.Fixed(p.Signature[:])
	p.Hints.Code(c)
	if p.Block.Header.Rules.AllowsLeaves() {
		protocol.CodeWitnesses(c, p.Block.Body.Transfers, protocol.PartLeaves)
		c.Fixed(p.LeavesSignature[:])
	}
}

// SignLeaves sets LeavesSignature, if p needs one.
func (p *Proposal) SignLeaves(leader *voting.Signer) {
	if p.Block.Header.Rules.AllowsLeaves() {
		p.LeavesSignature = leader.SignLeaves(p.Block)
	}
}

func (p *Proposal) verifyLeavesSignature(view *rootchain.State, leader protocol.ValidatorID) error {
	if p.Block.Header.Rules.AllowsLeaves() && !crypto.VerifySignature(view.Validators[leader].Identity, view.Network.LeavesMessage(p.Block), p.LeavesSignature) {
		return fmt.Errorf("the leaves are not from leader %d", leader)
	}
	return nil
}

// Vote is a member's signature on ShardVoteMessage, sent to the block's leader and its backups.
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

// TimeoutVote is a member's signature on TimeoutMessage, sent to the term's successors.
type TimeoutVote struct {
	protocol.Timeout
	Signature crypto.BLSSignature
}

// Kind implements host.Message.
func (*TimeoutVote) Kind() host.Kind { return KindTimeoutVote }

// Code implements codec.Value.
func (v *TimeoutVote) Code(c *codec.Codec) {
	v.Timeout.Code(c)
	v.Signature.Code(c)
}

// Takeover holds a TimeoutQuorum of votes. It ends their term and every earlier one, and starts the next.
type Takeover struct {
	protocol.Timeout
	Certificate protocol.Certificate
}

// Kind implements host.Message.
func (*Takeover) Kind() host.Kind { return KindTakeover }

// Code implements codec.Value.
func (t *Takeover) Code(c *codec.Codec) {
	t.Timeout.Code(c)
	t.Certificate.Code(c)
}

// OmittedHeader shows a committee that a block is certified, so that the root, and not
// the leader, delays the shard.
type OmittedHeader struct {
	Certified protocol.CertifiedHeader
}

// Kind implements host.Message.
func (*OmittedHeader) Kind() host.Kind { return KindOmittedHeader }

// Code implements codec.Value.
func (m *OmittedHeader) Code(c *codec.Codec) { m.Certified.Code(c) }

// ProposalRequest asks a voter for the Proposal of a block.
type ProposalRequest struct {
	Block protocol.BlockReference
}

// Kind implements host.Message.
func (*ProposalRequest) Kind() host.Kind { return KindProposalRequest }

// Code implements codec.Value.
func (r *ProposalRequest) Code(c *codec.Codec) { r.Block.Code(c) }
