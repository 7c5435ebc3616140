// Package simplex owns the safety of root consensus: Simplex (notarize, nullify, finalize) with
// aggregated votes, leaders that serve runs of views, and one instance per epoch. Chain decides which
// blocks and certificates are valid and final, Voter decides what may be signed (S5), and restart.go
// decides when a restarted validator may sign again (S6).
//
// The package has no timer and sends nothing. Package rootengine decides when to call it, and no
// order or timing of those calls can finalize two conflicting blocks. Any two quorums share an honest
// member, so:
//
//  1. A view has at most one notarized block, because an honest member notarizes one block per view.
//  2. No nullification covers a finalized view, because no honest member signs both votes.
//  3. Nullifications cover all views between a notarized block and its parent. By (2) and (1), every
//     block that is notarized after a final block descends from it.
package simplex

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// Application is the replicated state machine. It never sees a filler block.
type Application interface {
	// BuildBlock returns a proposal for view. parent is the last final block, or a block that was
	// built or verified before; it is never a closing block.
	BuildBlock(parent protocol.Hash, view, parentView protocol.View) *protocol.RootBlock
	// VerifyBlock validates all of block but the signatures in its body, with the same guarantee for its parent.
	VerifyBlock(block *protocol.RootBlock) error
	// VerifySignatures checks part of the signatures in the body of a verified block that is not final.
	VerifySignatures(block *protocol.RootBlock, part Part) error
	// MayNotarize reports whether this member may vote for a valid block now.
	MayNotarize(block *protocol.RootBlock) bool
	// Finalize applies a built or verified block, in height order. It may start the next epoch, and
	// call ObserveFinal. Only committee members receive it.
	Finalize(block *protocol.RootBlock, proof *protocol.RootProof)
	// SyncFinalBlocks makes the final blocks durable, and reports whether it succeeded. Until then, the
	// vote log keeps their certificates.
	SyncFinalBlocks() bool
	// GetPermission returns what this validator may sign now (S6).
	GetPermission() Permission
	// ReportConflict passes two unverified statements that signer must not both have signed.
	ReportConflict(signer protocol.ValidatorID, epoch protocol.Epoch, first, second *SignedStatement)
}

// Config holds the dependencies that all epochs share.
type Config struct {
	Signer      *voting.Signer
	Network     protocol.NetworkID
	Application Application
	Log         *VoteLog
	Logger      *slog.Logger
	// InvalidVoters outlives the epochs.
	InvalidVoters voting.InvalidVoters
	// Fail stops the validator.
	Fail func(error)
}

// Anchor identifies the block that an epoch builds on: the previous closing block, or genesis.
type Anchor struct {
	Hash      protocol.Hash
	Height    protocol.RootHeight
	Timestamp protocol.Timestamp
}

// EpochConfig describes one consensus instance. All validators must pass equal values.
type EpochConfig struct {
	Epoch     protocol.Epoch
	Committee *protocol.Committee
	// GetIdentity returns the key that signs the proposals of member.
	GetIdentity func(member protocol.ValidatorID) protocol.Address
	// Leaders is a non-empty list of members, cycled by run.
	Leaders []protocol.ValidatorID
	// SlowestFirst lists distinct members by ascending capacity. It may be incomplete.
	SlowestFirst []protocol.ValidatorID
	// GroupSeed draws the check groups. No validator may be able to choose it.
	GroupSeed assignment.Seed
	Anchor    Anchor
}

// GetLeader returns the leader of run, which counts from 1.
func (c *EpochConfig) GetLeader(run uint64) protocol.ValidatorID {
	return c.Leaders[(run-1)%uint64(len(c.Leaders))]
}

// GetQuorum returns the number of signers that a certificate needs.
func (c *EpochConfig) GetQuorum() int { return protocol.RootQuorum(c.Committee.Size()) }

// Chain holds the valid blocks and certificates of one epoch. On a non-member it holds only certificates.
type Chain struct {
	*EpochConfig
	*CertificateStore
	IsMember bool

	groups *checkGroups
	config *Config
	blocks *blockTree
	// firstProposals is sorted by view.
	firstProposals []*firstProposal
	// proposals holds the leader's first block of the last certified view, and of those for which IsOpen holds.
	proposals map[protocol.View]*treeNode
	// finalizations are above the applied block, oldest first.
	finalizations []*Certificate
	prunedView    protocol.View
	missing       []Request
}

