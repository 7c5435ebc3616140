package simplex

import (
	"maps"

	"github.com/salvora/salvora/protocol"
)

// conflictViews is the number of recent views whose statements a conflictDetector compares.
const conflictViews = 4

// SignedStatement is a proposal or a vote, with an unverified signature.
type SignedStatement struct {
	Statement Statement
	Signature []byte
}

// conflictDetector finds members that sign one kind of statement for two blocks of a view. It checks no
// signature, so each peer can cause one report in an epoch.
type conflictDetector struct {
	view       protocol.View
	firstVotes map[conflictKey]*SignedStatement
	reporters  map[protocol.ValidatorID]bool
}

type conflictKey struct {
	signer protocol.ValidatorID
	kind   protocol.RootVoteKind
	view   protocol.View
}

func newConflictDetector() *conflictDetector {
	return &conflictDetector{firstVotes: make(map[conflictKey]*SignedStatement), reporters: make(map[protocol.ValidatorID]bool)}
}

func (d *conflictDetector) enterView(view protocol.View) {
	if view != d.view {
		d.view = view
		maps.DeleteFunc(d.firstVotes, func(key conflictKey, _ *SignedStatement) bool { return key.view+conflictViews <= view })
	}
}

// findConflict records a vote of signer that arrived from a peer, and returns an earlier conflicting one.
func (d *conflictDetector) findConflict(currentView protocol.View, from, signer protocol.ValidatorID, vote *SignedStatement) (*SignedStatement, bool) {
	d.enterView(currentView)
	key := conflictKey{signer, vote.Statement.Kind, vote.Statement.View}
	first := d.firstVotes[key]
	// handleProposal bounds the view of an early proposal.
	if first == nil && (key.view <= currentView || key.kind == protocol.RootPropose) && key.view+conflictViews > currentView {
		d.firstVotes[key] = vote
	}
	if first == nil || first.Statement == vote.Statement || d.reporters[from] {
		return nil, false
	}
	d.reporters[from] = true
	return first, true
}
