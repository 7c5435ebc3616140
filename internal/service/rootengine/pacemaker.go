package rootengine

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

const (
	// blocksPerDoubling is the number of unfinalized blocks that doubles the delay before a run.
	blocksPerDoubling = 128
	maxDoublings      = 28
	// abstentionRuns is the number of runs in which a restarted member may have to abstain (simplex.Restart).
	abstentionRuns = 2
)

// pacemaker decides by the local clock when a view has timed out (L3).
type pacemaker struct {
	*epochState
	heartbeats *heartbeatMonitor
	timer      deadlineTimer
	// nextRoundTime is the start of the round after the latest proposal.
	nextRoundTime time.Duration
	// resignedRuns holds the current and upcoming runs whose leaders have resigned.
	resignedRuns map[uint64]bool
	// notarizedView was the chain's at the latest entry into a view. It last changed at notarizationTime.
	notarizedView                             protocol.View
	notarizationTime                          time.Duration
	runEntryTime                              time.Duration
	voteTimer, finalityTimer, connectionTimer deadlineTimer
	// connectedRun is the latest run in which this member had a connection to the leader.
	connectedRun uint64
	viewTiming
}

// viewTiming is the state of a pacemaker in one view.
type viewTiming struct {
	view protocol.View
	// startTime is the later of entryTime and the start of the view's round.
	entryTime, startTime, dueTime time.Duration
	hasProposal                   bool
	isTimedOut                    bool
	// isSkipped means that the view timed out without a wait for its proposal or notarization, or for lack of a finalization.
	isSkipped          bool
	hasSentResignation bool
	// followsSilentLeader means that the previous view has waited the whole timeout for its proposal.
	followsSilentLeader bool
}

// scheduleRoundAfter sets nextRoundTime to the first multiple of RootInterval after timestamp, so that
// delays and leader changes do not accumulate. A wrong clock moves it by at most one interval.
func (p *pacemaker) scheduleRoundAfter(timestamp protocol.Timestamp) {
	delay := p.parameters.GetNextRoundStart(timestamp).Sub(p.loop.Now())
	p.nextRoundTime = p.loop.Elapsed() + min(max(delay, 0), p.parameters.RootInterval)
}

// enterView starts the chain's current view, which must be above p.view.
func (p *pacemaker) enterView() {
	previous, now, run := p.viewTiming, p.loop.Elapsed(), p.getRun()
	if previous.view == 0 || p.notarizedView != p.chain.NotarizedView {
		p.notarizedView, p.notarizationTime = p.chain.NotarizedView, now
	}
	getRunEnd := func(view protocol.View) simplex.Position {
		return simplex.Position{Epoch: p.chain.Epoch, View: simplex.GetRunEnd(view)}
	}
	if previous.view > 0 {
		p.timeout.recordView(getRunEnd(previous.view), max(now-previous.startTime, 0), previous.isSkipped)
	}
	p.timeout.updateTimeout(getRunEnd(p.chain.GetView()))
	startTime := max(now, p.nextRoundTime)
	p.viewTiming = viewTiming{view: p.chain.GetView(), entryTime: now, startTime: startTime, dueTime: startTime}
	p.recordStep(p.view, viewtrace.Entered)
	if run == previous.view.GetRun() {
		// Half of the least timeout is a round. The leader could have proposed from the start of the previous
		// view. Earlier delays do not count against it, because they may be those of a busy quorum.
		p.dueTime = max(previous.dueTime, previous.entryTime) + time.Duration(p.view-previous.view)*p.timeout.current/2
		p.dueTime = min(p.dueTime, startTime)                                                                         // Timely views earn no time for a later one.
		if heartbeatView := simplex.GetRunEnd(p.view) - 1; previous.view < heartbeatView && heartbeatView <= p.view { // A member can skip views.
			p.heartbeats.exchangeHeartbeats()
		}
	} else {
		p.runEntryTime = now
		p.followsSilentLeader = previous.isTimedOut && !previous.isSkipped && !previous.hasProposal
		maps.DeleteFunc(p.resignedRuns, func(old uint64, _ bool) bool { return old < run })
		p.loop.KeepConnected(leaderConnectionGroup, p.listConnectedLeaders())
		p.heartbeats.exchangeHeartbeats()
	}
	// A run that continues after a resignation shows that some members missed it.
	if p.resignedRuns[run] || p.voter.IsAbstaining(p.view) {
		p.resignRun()
	}
}

