package rootengine

import (
	"slices"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// proposer paces and retransmits this member's proposals.
type proposer struct {
	*epochState
	pacemaker *pacemaker
	timer     deadlineTimer
}

// proposeBlock proposes at the start of a round, or as soon as possible after it.
func (p *proposer) proposeBlock() {
	// Every member resolves the parent, so that missing data is fetched before the proposal arrives.
	if !p.chain.HasParent() || p.getLeader() != p.self || p.pacemaker.resignedRuns[p.getRun()] {
		return
	}
	if !p.isPipelineOpen() || !p.timer.hasPassed(p.pacemaker.nextRoundTime) {
		return
	}
	if proposal := p.voter.Propose(); proposal != nil {
		p.pacemaker.scheduleRoundAfter(p.loop.Now())
		p.loop.Send(proposal, p.peers...)
		p.scheduleRetry(proposal)
	}
}

// isPipelineOpen lets a leader extend its own block without the last votes, so that a view which takes longer
// than a round delays no later one. With under a third of the votes, the block is still being transmitted,
// and another one would slow it down.
func (p *proposer) isPipelineOpen() bool {
	own, votes := p.chain.GetProposal(), p.tally.FindNotarizeVotes()
	return own == nil || own.Header.Kind == protocol.RootOrdinary && votes != nil && votes.Count() >= p.getBlockingCount()
}

// scheduleRetry resends proposal to the members that have not voted, until its view ends.
func (p *proposer) scheduleRetry(proposal *simplex.Proposal) {
	header := &proposal.Block.Header
	// No member can vote for a pipelined proposal before the notarization of its parent.
	isPipelined := header.View > p.chain.GetView()
	p.startTimer(min(p.timeout.current/2, p.getRetryInterval()), func() {
		if header.View < p.chain.GetView() {
			return
		}
		if !isPipelined {
			recipients := p.peers
			if votes := p.tally.FindNotarizeVotes(); votes != nil {
				recipients = slices.DeleteFunc(slices.Clone(recipients), votes.Has)
			}
			if justification, _ := p.chain.GetJustification(header.View, header.ParentView); len(justification) > len(proposal.Certificates) {
				p.loop.Send(&simplex.Certificates{Epoch: header.Epoch, Certificates: justification}, recipients...)
			}
			p.loop.Send(proposal, recipients...)
		}
		p.scheduleRetry(proposal)
	})
}
