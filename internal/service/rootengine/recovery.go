package rootengine

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// recovery requests polls for this validator after its start, and answers the polls of collectors (S6).
type recovery struct {
	*epochState
	pacemaker *pacemaker
	// restart is nil if this validator had caught up before the epoch began.
	restart       *simplex.Restart
	nextQueryTime time.Duration
	// firstView is the current view when the nonce was drawn, and queryView that at the latest attempt.
	firstView, queryView protocol.View
}

// resetRestart makes the voter abstain until a poll covers a new nonce.
func (r *recovery) resetRestart() {
	r.restart, r.firstView = simplex.NewRestart(r.voter, host.DrawNonce(r.loop)), r.chain.GetView()
}

func (r *recovery) isCaughtUp() bool { return r.restart == nil || r.restart.IsCaughtUp() }

func (r *recovery) hasHorizon() bool { return r.restart == nil || r.restart.HasHorizon() }

// checkSuspended reports whether this validator must sign nothing. A nonce bounds the votes of another
// process only if it is drawn after that process has stopped.
func (r *recovery) checkSuspended() bool {
	isSuspended := r.application.GetPermission() == simplex.SignNothing
	if isSuspended && !r.isCaughtUp() {
		r.resetRestart()
	}
	return isSuspended
}

// sendQuery asks the successors for a poll while views advance, and all collectors otherwise.
func (r *recovery) sendQuery() {
	if r.restart == nil || r.checkSuspended() || r.restart.IsFinished() || r.loop.Elapsed() < r.nextQueryTime {
		return
	}
	if isStalled := r.queryView == r.chain.GetView(); isStalled {
		// Each rotating collector pays a handshake for each sender, so only the members that can resume the root use them.
		r.loop.Send(r.restart.GetQuery(), r.listCollectors(r.chain.IsMember && r.application.GetPermission() == simplex.SignAll)...)
	} else if !r.hasHorizon() {
		r.loop.Send(r.restart.GetQuery(), r.listLeaders(r.getRun()+1, successorCount)...)
	}
	r.queryView, r.nextQueryTime = r.chain.GetView(), r.loop.Elapsed()+r.getRetryInterval()
}

func (r *recovery) importResult(result *simplex.PollResult) error {
	if r.restart == nil || r.checkSuspended() {
		return nil
	}
	return r.restart.ImportResult(result)
}

func (r *recovery) lowerHorizon() {
	if r.restart != nil {
		r.restart.LowerHorizon()
	}
}

func (r *recovery) answerPoll(collector protocol.ValidatorID, subject simplex.PollSubject) {
	sendVote := func(isBlocked bool) {
		if vote := r.voter.SignPoll(subject, isBlocked); vote != nil {
			r.loop.Send(vote, collector)
		}
	}
	if r.pacemaker.isBlocked() {
		sendVote(true)
	}
	if r.hasHorizon() || r.chain.GetView() > r.firstView { // A halted root needs only the blocked vote.
		sendVote(false)
	}
}

func (r *recovery) describeWait() string {
	quorum := fmt.Sprintf("%d of the %d root members of epoch %d", r.chain.GetQuorum(), r.chain.Committee.Size(), r.chain.Epoch)
	collectors := r.listCollectors(false)
	if !r.hasHorizon() {
		return fmt.Sprintf("%s to confirm this start through one of validators %v", quorum, collectors)
	}
	return fmt.Sprintf("%s to vote in view %d through one of validators %v", quorum, r.chain.GetView(), collectors)
}
