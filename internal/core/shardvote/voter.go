// Package shardvote owns every rule on which shard blocks a validator may propose and vote for.
//
// A member votes only for a block that its term's leader signed, and that the member has validated, executed
// and stored durably (S1). It signs one block for each term number and height, across restarts too (S6). The
// package holds no timer and no performance rule.
package shardvote

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// Executor runs the checks whose cost grows with a block's size.
type Executor interface {
	VerifyTransfers(transfers []*protocol.Transfer) (invalidIndices []int)
	VerifyBlock(block *protocol.CheckedBlock) (invalidIndices []int)
	ExecuteBlock(parent *ledger.State, block *protocol.CheckedBlock) (*ledger.Execution, error)
}

// Store holds the blocks of one shard.
type Store interface {
	// Stage reports whether the block of execution is durable.
	Stage(execution *ledger.Execution) bool
}

// Vote is a signature on ShardVoteMessage.
type Vote struct {
	Block     protocol.BlockReference
	Signature crypto.BLSSignature
}

// Voter signs one validator's votes and proposals in one shard. It must live as long as the process.
type Voter struct {
	signer   *voting.Signer
	barrier  *RestartBarrier
	executor Executor
	sendVote func(vote Vote, leader protocol.ValidatorID)

	votes    []Vote                  // Those at or above the oldest height that can still be voted on.
	proposed protocol.BlockReference // The latest.
	timedOut protocol.TermIndex      // See EndTerm.
}

// NewVoter returns a Voter that passes each new vote to sendVote.
func NewVoter(signer *voting.Signer, barrier *RestartBarrier, executor Executor, sendVote func(vote Vote, leader protocol.ValidatorID)) *Voter {
	return &Voter{signer: signer, barrier: barrier, executor: executor, sendVote: sendVote}
}

// VoteOnProposal validates, executes and stores proposal, and then votes if it may. parent must be final or a
// result of this Voter. The returned state is nil unless the block is durable.
func (v *Voter) VoteOnProposal(parent *ledger.State, proposal *Proposal, store Store) (*ledger.State, error) {
	if err := proposal.validateBlock(parent, v.executor); err != nil {
		return nil, err
	}
	execution, err := v.executor.ExecuteBlock(parent, proposal.block)
	if err == nil {
		err = parent.ValidateLeaves(proposal.block.ShardBlock, execution)
	}
	if err != nil {
		return nil, err
	}
	return v.persistAndVote(proposal.reference, proposal.term, execution, store), nil
}

// CanPropose reports whether this validator leads term, the attempt is fresh, and a block at height follows every earlier
// proposal. Any other proposal could be equivocation.
func (v *Voter) CanPropose(term *rootchain.Term, height protocol.Height) bool {
	isNewer := term.Number > v.proposed.Term || term.Number == v.proposed.Term && height > v.proposed.Height
	return isNewer && term.Leader == v.signer.ID() && v.barrier.IsFreshTerm(term)
}

// SignProposal signs a block that this validator has built, from verified transfers. It panics unless CanPropose.
func (v *Voter) SignProposal(term *rootchain.Term, block protocol.BlockReference) [64]byte {
	if term.Number != block.Term || !v.CanPropose(term, block.Height) {
		panic(fmt.Sprintf("validator %d may not propose height %d in term %d", v.signer.ID(), block.Height, block.Term))
	}
	v.proposed = block
	return v.signer.SignShardProposal(block)
}

// VoteOnOwnBlock is VoteOnProposal for the block of the latest SignProposal, which needs no second execution.
func (v *Voter) VoteOnOwnBlock(term *rootchain.Term, execution *ledger.Execution, store Store) *ledger.State {
	if hash := execution.State.HeaderHash(); hash != v.proposed.Hash {
		panic(fmt.Sprintf("own block has hash %s, expected %s", hash, v.proposed.Hash))
	}
	return v.persistAndVote(v.proposed, term, execution, store)
}

// VoteOnFinalSample gives a lagging member a late vote on a final block that it has executed and stored, so
// that a late vote costs no work share (S15).
func (v *Voter) VoteOnFinalSample(record *rootchain.ShardRecord, block *protocol.ShardBlock) {
	index, isOpen := record.FindSample(block.Header.Reference())
	if !isOpen {
		return
	}
	sample := &record.Samples[index]
	term, isOpen := record.FindTerm(sample.Block.Term)
	if !isOpen { // Its start is no longer known.
		term = &rootchain.Term{Committee: sample.Committee}
	}
	if v.canVote(sample.Block, term) && len(v.executor.VerifyTransfers(block.Body.Transfers)) == 0 {
		v.castVote(sample.Block, sample.Leader)
	}
}

func (v *Voter) persistAndVote(block protocol.BlockReference, term *rootchain.Term, execution *ledger.Execution, store Store) *ledger.State {
	if !store.Stage(execution) {
		return nil
	}
	if term.GetIndex() > v.timedOut && v.canVote(block, term) {
		v.castVote(block, term.Leader)
	}
	return execution.State
}

// EndTerm takes a term with a timeout certificate. Later blocks of that term get no vote, so they cannot displace
// those of its successor.
func (v *Voter) EndTerm(index protocol.TermIndex) { v.timedOut = max(v.timedOut, index) }

// canVote reports whether the validator has a seat in term, and no vote at the term number and height of block.
func (v *Voter) canVote(block protocol.BlockReference, term *rootchain.Term) bool {
	return term.Committee.HasMember(v.signer.ID()) && v.barrier.IsFreshBlock(block.Shard, term, block.Height) &&
		!slices.ContainsFunc(v.votes, func(vote Vote) bool { return HasSameTermAndHeight(vote.Block, block) })
}

func (v *Voter) castVote(block protocol.BlockReference, leader protocol.ValidatorID) {
	vote := Vote{block, v.signer.SignShardVote(block)}
	v.votes = append(v.votes, vote)
	v.sendVote(vote, leader)
}

// FindVote returns the vote for block, unless it is pruned.
func (v *Voter) FindVote(block protocol.BlockReference) (Vote, bool) {
	for _, vote := range v.votes {
		if vote.Block == block {
			return vote, true
		}
	}
	return Vote{}, false
}

// PruneVotes removes the votes that no later vote can conflict with. The caller must afterwards pass
// VoteOnProposal no block that is abandoned, or at most as high as the head, in record.
func (v *Voter) PruneVotes(record *rootchain.ShardRecord) {
	oldestHeight := record.Head.Height
	if len(record.Samples) > 0 {
		oldestHeight = record.Samples[0].Block.Height
	}
	v.votes = slices.DeleteFunc(v.votes, func(vote Vote) bool { return vote.Block.Height < oldestHeight || IsAbandoned(record, vote.Block) })
}
