package shardvote

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Proposal is a block that the leader of its term has signed. Only AuthenticateProposal creates one.
type Proposal struct {
	block     *protocol.CheckedBlock
	reference protocol.BlockReference
	signature [64]byte
	view      *rootchain.State
	term      *rootchain.Term
}

// GetBlock returns the proposed block.
func (p *Proposal) GetBlock() *protocol.CheckedBlock { return p.block }

// IsWithinPipeline reports whether height is at most MaxPipelineDepth above the head of shard.
func IsWithinPipeline(root *rootchain.State, shard protocol.ShardID, height protocol.Height) bool {
	return height <= root.GetHead(shard).Height+protocol.MaxPipelineDepth
}

// IsAbandoned reports whether block is above the head and of an ended term or attempt, so it cannot become final (S3).
func IsAbandoned(record *rootchain.ShardRecord, block protocol.BlockReference) bool {
	return block.Height > record.Head.Height && record.IsEnded(block.Term)
}

// HasSameTermAndHeight reports whether a validator may sign at most one of two blocks of a shard.
func HasSameTermAndHeight(a, b protocol.BlockReference) bool {
	return a.Term == b.Term && a.Height == b.Height
}

// VerifyProposalSignature checks that leader has proposed block.
func VerifyProposalSignature(root *rootchain.State, leader protocol.ValidatorID, block protocol.BlockReference, signature [64]byte) error {
	if !crypto.VerifySignature(root.Validators[leader].Identity, root.Network.ShardProposalMessage(block), signature) {
		return fmt.Errorf("signature is not from leader %d", leader)
	}
	return nil
}

// AuthenticateProposal checks all that needs no ledger state, so that a relay cannot substitute a body. view is
// the final root state at the block's RootHeight, and must have the block's shard. encodedBody is that of protocol.CheckDecodedBlock.
func AuthenticateProposal(view *rootchain.State, block *protocol.ShardBlock, encodedBody []byte, signature [64]byte) (*Proposal, error) {
	header, reference := &block.Header, block.Header.Reference()
	record := view.Shards[header.Shard]
	term, isOpen := record.FindTerm(header.Term)
	if !isOpen {
		return nil, fmt.Errorf("term %d is not open at root height %d", header.Term, view.Height)
	}
	if err := VerifyProposalSignature(view, term.Leader, reference, signature); err != nil {
		return nil, err
	}
	switch {
	case header.Epoch != term.Epoch:
		return nil, fmt.Errorf("epoch is %d, expected %d", header.Epoch, term.Epoch)
	case !IsWithinPipeline(view, header.Shard, header.Height):
		return nil, fmt.Errorf("height is more than %d above the final head", protocol.MaxPipelineDepth)
	case view.Height < term.GetStartHeight():
		return nil, fmt.Errorf("root height %d precedes the start of its attempt at %d", view.Height, term.GetStartHeight())
	case header.Closing != record.MustClose(term.GetIndex()): // The root refuses an early closing block, even if it is certified.
		return nil, fmt.Errorf("closing is %t, expected true exactly if the handover is due", header.Closing)
	}
	checked, err := protocol.CheckDecodedBlock(block, encodedBody)
	if err != nil {
		return nil, err
	}
	return &Proposal{checked, reference, signature, view, term}, nil
}

// ForgeryError reports a proposal with an invalid payer signature.
type ForgeryError struct {
	Proof *rootchain.Forgery
}

// Error implements error.
func (e *ForgeryError) Error() string {
	return fmt.Sprintf("a transfer at height %d has an invalid signature", e.Proof.Header.Height)
}

// canFollow reports whether the root can record the block after parent (S3). Certificates for any other block
// would let a leader stall its shard while the members blame the root.
func (p *Proposal) canFollow(parent *ledger.State) bool {
	previous, record := parent.Header(), p.view.Shards[p.reference.Shard]
	if previous.Term > p.term.Number || previous.Closing && previous.Term.GetIndex() == p.term.GetIndex() {
		return false
	}
	return parent.HeaderHash() == record.HeadHash || previous.Height > record.Head.Height && !record.IsEnded(previous.Term)
}

// validateBlock checks the rules that execution does not: those that need the root state or a signature.
func (p *Proposal) validateBlock(parent *ledger.State, executor Executor) error {
	header := &p.block.Header
	if !p.canFollow(parent) {
		return fmt.Errorf("height %d of term %d cannot follow its parent of term %d", header.Height, header.Term, parent.Header().Term)
	}
	if err := parent.Validate(p.view, p.block.ShardBlock); err != nil {
		return err
	}
	if invalid := executor.VerifyBlock(p.block); len(invalid) > 0 {
		return &ForgeryError{&rootchain.Forgery{
			Offender: p.term.Leader, Header: *header, Signature: p.signature[:], Transfers: p.block.Body.ProveTransfer(invalid[0]),
		}}
	}
	return nil
}
