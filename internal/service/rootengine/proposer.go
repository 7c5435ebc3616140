package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// proposer paces and retransmits this member's proposals.
type proposer struct {
	*epochState
	pacemaker *pacemaker
	timer     deadlineTimer
	// pipelineTime is the earliest time to extend the latest proposal without its notarization. Members could not
	// vote on an earlier block any sooner, and it would hold fewer headers.
	pipelineTime time.Duration
}

// proposeBlock proposes at the start of a round, or as soon as possible after it. A leader extends its own block
// without its notarization, so that a view which takes longer than a round delays no later one of the run.
func (p *proposer) proposeBlock() {
	// Every member resolves the parent, so that missing data is fetched before the proposal arrives.
	if !p.chain.HasParent() || p.getLeader() != p.self || p.pacemaker.resignedRuns[p.getRun()] {
		return
	}
	own, startTime := p.chain.GetProposal(), p.pacemaker.nextRoundTime
	startTime = max(startTime, p.rateLimiter.getProposalTime(p.parameters.RootInterval))
	if own != nil {
		startTime = max(startTime, p.pipelineTime)
	}
	if own != nil && own.Header.Kind != protocol.RootOrdinary || !p.timer.hasPassed(startTime) {
		return
	}
	if proposal := p.voter.Propose(); proposal != nil {
		p.pacemaker.scheduleRoundAfter(p.loop.Now())
		p.pipelineTime = p.loop.Elapsed() + p.parameters.RootInterval*2/3
		p.recordStep(proposal.Block.Header.View, viewtrace.Built)
		p.loop.Send(proposal, p.peers...)
		p.recordStep(proposal.Block.Header.View, viewtrace.Proposed)
		p.scheduleRetry(proposal)
	}
}

// FindProposalTime returns the earliest time of this member's next proposal, if that is for one of the next two views.
func (e *Engine) FindProposalTime() (elapsed time.Duration, isFound bool) {
	i := e.instance
	if i == nil || !i.isVoting() {
		return 0, false
	}
	view, isRunEnd := i.chain.GetView(), i.chain.GetView() == simplex.GetRunEnd(i.chain.GetView())
	switch {
	case isRunEnd && i.chain.GetLeader(view.GetRun()+1) == i.self: // The proposal needs the notarization of view.
		return max(i.pacemaker.nextRoundTime, i.pacemaker.entryTime+i.parameters.RootInterval), true
	case i.getLeader() == i.self:
		return i.pacemaker.nextRoundTime, !isRunEnd || i.chain.GetProposal() == nil
	default:
		return 0, false
	}
}

// scheduleRetry resends proposal to the members that have not voted, until its view ends.
func (p *proposer) scheduleRetry(proposal *simplex.Proposal) {
	header := &proposal.Block.Header
	// No member can vote for a pipelined proposal before the notarization of its parent.
	isPipelined := header.View > p.chain.GetView()
	delay := min(p.timeout.current/2, p.getRetryInterval())
	if p.isLargeRoot() {
		// Members repair lost fragments themselves. An earlier retry would double the work of a leader that is merely slow.
		delay = p.parameters.RootTimeout
	}
	p.startTimer(delay, func() {
		if header.View < p.chain.GetView() {
			return
		}
		if !isPipelined {
			recipients := p.peers
			if votes := p.tally.FindNotarizeVotes(); votes != nil {
				recipients = slices.DeleteFunc(slices.Clone(recipients), votes.Has)
			}
			if justification, _ := p.chain.GetJustification(header.View, header.ParentView); !slices.Equal(justification, proposal.Certificates) {
				p.loop.Send(&simplex.Certificates{Epoch: header.Epoch, Certificates: justification}, recipients...)
			}
			p.loop.Send(proposal, recipients...)
		}
		p.scheduleRetry(proposal)
	})
}
