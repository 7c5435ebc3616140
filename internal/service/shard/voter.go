package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// voter signs this validator's votes in one shard: at most one for each term and height. It stores
// nothing on disk, because isFreshBlock excludes all that an earlier process can have signed (S6).
type voter struct {
	*environment
	votes []*castVote // Those at or above the oldest height that can still be voted on.
}

type castVote struct {
	Vote
	isReported bool
}

func hasSameTermAndHeight(a, b protocol.BlockReference) bool {
	return a.Term == b.Term && a.Height == b.Height
}

func (v *voter) canVote(block protocol.BlockReference, committee *protocol.Committee) bool {
	return committee.HasMember(v.self) && v.isFreshBlock(block) &&
		!slices.ContainsFunc(v.votes, func(vote *castVote) bool { return hasSameTermAndHeight(vote.Block, block) })
}

// castVote votes for a block that is validated, executed and durable (S1).
func (v *voter) castVote(block protocol.BlockReference, committee *protocol.Committee, leader protocol.ValidatorID) {
	if v.canVote(block, committee) {
		vote := &castVote{Vote: Vote{Block: block, Signature: v.Signer.SignShardVote(block)}}
		v.votes = append(v.votes, vote)
		v.Loop.Send(&vote.Vote, leader)
	}
}

func (v *voter) findVote(block protocol.BlockReference) *castVote {
	for _, vote := range v.votes {
		if vote.Block == block {
			return vote
		}
	}
	return nil
}

func (v *voter) resendVote(block protocol.BlockReference, leader protocol.ValidatorID) {
	if vote := v.findVote(block); vote != nil {
		v.Loop.Send(&vote.Vote, leader)
	}
}

// voteOnFinalSample gives a lagging member a late vote, so that slowness costs no trust (S15).
func (v *voter) voteOnFinalSample(record *rootchain.ShardRecord, block *protocol.ShardBlock) {
	index, isOpen := record.FindSample(block.Header.Reference())
	if !isOpen {
		return
	}
	if sample := &record.Samples[index]; v.canVote(sample.Block, sample.Committee) && len(protocol.VerifySignatures(block.Body.Transfers)) == 0 {
		v.castVote(sample.Block, sample.Committee, sample.Leader)
	}
}

// reportOmittedVotes sends the root this validator's votes that the leader's report has left out, and
// removes the votes that no later vote can conflict with.
func (v *voter) reportOmittedVotes(record *rootchain.ShardRecord) {
	oldestHeight := record.Head.Height
	for index := range record.Samples {
		sample := &record.Samples[index]
		oldestHeight = min(oldestHeight, sample.Block.Height)
		vote := v.findVote(sample.Block)
		if vote == nil || vote.isReported || v.root.Timestamp.Sub(sample.FinalTime) < getReportDelay(v.parameters)*3/2 {
			continue
		}
		vote.isReported = true
		if seat, _ := sample.Committee.FindSeat(v.self); !sample.Voted.Has(seat) {
			votes := protocol.Certificate{Signers: protocol.NewBitmap(sample.Committee.Size()), Signature: vote.Signature}
			votes.Signers.Set(seat)
			v.SubmitToRoot(&protocol.RootBody{Reports: []*protocol.VoteReport{{Block: sample.Block, Votes: votes}}})
		}
	}
	v.votes = slices.DeleteFunc(v.votes, func(vote *castVote) bool {
		return vote.Block.Height < oldestHeight || isAbandoned(record, vote.Block)
	})
}
