package simplex

import (
	"maps"

	"github.com/salvora/salvora/protocol"
)

// conflictViews is the number of recent views whose proposals a conflictDetector compares.
const conflictViews = 4

// SignedStatement is a proposal or a vote, with an unverified signature.
type SignedStatement struct {
	Statement Statement
	Signature []byte
}

// conflictDetector finds leaders that propose two blocks for a view. It checks no signature, so each peer can cause
// one report in an epoch.
type conflictDetector struct {
	firstProposals map[protocol.View]*SignedStatement
	reporters      map[protocol.ValidatorID]bool
}

func newConflictDetector() *conflictDetector {
	return &conflictDetector{firstProposals: make(map[protocol.View]*SignedStatement), reporters: make(map[protocol.ValidatorID]bool)}
}

// findConflict records a proposal that arrived from a peer, and returns an earlier conflicting one. The caller
// bounds the view of an early proposal.
func (d *conflictDetector) findConflict(currentView protocol.View, from protocol.ValidatorID, proposal *SignedStatement) (*SignedStatement, bool) {
	maps.DeleteFunc(d.firstProposals, func(view protocol.View, _ *SignedStatement) bool { return view+conflictViews <= currentView })
	first := d.firstProposals[proposal.Statement.View]
	if first == nil {
		d.firstProposals[proposal.Statement.View] = proposal
	}
	if first == nil || first.Statement == proposal.Statement || d.reporters[from] {
		return nil, false
	}
	d.reporters[from] = true
	return first, true
}
