package simplex

import (
	"math"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/protocol"
)

// unknownHorizon is the abstention horizon until the start-up query is answered.
const unknownHorizon = protocol.View(math.MaxUint64)

// voter holds the voting rules of one epoch (S5, S6). Every root signature follows logStatement.
type voter struct {
	signer *voting.Signer
	log    *voteLog
	epoch  protocol.Epoch

	// The highest view with a signature of each kind.
	proposedView, notarizedView, nullifiedView, finalizedView protocol.View

	// horizon is the highest view that a vote missing from the log could cover (S6).
	horizon protocol.View
	// isResumed permits nullify votes up to the horizon. They are sufficient to get past it.
	isResumed bool
}

// permitsVote reports whether a signature of the given kind in view is consistent with all earlier ones.
func (v *voter) permitsVote(kind protocol.RootVoteKind, view protocol.View) bool {
	// The log may have pruned this epoch's votes once it holds a later epoch.
	if v.epoch < v.log.recoveredEpoch {
		return false
	}
	if v.isAbstaining(view) && (kind != protocol.RootNullify || !v.isResumed) {
		return false
	}
	switch kind {
	case protocol.RootPropose:
		return view > v.proposedView
	case protocol.RootNotarize:
		return view > v.notarizedView
	case protocol.RootNullify:
		return view > v.finalizedView
	default:
		return view > v.finalizedView && !v.hasNullified(view)
	}
}

// logStatement makes statement durable. It reports false, and statement must not be signed, if the
// rules forbid it or the log has failed.
func (v *voter) logStatement(statement Statement) bool {
	if !v.permitsVote(statement.Kind, statement.View) {
		return false
	}
	v.log.appendRecord(v.epoch, statement.View, &logRecord{Vote: &statement})
	if !v.log.sync() {
		return false
	}
	v.recordVote(statement)
	return true
}

// signVote returns the vote for statement, or nil if logStatement refuses it.
func (v *voter) signVote(statement Statement) *Vote {
	if !v.logStatement(statement) {
		return nil
	}
	return &Vote{Epoch: v.epoch, Statement: statement, Signature: v.signer.SignRootVote(statement.Kind, v.epoch, statement.View, statement.Hash)}
}

// recordVote accounts for a vote that is in the log.
func (v *voter) recordVote(statement Statement) {
	switch statement.Kind {
	case protocol.RootPropose:
		v.proposedView = max(v.proposedView, statement.View)
	case protocol.RootNotarize:
		v.notarizedView = max(v.notarizedView, statement.View)
	case protocol.RootNullify:
		v.nullifiedView = max(v.nullifiedView, statement.View)
	default:
		v.finalizedView = max(v.finalizedView, statement.View)
	}
}

// hasNullified reports whether a nullify vote may cover view. A nullify vote covers its own view
// and the rest of that run.
func (v *voter) hasNullified(view protocol.View) bool { return view <= getRunEnd(v.nullifiedView) }

func (v *voter) isAbstaining(view protocol.View) bool { return view <= v.horizon }

// setHorizon derives the horizon from the highest certified view that a quorum reported (S6).
//
// No honest responder had voted above reportedView+1, so no certificate was formed above that view.
// Such a certificate leads at most to the first view of the next run, and a nullify vote there
// covers that whole run.
func (v *voter) setHorizon(reportedView protocol.View) {
	v.horizon = getRunEnd(reportedView+1) + protocol.RootRunLength
}
