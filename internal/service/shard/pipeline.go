package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// maxAttempts bounds the attempts of one term that have non-final blocks.
const maxAttempts = 3

// pipeline holds a shard's proposed blocks until they are final or obsolete, and executes them (S1).
// It accepts one block for each term number and height, within MaxPipelineDepth of the final head.
type pipeline struct {
	*environment
	shard      protocol.ShardID
	chain      *statesync.Chain
	voter      *voter
	detector   *detector
	entries    []*entry
	closedTerm protocol.TermIndex // The latest whose leader has proposed a closing block.
}

// entry is an authenticated proposal.
type entry struct {
	proposal    *shardvote.Proposal // Nil once processed.
	reference   protocol.BlockReference
	signed      *Proposal
	view        *rootchain.State // At the block's RootHeight.
	term        *rootchain.Term
	arrivalTime time.Duration
	// transmission is nil unless this validator has proposed the block.
	transmission *transmission

	state     *ledger.State             // Set once the block is validated, executed and durable.
	certified *protocol.CertifiedHeader // Set once this validator has submitted it to the root.
	isShown   bool                      // In an OmittedHeader.
}

func (p *pipeline) getRecord() *rootchain.ShardRecord { return p.root.Shards[p.shard] }

// getCurrentTerm returns the newest term whose leader may propose. Each earlier one has a timeout certificate or a
// closing block, or the root has ended it.
func (p *pipeline) getCurrentTerm() *rootchain.Term {
	return p.getRecord().GetActiveTerm(max(p.takeovers[p.shard].Term, p.closedTerm))
}

// addProposal returns the new entry, or nil if the proposal is known or obsolete.
func (p *pipeline) addProposal(from protocol.ValidatorID, proposal *Proposal) (*entry, error) {
	header := &proposal.Block.Header
	if header.RootHeight > p.root.Height {
		return nil, errEarly
	}
	reference := header.Reference()
	signed := SignedProposal{reference, proposal.Signature}
	view, isRecent := p.findRoot(header.RootHeight)
	if !isRecent || p.isObsolete(reference) {
		return nil, nil
	}
	term, isOpen := view.Shards[p.shard].FindTerm(header.Term)
	if !isOpen {
		return nil, fmt.Errorf("term %d of shard %d is not open at root height %d", header.Term, p.shard, view.Height)
	}
	if slices.ContainsFunc(p.entries, func(e *entry) bool { return shardvote.HasSameTermAndHeight(e.reference, reference) }) {
		if from == term.Leader {
			p.voter.resendVote(reference, from)
		}
		return nil, p.detector.compareProposals(signed)
	}
	if term.GetIndex() > p.getCurrentTerm().GetIndex() {
		return nil, errEarly
	}
	if p.countOtherAttempts(header.Term) >= maxAttempts {
		return nil, nil
	}
	authenticated, err := shardvote.AuthenticateProposal(view, proposal.Block, proposal.encodedBody, proposal.Signature)
	if err == nil {
		err = proposal.verifyLeavesSignature(view, term.Leader)
	}
	if err != nil {
		return nil, fmt.Errorf("proposal for shard %d, height %d: %w", p.shard, header.Height, err)
	}
	authenticated.GetBlock().Hints = proposal.Hints
	p.detector.addProposal(term.Leader, signed)
	return p.addEntry(&entry{proposal: authenticated, reference: reference, signed: proposal, view: view, term: term}), nil
}

func (p *pipeline) addEntry(e *entry) *entry {
	e.arrivalTime, p.entries = p.Loop.Elapsed(), append(p.entries, e)
	if e.signed.Block.Header.Closing {
		p.closedTerm = max(p.closedTerm, e.term.GetIndex())
	}
	return e
}

func (p *pipeline) countOtherAttempts(number protocol.TermNumber) int {
	var numbers []protocol.TermNumber
	for _, e := range p.entries {
		if other := e.reference.Term; other != number && other.GetIndex() == number.GetIndex() && !slices.Contains(numbers, other) {
			numbers = append(numbers, other)
		}
	}
	return len(numbers)
}

func (p *pipeline) findEntry(hash protocol.Hash) *entry {
	if index := slices.IndexFunc(p.entries, func(e *entry) bool { return e.reference.Hash == hash }); index >= 0 {
		return p.entries[index]
	}
	return nil
}

func (p *pipeline) hasChild(parent protocol.Hash) bool {
	return slices.ContainsFunc(p.entries, func(e *entry) bool { return e.signed.Block.Header.Parent == parent })
}