// resignRun makes the members nullify the current run at once, if this member leads it.
func (p *pacemaker) resignRun() {
	if p.getLeader() == p.self && !p.hasSentResignation {
		p.resignedRuns[p.getRun()], p.hasSentResignation = true, true
		p.loop.Send(&simplex.Resignation{Epoch: p.chain.Epoch, View: p.chain.GetView()}, p.peers...)
	}
}

func (p *pacemaker) recordResignation(from protocol.ValidatorID, view protocol.View) error {
	run := view.GetRun()
	if leader := p.chain.GetLeader(run); from != leader {
		return fmt.Errorf("validator %d resigned view %d, whose leader is %d", from, view, leader)
	}
	if run >= p.getRun() && run <= p.getRun()+lookaheadRuns {
		p.resignedRuns[run] = true
	}
	return nil
}

// delayRun reports whether the current view must get no block now. It then postpones its timeout, or times it out.
//
// A faulty fifth can get blocks notarized but not finalized while another fifth is offline. The proof of the first one lists
// all others, and at most protocol.MaxProofDescendants fit. A limit on their number would be permanent, because restarted
// members can finalize only a new block. So the delay grows exponentially, and their number with the logarithm of the time.
// Each delay permits one block. Runs without a block precede it, so that a member that has started meanwhile can finalize it.
func (p *pacemaker) delayRun() bool {
	height := p.chain.GetNotarizedHeader().Height
	blockCount := min(uint64(height-min(height, p.overload.finalHeight)), uint64(p.chain.NotarizedView-p.chain.FinalizedView))
	if blockCount < blocksPerDoubling {
		return false
	}
	startTime := p.notarizationTime + p.parameters.RootInterval<<min(blockCount/blocksPerDoubling, maxDoublings)
	if isFirstView := p.view%protocol.RootRunLength == 1; !isFirstView || p.timer.hasPassed(startTime) {
		isSkipped := !isFirstView || p.getRun() <= p.chain.NotarizedView.GetRun()+abstentionRuns
		p.isTimedOut, p.isSkipped = p.isTimedOut || isSkipped, p.isSkipped || isSkipped
		return isSkipped
	}
	p.dueTime = min(startTime, p.loop.Elapsed()+p.parameters.RootInterval) // A finalization can end the delay early.
	p.startTime = p.dueTime
	return true
}

// delayVote reports whether a notarize vote for an ordinary block must wait.
func (p *pacemaker) delayVote() bool { return !p.voteTimer.hasPassed(p.rateLimiter.getVoteTime()) }

// checkTimeout reports whether the view has timed out, and sets its timer otherwise.
func (p *pacemaker) checkTimeout() bool {
	if block := p.chain.GetProposal(); block != nil && !p.hasProposal {
		p.hasProposal = true
		// A filler has about the closing block's timestamp, so the first ones follow each other without a wait.
		if block.Header.Kind == protocol.RootFiller && block.Header.Height > p.overload.finalHeight+protocol.RootRunLength {
			p.scheduleRoundAfter(p.loop.Now())
		} else {
			p.scheduleRoundAfter(block.Header.Timestamp)
		}
	}
	heartbeatDeadline, isHeartbeatOwed := p.heartbeats.findDeadline(p.getRun())
	switch {
	case p.isTimedOut:
	case p.isRunUnfinalizable():
		p.isTimedOut, p.isSkipped = true, true
	case p.chain.IsProposalInvalid():
		p.expireView("invalid proposal")
	case p.isFinalityStalled():
		p.expireView("no finalization")
		p.isSkipped = true // The wait is a multiple of the timeout, and would raise it in every run.
	case p.hasProposal:
		if p.timer.hasPassed(p.dueTime + p.timeout.current*3/2) {
			p.expireView("no notarization")
		}
	case p.hasLostLeader():
		p.expireView("closed connection")
		p.isSkipped = true
	case isHeartbeatOwed && p.view%protocol.RootRunLength == 1:
		if p.timer.hasPassed(heartbeatDeadline) {
			p.isTimedOut, p.isSkipped = true, true
			p.logTimeout("no heartbeat")
		}
	case p.followsSilentLeader:
		if p.timer.hasPassed(p.dueTime + p.timeout.getSuccessorTimeout()) {
			p.expireView("no proposal after a silent leader")
			p.isSkipped = true
		}
	case p.timer.hasPassed(p.dueTime + p.timeout.current):
		p.expireView("no proposal")
	}
	return p.isTimedOut
}