// NewInstance returns the chain and the voter of an epoch, with the records that an earlier process logged.
// On a member of this epoch or the previous one, the anchor must be durable.
func NewInstance(config *Config, epoch *EpochConfig) (*Chain, *Voter) {
	chain := &Chain{
		EpochConfig: epoch, CertificateStore: newCertificateStore(), IsMember: epoch.Committee.HasMember(config.Signer.ID()),
		config: config, blocks: newBlockTree(config.Network, config.Application, epoch.Anchor), proposals: map[protocol.View]*treeNode{},
	}
	chain.groups = newCheckGroups(epoch, config.Signer.ID())
	voter := &Voter{chain: chain, signer: config.Signer, log: config.Log}
	config.Log.replayEpoch(epoch.Epoch, func(record *logRecord) {
		switch {
		case record.Vote != nil:
			voter.recordVote(*record.Vote)
		case record.Block != nil:
			chain.blocks.add(newTreeNode(record.Block))
		case record.Certificate != nil && chain.isNew(record.Certificate.Statement):
			chain.storeCertificate(record.Certificate)
		}
	})
	config.Log.pruneBelow(epoch.Epoch, 0)
	return chain, voter
}

// ImportCertificates verifies and adds a peer's certificates, and reports whether any was new.
func (c *Chain) ImportCertificates(certificates []*Certificate) (hasNew bool, err error) {
	certificates = slices.DeleteFunc(slices.Clone(certificates), func(known *Certificate) bool { return !c.isUseful(known) })
	for _, certificate := range certificates {
		if !c.groups.isCovered(certificate.Statement, certificate.Votes.Signers) {
			return false, fmt.Errorf("%w: the notarization of view %d lacks the quorum of a check group", protocol.ErrInvalidCertificate, certificate.View)
		}
		if err := c.verifyQuorum(certificate.GetMessage(c.config.Network, c.Epoch), &certificate.Votes); err != nil {
			return false, fmt.Errorf("root certificate of kind %d for view %d: %w", certificate.Kind, certificate.View, err)
		}
	}
	for _, certificate := range certificates {
		c.admitCertificate(certificate)
	}
	return len(certificates) > 0, nil
}

func (c *Chain) verifyQuorum(message []byte, votes *protocol.Certificate) error {
	return c.Committee.VerifyCertificate(c.config.Signer.BLS(), message, votes, c.GetQuorum())
}

// addCertificate logs and stores a valid certificate if it is new.
func (c *Chain) addCertificate(certificate *Certificate) {
	if !c.isNew(certificate.Statement) {
		return
	}
	c.storeCertificate(certificate)
	if c.IsMember {
		c.config.Log.appendRecord(c.Epoch, certificate.View, &logRecord{Certificate: certificate})
	}
}

// ImportProposal stores the first block that the leader has signed for the current view, or for the next
// view of its run. The certificates of proposal must have been imported.
func (c *Chain) ImportProposal(proposal *Proposal) error {
	view, parentView := proposal.Block.Header.View, proposal.Block.Header.ParentView
	if parentView >= view {
		return fmt.Errorf("root proposal of view %d has parent view %d", view, parentView)
	}
	if view > c.CertifiedView && !c.IsOpen(view) {
		return nil
	}
	node := newTreeNode(proposal.Block)
	signed := &ProposalSignature{c.Epoch, node.getStatement(protocol.RootPropose), proposal.Signature}
	isFirst := view > c.CertifiedView && c.proposals[view] == nil
	if isFirst {
		if err := node.checkBodyHash(); err != nil {
			return err
		}
		if err := c.verifyProposalSignature(signed); err != nil {
			return err
		}
		c.addProposal(node)
	}
	if err := c.compareProposal(signed, isFirst); err != nil {
		return err
	}
	return c.importNode(node)
}

func (c *Chain) addProposal(node *treeNode) {
	maps.DeleteFunc(c.proposals, func(view protocol.View, _ *treeNode) bool { return view != c.CertifiedView && !c.IsOpen(view) })
	c.proposals[node.Header.View] = node
}

// GetProposal returns the leader's block for the current view, or nil.
func (c *Chain) GetProposal() *protocol.RootBlock {
	if node := c.proposals[c.GetView()]; node != nil {
		return node.RootBlock
	}
	return nil
}

// IsProposalInvalid reports whether the leader's block for the current view has failed a check.
func (c *Chain) IsProposalInvalid() bool {
	node := c.proposals[c.GetView()]
	return node != nil && node.isRejected
}

// ImportBlock stores block if it is notarized, or the ancestor of a notarized block.
func (c *Chain) ImportBlock(block *protocol.RootBlock) error { return c.importNode(newTreeNode(block)) }

