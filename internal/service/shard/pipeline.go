package shard

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/compute"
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
	entries  []*entry
}

// entry is an authenticated proposal.
type entry struct {
	block     *protocol.CheckedBlock // Nil once processed.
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
	if slices.ContainsFunc(p.entries, func(e *entry) bool { return hasSameTermAndHeight(e.reference, reference) }) {
		if from == term.Leader {
			p.voter.resendVote(reference, from)
		}
		return nil, p.detector.compareProposals(signed)
	}
	e := &entry{reference: reference, signature: proposal.Signature, view: view, term: term}
	if err := p.checkProposal(e, proposal.Block); err != nil {
		return nil, fmt.Errorf("proposal for shard %d, height %d: %w", p.shard, header.Height, err)
	}
	p.entries = append(p.entries, e)
	p.detector.addProposal(term.Leader, signed)
	return e, nil
}

// checkProposal checks all that needs no ledger state, so that a relay cannot substitute a body.
func (p *pipeline) checkProposal(e *entry, block *protocol.ShardBlock) (err error) {
	if err := p.verifyProposalSignature(e.term.Leader, SignedProposal{e.reference, e.signature}); err != nil {
		return err
	}
	switch header := &block.Header; {
	case header.Epoch != e.term.Epoch:
		return fmt.Errorf("epoch is %d, expected %d", header.Epoch, e.term.Epoch)
	case !isWithinPipeline(e.view, p.shard, header.Height):
		return fmt.Errorf("height is more than %d above the final head", protocol.MaxPipelineDepth)
	}
	e.block, err = protocol.NewCheckedBlock(block)
	return err
}

// isObsolete reports whether a block can never become final, or is far enough behind to be fetched.
func (p *pipeline) isObsolete(block protocol.BlockReference) bool {
	record := p.root.Shards[p.shard]
	if block.Height > record.Head.Height {
		return isAbandoned(record, block)
	}
	final := p.chain.GetFinalState()
	return block.Height+protocol.MaxPipelineDepth <= record.Head.Height ||
		final != nil && block.Height <= final.Header().Height
}

// hasRecentState reports whether the final state is within MaxPipelineDepth of the root's head.
func (p *pipeline) hasRecentState() bool { return p.isWithinLag(protocol.MaxPipelineDepth) }

func (p *pipeline) isWithinLag(maxLag protocol.Height) bool {
	final := p.chain.GetFinalState()
	return final != nil && final.Header().Height+maxLag >= p.root.GetHead(p.shard).Height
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
	if err := p.executeEntry(p.findState(e.block.Header.Parent), e); err != nil {
		p.Loop.Logger().Warn("refused an invalid block", "leader", e.term.Leader, "error", err)
	}
	e.block = nil
	return true
}

func (p *pipeline) findExecutable() *entry {
	for _, e := range p.entries {
		if e.block != nil && !p.isObsolete(e.reference) && p.findState(e.block.Header.Parent) != nil {
			return e
		}
	}
	return nil
}

func (p *pipeline) executeEntry(parent *ledger.State, e *entry) error {
	// A decided height needs no vote, so a lagging member skips validation. The chain adopts a
	// staged block only if it is the final one.
	isDecided := e.reference.Height <= p.root.GetHead(p.shard).Height
	if !isDecided {
		if err := p.validateBlock(parent, e); err != nil {
			return err
		}
	}
	execution, err := compute.GetEngine(p.Loop).ExecuteBlock(parent, e.block)
	if err != nil {
		return err
	}
	if isDecided {
		p.chain.Stage(execution)
	} else {
		p.persistAndVote(e, execution)
	}
	return nil
}

// addOwnBlock takes a block that this validator built from verified transfers.
func (p *pipeline) addOwnBlock(term *rootchain.Term, execution *ledger.Execution) {
	e := &entry{reference: execution.Block.Header.Reference(), view: p.root, term: term}
	p.entries = append(p.entries, e)
	p.persistAndVote(e, execution)
}

// persistAndVote votes only after the fsync (S1).
func (p *pipeline) persistAndVote(e *entry, execution *ledger.Execution) {
	if p.chain.Stage(execution) {
		e.state = execution.State
		p.voter.castVote(e.reference, e.term.Committee, e.term.Leader)
	}
}

func (p *pipeline) validateBlock(parent *ledger.State, e *entry) error {
	if previous := parent.Header(); previous.Term > e.reference.Term || previous.Closing && previous.Term == e.reference.Term {
		return fmt.Errorf("term %d ended before height %d", e.reference.Term, e.reference.Height)
	}
	if err := parent.Validate(e.view, e.block.ShardBlock); err != nil {
		return err
	}
	block := e.block
	if invalid := compute.GetEngine(p.Loop).VerifyBlock(block); len(invalid) > 0 {
		p.SubmitAction(&rootchain.Forgery{
			Offender: e.term.Leader, Header: block.Header, Signature: e.signature[:], Transfers: block.Body.ProveTransfer(invalid[0]),
		})
		return fmt.Errorf("transfer %d at height %d: %w", invalid[0], block.Header.Height, protocol.ErrInvalidSignature)
	}
	return nil
}