// hasLostLeader checks the connection twice in each round from the view's start.
func (p *pacemaker) hasLostLeader() bool {
	if leader := p.getLeader(); leader == p.self || p.application.HasConnection(leader) {
		p.connectedRun = p.getRun()
	} else if p.connectedRun == p.getRun() && p.loop.Elapsed() >= p.startTime {
		return true
	}
	interval := p.parameters.RootInterval / 2
	p.connectionTimer.hasPassed(p.startTime + max(p.loop.Elapsed()-p.startTime+interval, 0).Truncate(interval))
	return false
}

// countUnfinalizedBlocks counts those of the current run.
func (p *pacemaker) countUnfinalizedBlocks() protocol.View {
	return p.view - min(max(p.chain.FinalizedView, simplex.GetRunEnd(p.view)-protocol.RootRunLength)+1, p.view)
}

// isAwaitingFinality reports whether the next vote must wait, which slows a run down to the pace of its finalizations.
func (p *pacemaker) isAwaitingFinality() bool {
	return p.countUnfinalizedBlocks() > simplex.MaxPendingFinalizeVotes && !p.isFinalityStalled()
}

// isFinalityStalled reports whether the run goes on without finalizations, as opposed to late ones. Faulty members can cause that
// together with those that have timed out once, and the latter may finalize again only in the next run.
func (p *pacemaker) isFinalityStalled() bool {
	return p.countUnfinalizedBlocks() >= simplex.MaxPendingFinalizeVotes &&
		p.finalityTimer.hasPassed(max(p.runEntryTime, p.overload.finalTime)+p.timeout.current*3/2)
}

// isRunUnfinalizable reports whether this member will send no finalize vote in the current run, however long it waits.
func (p *pacemaker) isRunUnfinalizable() bool {
	canOnlyNullify := p.voter.PermitsVote(protocol.RootNullify, p.view) && !p.voter.PermitsVote(protocol.RootFinalize, p.view)
	return canOnlyNullify || p.resignedRuns[p.getRun()] || p.application.IsPenalized(p.getLeader())
}

// expireView times out the view. Whatever stopped the leader may have stopped its successors too.
func (p *pacemaker) expireView(cause string) {
	if !p.isTimedOut {
		p.isTimedOut = true
		p.logTimeout(cause)
		p.heartbeats.exchangeHeartbeats()
	}
}

// logTimeout logs only at the upcoming leaders, or one failure would appear in the logs of all members.
func (p *pacemaker) logTimeout(cause string) {
	p.recordStep(p.view, viewtrace.TimedOut)
	p.trace.Annotate(p.chain.Epoch, p.view, slog.String("cause", cause))
	if !slices.Contains(p.listLeaders(p.getRun(), 1+lookaheadRuns), p.self) {
		return
	}
	p.loop.Logger().Info("voting to end a root leader's run", "cause", cause, "epoch", p.chain.Epoch, "view", p.view, "leader", p.getLeader(),
		"timeout", p.timeout.current, "view_age", p.loop.Elapsed()-p.entryTime, "final_view", p.chain.FinalizedView)
}

// getStallDuration returns the time after which a view that has not ended shows that no quorum can vote.
func (p *pacemaker) getStallDuration() time.Duration { return p.parameters.RootTimeout * 3 / 2 }

// isBlocked reports whether this member abstains or sees no progress (S6).
func (p *pacemaker) isBlocked() bool {
	view := p.chain.GetView()
	return p.voter.IsAbstaining(view) || view == p.view && p.isTimedOut && p.loop.Elapsed()-p.dueTime >= p.getStallDuration()
}
