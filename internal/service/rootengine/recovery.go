package rootengine

import (
	"fmt"
	"maps"
	"slices"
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
	// firstView is the current view when the nonce was drawn or the permission last rose, and queryView that at the latest attempt.
	firstView, queryView protocol.View
	// blockedResult is valid, and waits for Application.RecheckHead. It may be nil.
	blockedResult *simplex.PollResult
	// resumedView is the polled view of the blocked result that this member has applied, or 0.
	resumedView protocol.View
	// deferredSubjects holds the latest poll of each collector that this member has signed only as blocked.
	deferredSubjects map[protocol.ValidatorID]simplex.PollSubject
}

// resetRestart makes the voter abstain until a poll covers a new nonce.
func (r *recovery) resetRestart() {
	r.restart, r.firstView = simplex.NewRestart(r.voter, host.DrawNonce(r.loop)), r.chain.GetView()
	r.blockedResult, r.resumedView, r.deferredSubjects = nil, 0, map[protocol.ValidatorID]simplex.PollSubject{}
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

// importResult leaves a blocked result to the members, because its signers' confirmations may be old.
func (r *recovery) importResult(result *simplex.PollResult) error {
	if r.restart == nil || r.checkSuspended() || r.restart.IsFinished() ||
		result.IsBlocked && (!r.chain.IsMember || r.blockedResult != nil) || !result.IsBlocked && r.hasHorizon() {
		return nil
	}
	isValid, err := r.restart.VerifyResult(result)
	if isValid && result.IsBlocked {
		r.blockedResult = result
		r.resumeIfCurrent()
	} else if isValid {
		r.restart.ApplyResult(result)
	}
	return err
}

// resumeIfCurrent applies blockedResult, unless the head poll has found a later block. It then signs the deferred polls, which
// the followers need, before any nullification can pass their views.
func (r *recovery) resumeIfCurrent() {
	if r.blockedResult != nil && r.blockedResult.Subject.View+1 < r.chain.NotarizedView {
		r.blockedResult = nil
	}
	if r.blockedResult == nil || !r.application.RecheckHead() {
		return
	}
	r.restart.ApplyResult(r.blockedResult)
	r.blockedResult, r.resumedView = nil, r.blockedResult.Subject.View
	for _, collector := range slices.Sorted(maps.Keys(r.deferredSubjects)) {
		r.sendPollVote(collector, r.deferredSubjects[collector], false)
	}
	clear(r.deferredSubjects)
}

// checkFinalBlock discards a blocked result whose quorum has missed header, so that no block of a lost chain ends the catch-up.
// No restarted member votes for such an old block, so a faulty leader cannot backdate a new one that far.
func (r *recovery) checkFinalBlock(header *protocol.RootHeader) {
	if r.resumedView != 0 && !r.isCaughtUp() && header.View > r.resumedView && header.Timestamp < r.GetEarliestTimestamp() {
		r.resetRestart()
	}
}

func (r *recovery) lowerHorizon() {
	if r.restart != nil {
		r.restart.LowerHorizon()
	}
}

// answerPoll defers the unblocked vote while the root is halted, because the recipients of that result make no recheck.
func (r *recovery) answerPoll(collector protocol.ValidatorID, subject simplex.PollSubject) {
	if r.pacemaker.isBlocked() {
		r.sendPollVote(collector, subject, true)
	}
	if r.hasHorizon() || r.chain.GetView() > r.firstView {
		r.sendPollVote(collector, subject, false)
	} else if slices.Contains(r.listCollectors(true), collector) {
		r.deferredSubjects[collector] = subject
	}
}

func (r *recovery) sendPollVote(collector protocol.ValidatorID, subject simplex.PollSubject, isBlocked bool) {
	if vote := r.voter.SignPoll(subject, isBlocked); vote != nil {
		r.loop.Send(vote, collector)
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
