package rootengine

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/protocol"
)

// recovery requests polls for this validator after its start, and answers the polls of collectors (S6).
type recovery struct {
	*epochState
	pacemaker *pacemaker
	// restart is nil if this validator had caught up before the epoch began.
	restart       *simplex.Restart
	nextQueryTime time.Duration
	// queryView is the current view at the latest attempt.
	queryView protocol.View
	// isAwaitingHead is true while Application.ConfirmHead holds a blocked result for the current nonce.
	isAwaitingHead bool
	// headCheck is nil until a poll vote under the current nonce needs it.
	headCheck *headCheckResult
}

// headCheckResult is the outcome of Application.FindLatestPosition.
type headCheckResult struct {
	isComplete bool
	position   simplex.Position
}

// resetRestart makes the voter abstain until a poll covers a new nonce.
func (r *recovery) resetRestart() {
	var nonce protocol.Hash
	for index := range nonce {
		nonce[index] = byte(r.loop.Random().Uint32())
	}
	r.restart, r.headCheck, r.isAwaitingHead = simplex.NewRestart(r.voter, nonce), nil, false
}

func (r *recovery) isCaughtUp() bool { return r.restart == nil || r.restart.IsCaughtUp() }

func (r *recovery) hasHorizon() bool { return r.restart == nil || r.restart.HasHorizon() }

// checkSuspended reports whether this validator must sign nothing. A nonce bounds the votes of another
// process only if it is drawn after that process has stopped.
func (r *recovery) checkSuspended() bool {
	if !r.isCaughtUp() && r.application.HasDuplicate() {
		r.resetRestart()
		return true
	}
	return r.config.HasEnded
}

// sendQuery asks the successors for a poll while views advance, and all collectors otherwise.
func (r *recovery) sendQuery() {
	if r.restart == nil || r.checkSuspended() || r.restart.IsFinished() || r.loop.Elapsed() < r.nextQueryTime {
		return
	}
	if isStalled := r.queryView == r.chain.GetView(); isStalled && !r.isAwaitingHead {
		r.loop.Send(r.restart.GetQuery(), r.listCollectors(true)...)
	} else if !isStalled && !r.hasHorizon() {
		r.loop.Send(r.restart.GetQuery(), r.listLeaders(r.getRun()+1, successorCount)...)
	}
	r.queryView, r.nextQueryTime = r.chain.GetView(), r.loop.Elapsed()+r.getRetryInterval()
}

// importResult holds a blocked result until all validators have been polled for later blocks, because the
// quorum that signed it may be reverted. onImport runs after such a result.
func (r *recovery) importResult(result *simplex.PollResult, onImport func()) error {
	if r.restart == nil || r.checkSuspended() {
		return nil
	}
	if !result.IsBlocked && result.Votes.Signers.Count() < r.chain.GetQuorum() {
		return r.restart.ImportPartialResult(result)
	}
	if !result.IsBlocked {
		return r.restart.ImportResult(result)
	}
	if r.isAwaitingHead {
		return nil
	}
	if isUsable, err := r.restart.VerifyResult(result); !isUsable {
		return err
	}
	restart := r.restart
	r.isAwaitingHead = true
	r.application.ConfirmHead(simplex.Position{Epoch: r.chain.Epoch, View: result.Subject.View}, func(isConfirmed bool) {
		if r.restart != restart {
			return
		}
		if r.isAwaitingHead = false; isConfirmed && !r.isStopped() && !r.checkSuspended() && r.restart.ImportResult(result) == nil {
			onImport()
		}
	})
	return nil
}

func (r *recovery) lowerHorizon() {
	if r.restart != nil {
		r.restart.LowerHorizon()
	}
}

// answerPoll signs subject. A blocked vote needs no confirmed head, because each validator checks the head before it uses that result.
func (r *recovery) answerPoll(collector protocol.ValidatorID, subject simplex.PollSubject) {
	if r.checkSuspended() {
		return
	}
	sendVote := func(isBlocked bool) {
		if vote := r.voter.SignPoll(subject, isBlocked); vote != nil {
			r.loop.Send(vote, collector)
		}
	}
	if r.pacemaker.isBlocked() || r.pacemaker.lacksNotarizations() {
		sendVote(true)
	}
	if r.hasHorizon() || r.checkHead() {
		sendVote(false)
	}
}

// checkHead reports whether a member without a horizon has completed its head check, and has reached the position that it found.
//
// The check starts once the views have reached a partial result without a full one. So an ordinary restart costs no check,
// and a replay to reverted members alone cannot start its timeout. The partial result does not replace the check, because
// its honest signers may have been partitioned from the lost chain.
func (r *recovery) checkHead() bool {
	position := simplex.Position{Epoch: r.chain.Epoch, View: r.chain.GetHighestView()}
	if !r.restart.IsHeadConfirmed(position.View) {
		return false
	}
	if r.headCheck == nil {
		check := new(headCheckResult)
		r.headCheck = check
		r.application.FindLatestPosition(func(latest simplex.Position) { *check = headCheckResult{true, latest} })
	}
	return r.headCheck.isComplete && !position.IsBefore(r.headCheck.position)
}

func (r *recovery) describeWait() string {
	quorum := fmt.Sprintf("%d of the %d root members of epoch %d", r.chain.GetQuorum(), r.chain.Committee.Size(), r.chain.Epoch)
	collectors := r.listCollectors(false)
	switch {
	case !r.isCaughtUp() && r.application.HasDuplicate():
		return "another process with this validator's keys to stop"
	case !r.hasHorizon():
		return fmt.Sprintf("%s to confirm this start through one of validators %v", quorum, collectors)
	default:
		return fmt.Sprintf("%s to vote in view %d through one of validators %v", quorum, r.chain.GetView(), collectors)
	}
}
