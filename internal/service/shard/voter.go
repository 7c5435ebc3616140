package shard

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/protocol"
)

// A slow member that misses trialBlockCount votes in a row tries again once in each trialPeriod blocks.
const (
	trialBlockCount = 3 * protocol.MaxPipelineDepth / 2
	trialPeriod     = 8 * trialBlockCount
)

// voter delivers the votes that a shardvote.Voter signs in one shard.
type voter struct {
	*environment
	*shardvote.Voter
	reported    []protocol.BlockReference // The open samples that reportOmittedVotes has handled.
	missedCount int                       // Of consecutive blocks of missedTerm that became final before this member's vote.
	missedTerm  protocol.TermIndex
	// catchUpHeight is the head at the latest block that was over MaxPipelineDepth behind it. The member could not have voted up to it.
	catchUpHeight protocol.Height
	// The votes of the terms up to sharedTerm also go to its first sharedCount backups.
	sharedTerm  protocol.TermIndex
	sharedCount int
}

func newVoter(env *environment) *voter {
	v := &voter{environment: env}
	v.Voter = shardvote.NewVoter(env.Signer, &env.barrier, compute.GetEngine(env.Loop), v.sendVote)
	return v
}

func (v *voter) sendVote(vote shardvote.Vote, leader protocol.ValidatorID) {
	collectors, record, term := []protocol.ValidatorID{leader}, v.root.Shards[vote.Block.Shard], vote.Block.Term.GetIndex()
	switch backups := listBackups(record, max(term, v.sharedTerm)); {
	case vote.Block.Height <= record.Head.Height:
	case leader == v.self: // A leader that times out is too slow to send its votes afterwards.
		collectors = append(collectors, backups...)
	case term <= v.sharedTerm:
		collectors = append(collectors, backups[:min(len(backups), v.sharedCount)]...)
	}
	v.Loop.Send(new(Vote(vote)), collectors...)
}

func (v *voter) resendVote(block protocol.BlockReference, leader protocol.ValidatorID) {
	if vote, exists := v.FindVote(block); exists {
		v.sendVote(vote, leader)
	}
}

// observeFinalBlock must precede VoteOnFinalSample.
func (v *voter) observeFinalBlock(record *rootchain.ShardRecord, header *protocol.ShardHeader) {
	if header.Term.GetIndex() != v.missedTerm {
		v.missedTerm, v.missedCount = header.Term.GetIndex(), 0
	}
	if header.Height+protocol.MaxPipelineDepth < record.Head.Height {
		v.catchUpHeight = record.Head.Height
	}
	v.missedCount++
	if _, hasVoted := v.FindVote(header.Reference()); hasVoted || header.Height < v.catchUpHeight || header.Epoch != record.Term.Epoch || !record.Term.Committee.HasMember(v.self) {
		v.missedCount = 0
	}
}

// isTooSlow reports whether this member should only fetch final blocks. It then verifies no signatures, and relays upload
// nothing for it. Candidates never do so, because they are the quorum's reserve. The decision holds for one term,
// because a faulty leader can cause the misses, and the next leader may need the vote (L4).
func (v *voter) isTooSlow(record *rootchain.ShardRecord) bool {
	// The last part of a period lets the pause expire.
	position := v.missedCount % trialPeriod
	return v.missedTerm == record.Term.GetIndex() && position >= trialBlockCount && position < trialPeriod-trialBlockCount &&
		!slices.Contains(schedule.SelectCandidates(v.root, record.Term.Committee), v.self)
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
