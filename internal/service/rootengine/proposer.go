package rootengine

import (
	"cmp"
	"maps"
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
	// sendTimes holds the own proposals without a certificate. notarizationDelay is the time that the latest other one took.
	sendTimes         map[protocol.View]time.Duration
	notarizationDelay time.Duration
}

// proposeBlock proposes at the start of a round, or as soon as possible after it. A leader extends its own block
// without its notarization, so that a view which takes longer than a round delays no later one of the run.
func (p *proposer) proposeBlock() {
	p.measureNotarization()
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
		p.sendTimes[proposal.Block.Header.View] = p.loop.Elapsed()
		p.scheduleRetry(proposal)
	}
}

func (p *proposer) measureNotarization() {
	if sendTime, isOwn := p.sendTimes[p.chain.NotarizedView]; isOwn {
		p.notarizationDelay = p.loop.Elapsed() - sendTime
	}
	maps.DeleteFunc(p.sendTimes, func(view protocol.View, _ time.Duration) bool { return view < p.chain.GetView() })
}

// FindProposalTime estimates the time of this member's next proposal, if that is for one of the next three views.
func (e *Engine) FindProposalTime() (elapsed time.Duration, isFound bool) {
	i := e.instance
	if i == nil || !i.isVoting() {
		return 0, false
	}
	view, roundTime, sendTimes := i.chain.GetView(), i.pacemaker.nextRoundTime, i.proposer.sendTimes
	runEnd := simplex.GetRunEnd(view)
	_, isPipelined := sendTimes[view+1]
	_, hasFinishedRun := sendTimes[runEnd]
	switch {
	case view == runEnd && i.chain.GetLeader(view.GetRun()+1) == i.self: // The proposal needs the notarization of view.
		return max(roundTime, i.pacemaker.entryTime+i.parameters.RootInterval), true
	case i.getLeader() != i.self || hasFinishedRun:
		return 0, false
	case isPipelined: // So does this one.
		return max(roundTime, sendTimes[view]+cmp.Or(i.proposer.notarizationDelay, i.timeout.current/3)), true
	default:
		return roundTime, true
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