// submitCertificate sends the root a valid certificate of e.
func (p *pipeline) submitCertificate(e *entry, certificate *protocol.Certificate) {
	e.certified = e.signed.Block.Certify(certificate)
	p.SubmitToRoot(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{e.certified}})
}

// isObsolete reports whether a block can never become final, or is far enough behind to be fetched.
func (p *pipeline) isObsolete(block protocol.BlockReference) bool {
	record := p.root.Shards[p.shard]
	if block.Height > record.Head.Height {
		return shardvote.IsAbandoned(record, block)
	}
	final := p.chain.GetFinalState()
	return block.Height+protocol.MaxPipelineDepth <= record.Head.Height ||
		final != nil && block.Height <= final.Header().Height
}

// hasRecentState reports whether the final state is within MaxPipelineDepth of the root's head.
func (p *pipeline) hasRecentState() bool {
	final := p.chain.GetFinalState()
	return final != nil && final.Header().Height+protocol.MaxPipelineDepth >= p.root.GetHead(p.shard).Height
}

// isBlockedByRoot reports whether the leader may be unable to propose. A burst of blocks does not suffice for that.
func (p *pipeline) isBlockedByRoot() bool {
	const fullDepth = protocol.MaxPipelineDepth * 3 / 4 // The leader may know an older head.
	headHeight, lastTime := p.getRecord().Head.Height, p.Loop.Elapsed()-fullDepth*proposer.GetShortInterval(p.parameters)
	return slices.ContainsFunc(p.entries, func(e *entry) bool { return e.reference.Height >= headHeight+fullDepth }) &&
		slices.ContainsFunc(p.entries, func(e *entry) bool { return e.reference.Height > headHeight && e.arrivalTime <= lastTime })
}

// pruneEntries reports whether the end of a term or attempt has dropped a block.
func (p *pipeline) pruneEntries() (hasDropped bool) {
	p.entries = slices.DeleteFunc(p.entries, func(e *entry) bool {
		isObsolete := p.isObsolete(e.reference)
		hasDropped = hasDropped || isObsolete && e.reference.Height > p.root.GetHead(p.shard).Height
		return isObsolete
	})
	return hasDropped
}

// findState returns the final state or the validated non-final state whose header has hash, or nil.
func (p *pipeline) findState(hash protocol.Hash) *ledger.State {
	if final := p.chain.GetFinalState(); final != nil && final.HeaderHash() == hash {
		return final
	}
	if e := p.findEntry(hash); e != nil {
		return e.state
	}
	return nil
}

// extendsHead reports whether state is the root's head of the shard or a descendant of it.
func (p *pipeline) extendsHead(state *ledger.State) bool {
	headHash := p.root.Shards[p.shard].HeadHash
	for state != nil && state.HeaderHash() != headHash {
		state = p.findState(state.Header().Parent)
	}
	return state != nil
}

// executeNext processes one proposal whose parent state is known, and reports whether there was one.
func (p *pipeline) executeNext() bool {
	e := p.findExecutable()
	if e == nil {
		return false
	}
	if err := p.executeEntry(p.findState(e.proposal.GetBlock().Header.Parent), e); err != nil {
		p.Loop.Logger().Warn("refused an invalid block", "leader", e.term.Leader, "error", err)
	}
	e.proposal = nil
	return true
}

func (p *pipeline) findExecutable() *entry {
	for _, e := range p.entries {
		if e.proposal != nil && !p.isObsolete(e.reference) && p.findState(e.proposal.GetBlock().Header.Parent) != nil {
			return e
		}
	}
	return nil
}

func (p *pipeline) executeEntry(parent *ledger.State, e *entry) (err error) {
	if e.reference.Height > p.root.GetHead(p.shard).Height {
		e.state, err = p.voter.VoteOnProposal(parent, e.proposal, p.chain)
		if forgery, isForgery := errors.AsType[*shardvote.ForgeryError](err); isForgery {
			p.SubmitAction(forgery.Proof)
		}
		return err
	}
	// A decided height needs no vote, so a lagging member skips validation. The chain adopts a
	// staged block only if it is the final one.
	execution, err := compute.GetEngine(p.Loop).ExecuteBlock(parent, e.proposal.GetBlock())
	if err == nil {
		p.chain.Stage(execution)
	}
	return err
}

// addOwnBlock takes a block that this validator built from verified transfers.
func (p *pipeline) addOwnBlock(e *entry, execution *ledger.Execution) {
	p.addEntry(e)
	e.state = p.voter.VoteOnOwnBlock(e.term, execution, p.chain)
}
