package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// voter delivers the votes that a shardvote.Voter signs in one shard.
type voter struct {
	*environment
	*shardvote.Voter
	reported []protocol.BlockReference // The open samples that reportOmittedVotes has handled.
}

func newVoter(env *environment) *voter {
	v := &voter{environment: env}
	v.Voter = shardvote.NewVoter(env.Signer, &env.barrier, compute.GetEngine(env.Loop), v.sendVote)
	return v
}

func (v *voter) sendVote(vote shardvote.Vote, leader protocol.ValidatorID) {
	v.Loop.Send(new(Vote(vote)), leader)
}

func (v *voter) resendVote(block protocol.BlockReference, leader protocol.ValidatorID) {
	if vote, exists := v.FindVote(block); exists {
		v.sendVote(vote, leader)
	}
}

// reportOmittedVotes sends the root this validator's votes that the leader's report has left out.
func (v *voter) reportOmittedVotes(record *rootchain.ShardRecord) {
	for index := range record.Samples {
		sample := &record.Samples[index]
		vote, hasVoted := v.FindVote(sample.Block)
		if !hasVoted || slices.Contains(v.reported, sample.Block) || v.root.Timestamp.Sub(sample.FinalTime) < getReportDelay(v.parameters)*3/2 {
			continue
		}
		v.reported = append(v.reported, sample.Block)
		if seat, _ := sample.Committee.FindSeat(v.self); !sample.Voted.Has(seat) {
			votes, _ := voting.NewSingleCertificate(sample.Committee, v.self, vote.Signature)
			v.SubmitToRoot(&protocol.RootBody{Reports: []*protocol.VoteReport{{Block: sample.Block, Votes: votes}}})
		}
	}
	v.reported = slices.DeleteFunc(v.reported, func(block protocol.BlockReference) bool {
		_, isOpen := record.FindSample(block)
		return !isOpen
	})
	v.PruneVotes(record)
}
