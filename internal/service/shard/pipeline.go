package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// pipeline holds a shard's proposed blocks until they are final or obsolete, and executes them (S1).
// It accepts one block for each term and height, within MaxPipelineDepth of the final head.
type pipeline struct {
	*environment
	shard    protocol.ShardID
	chain    *statesync.Chain
	voter    *voter
	detector *detector
	watchdog *watchdog
	entries  []*entry
}

// entry is an authenticated proposal.
type entry struct {
	proposal  *shardvote.Proposal // Nil once processed.
	reference protocol.BlockReference
	signature [64]byte
	view      *rootchain.State // At the block's RootHeight.
	term      *rootchain.Term

	state *ledger.State // Set once the block is validated, executed and durable.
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
	authenticated, err := shardvote.AuthenticateProposal(view, proposal.Block, proposal.Signature)
	if err != nil {
		return nil, fmt.Errorf("proposal for shard %d, height %d: %w", p.shard, header.Height, err)
	}
	e := &entry{proposal: authenticated, reference: reference, signature: proposal.Signature, view: view, term: term}
	p.entries = append(p.entries, e)
	p.detector.addProposal(term.Leader, signed)
	p.watchdog.observeProposal(term.Leader, proposal.Block)
	return e, nil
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

// pruneEntries reports whether the forced end of a term has dropped a block.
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
	for _, e := range p.entries {
		if e.reference.Hash == hash {
			return e.state
		}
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
		startTime := p.Loop.Elapsed()
		e.state, err = p.voter.VoteOnProposal(parent, e.proposal, p.chain)
		if forgery, isForgery := errors.AsType[*shardvote.ForgeryError](err); isForgery {
			p.SubmitAction(forgery.Proof)
		} else if e.state != nil {
			p.voteMeter.addVote(proposer.MeasureSize(e.proposal.GetBlock().ShardBlock), p.Loop.Elapsed()-startTime, p.parameters.BlockInterval)
			p.watchdog.observeValidBlock(e.view, e.proposal.GetBlock().ShardBlock, e.state)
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
func (p *pipeline) addOwnBlock(term *rootchain.Term, execution *ledger.Execution) {
	e := &entry{reference: execution.Block.Header.Reference(), view: p.root, term: term}
	p.entries = append(p.entries, e)
	e.state = p.voter.VoteOnOwnBlock(term, execution, p.chain)
}
