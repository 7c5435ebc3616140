package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// certifier collects the votes on this validator's proposals. It outlives terms and replicas,
// because late votes on a sample block are evidence too.
type certifier struct {
	*environment
	tallies map[protocol.BlockReference]*tally // By position.
	// reportedTerms holds the term of each voter's latest reported conflict. A report costs pairing checks.
	reportedTerms map[protocol.ValidatorID]protocol.TermNumber
	invalidVoters voting.InvalidVoters
}

// tally holds the votes on one block.
type tally struct {
	block      protocol.BlockReference
	committee  *protocol.Committee
	votes      *voting.Collector
	firstVotes map[protocol.ValidatorID]*Vote
	proposed   time.Duration
	lastVoter  protocol.ValidatorID // Completed the quorum.
	// waitStartTime is the latest of the proposal, its retransmissions and the certificates of earlier blocks.
	waitStartTime time.Duration
	onCertified   func(*protocol.Certificate) // Nil once called.
}

func (t *tally) isCertified() bool { return t.onCertified == nil }

func (t *tally) listMissingVoters() []protocol.ValidatorID {
	return slices.DeleteFunc(slices.Clone(t.committee.Members), t.votes.Has)
}

// getReportDelay returns how long a leader collects the votes on a sample block.
func getReportDelay(parameters *protocol.Parameters) time.Duration { return parameters.LeaderTimeout }

func newCertifier(env *environment) *certifier {
	return &certifier{
		environment:   env,
		tallies:       make(map[protocol.BlockReference]*tally),
		reportedTerms: make(map[protocol.ValidatorID]protocol.TermNumber),
	}
}

func (c *certifier) openTally(
	block protocol.BlockReference, committee *protocol.Committee, isSample bool, onCertified func(*protocol.Certificate),
) *tally {
	t := &tally{
		block:         block,
		committee:     committee,
		votes:         c.invalidVoters.NewCollector(c.Signer.BLS(), committee, c.network.ShardVoteMessage(block)),
		firstVotes:    make(map[protocol.ValidatorID]*Vote),
		proposed:      c.Loop.Elapsed(),
		waitStartTime: c.Loop.Elapsed(),
		onCertified:   onCertified,
	}
	c.tallies[block.GetPosition()] = t
	c.Loop.After(getReportDelay(c.parameters), func() { c.closeTally(t, isSample) })
	return t
}

// closeTally waits until the block is certified or cannot become final.
func (c *certifier) closeTally(t *tally, isSample bool) {
	if record := c.root.Shards[t.block.Shard]; !t.isCertified() && t.block.Height > record.Head.Height && !record.IsEnded(t.block.Term) {
		c.Loop.After(getReportDelay(c.parameters), func() { c.closeTally(t, isSample) })
		return
	}
	delete(c.tallies, t.block.GetPosition())
	if !isSample || !t.isCertified() {
		return
	}
	if votes, ok := t.votes.Certify(1); ok {
		c.FetchProbeDelays(t.committee, func(delays []uint16) {
			signature := c.Signer.SignDelayReport(t.block, delays)
			c.SubmitToRoot(&protocol.RootBody{Reports: []*protocol.VoteReport{
				{Block: t.block, Votes: *votes, Delays: delays, LeaderSignature: signature},
			}})
		})
	}
}

// addVote reports whether this validator has proposed at the term number and height of vote.
func (c *certifier) addVote(from protocol.ValidatorID, vote *Vote) bool {
	t := c.tallies[vote.Block.GetPosition()]
	if t == nil || !t.committee.HasMember(from) {
		return false
	}
	c.checkConflict(t, from, vote)
	if vote.Block != t.block || !t.votes.Add(from, vote.Signature) || t.isCertified() {
		return true
	}
	if certificate, ok := t.votes.Certify(protocol.ShardQuorum(t.committee.Size())); ok {
		c.proposals.ConfirmDelivery(getSlot(t.block))
		for _, other := range c.tallies {
			if other.block.Height > t.block.Height {
				other.waitStartTime = c.Loop.Elapsed()
			}
		}
		onCertified := t.onCertified
		t.onCertified, t.lastVoter = nil, from
		onCertified(certificate)
	}
	return true
}

func (c *certifier) checkConflict(t *tally, from protocol.ValidatorID, vote *Vote) {
	switch first := t.firstVotes[from]; {
	case first == nil:
		t.firstVotes[from] = vote
	case first.Block.ConflictsWith(vote.Block) && c.reportedTerms[from] != t.block.Term:
		c.reportedTerms[from] = t.block.Term
		c.SubmitAction(&rootchain.ShardConflict{
			Offender: from,
			First:    rootchain.SignedBlock{Block: first.Block, Signature: first.Signature[:]},
			Second:   rootchain.SignedBlock{Block: vote.Block, Signature: vote.Signature[:]},
		})
	}
}