func (c *Chain) importNode(node *treeNode) error {
	isRequired := c.isNotarized(node.Header.View, node.hash) || slices.ContainsFunc(c.held, func(held *Certificate) bool { return held.Hash == node.hash }) ||
		slices.Contains(c.missing, Request{Epoch: c.Epoch, Hash: node.hash})
	if !isRequired || c.blocks.nodes[node.hash] != nil {
		return nil
	}
	if err := node.checkBodyHash(); err != nil {
		return err
	}
	c.blocks.add(node)
	return nil
}

// FindBlock returns the block with hash if it is notarized or this member has voted for it, or else nil.
func (c *Chain) FindBlock(hash protocol.Hash) *protocol.RootBlock {
	if node := c.blocks.nodes[hash]; node != nil {
		return node.RootBlock
	}
	return nil
}

// GetNotarizedHash returns the hash of the block of NotarizedView.
func (c *Chain) GetNotarizedHash() protocol.Hash { return c.getHash(c.NotarizedView) }

// GetNotarizedHeader returns the header of the block of NotarizedView, or of the applied block if that one is absent.
func (c *Chain) GetNotarizedHeader() *protocol.RootHeader {
	if block := c.FindBlock(c.GetNotarizedHash()); block != nil {
		return &block.Header
	}
	return &c.blocks.applied.Header
}

// getHash takes a view with a stored notarization, or 0 for the anchor.
func (c *Chain) getHash(view protocol.View) protocol.Hash {
	if view == 0 {
		return c.Anchor.Hash
	}
	return c.notarizations[view].Hash
}

// ListMissing returns the blocks and certificates that the calls since ReleaseCertificates have lacked.
func (c *Chain) ListMissing() []Request { return c.missing }

func (c *Chain) addMissing(request Request) {
	if !slices.Contains(c.missing, request) {
		c.missing = append(c.missing, request)
	}
}

// checkProposal reports whether this member may vote for node as a child of the verified block parent.
func (c *Chain) checkProposal(parent, node *treeNode) bool {
	if node.isRejected {
		return false
	}
	err := c.blocks.verifyBlock(parent, node)
	if part, mustCheck := c.groups.findPart(node.Header.View); mustCheck && err == nil && !node.isAccepted && node.Header.Kind != protocol.RootFiller {
		err = c.config.Application.VerifySignatures(node.RootBlock, part)
	}
	if err != nil {
		c.config.Logger.Warn("root proposal is invalid", "epoch", c.Epoch, "view", node.Header.View, "error", err)
	}
	node.isAccepted, node.isRejected = err == nil, err != nil
	return node.isAccepted
}

// findAcceptedProposal returns the block of the current view, if this member has built or accepted it and its run continues.
func (c *Chain) findAcceptedProposal() *treeNode {
	node := c.proposals[c.GetView()]
	if node == nil || !node.isAccepted || node.Header.View == GetRunEnd(node.Header.View) {
		return nil
	}
	// If another process with the leader's keys got a different parent notarized, node is on a fork whose
	// states the application may have pruned.
	if parent := c.findParent(node.Header.ParentView); parent == nil || parent.hash != node.Header.Parent {
		return nil
	}
	return node
}

// CheckNextProposal checks a pipelined block before its parent's notarization arrives, which then delays its vote no further.
func (c *Chain) CheckNextProposal() {
	if next := c.proposals[c.GetView()+1]; next != nil {
		if parent := c.findAcceptedProposal(); parent != nil && parent.hash == next.Header.Parent {
			c.checkProposal(parent, next)
		}
	}
}

// findPath returns the verified path from the applied block to the notarized block with hash, or nil if a
// block is missing.
func (c *Chain) findPath(hash protocol.Hash) []*treeNode {
	path, missing, err := c.blocks.getChain(hash)
	if err != nil {
		c.config.Fail(fmt.Errorf("root quorum of epoch %d notarized an invalid block: %w", c.Epoch, err))
	} else if path == nil {
		c.addMissing(Request{Epoch: c.Epoch, Hash: missing})
	}
	return path
}

// findParent returns the notarized block of parentView if a block of the current view may extend it, or else nil.
func (c *Chain) findParent(parentView protocol.View) *treeNode {
	if parentView < c.FinalizedView {
		return nil
	}
	if _, missingView := c.GetJustification(c.GetView(), parentView); missingView > 0 {
		c.addMissing(Request{Epoch: c.Epoch, View: missingView})
		return nil
	}
	if path := c.findPath(c.getHash(parentView)); path != nil {
		return path[len(path)-1]
	}
	return nil
}

// HasParent reports whether a block of the current view can extend the block of NotarizedView.
func (c *Chain) HasParent() bool { return c.findParent(c.NotarizedView) != nil }
