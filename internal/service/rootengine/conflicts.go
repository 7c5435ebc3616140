package rootengine

import (
	"maps"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// maxRecentVotes is the number of each member's votes that a conflictDetector compares.
const maxRecentVotes = 8

// conflictDetector finds members of this root or the previous one that vote to notarize two blocks of a
// view. It keeps each member's own latest votes, because those of a slow machine arrive many views late. It checks
// no signature, so each member can cause one report in an epoch.
type conflictDetector struct {
	roots       []*protocol.Committee
	recentVotes map[protocol.ValidatorID][]*simplex.Vote
	isReported  map[protocol.ValidatorID]bool
}

func (d *conflictDetector) startEpoch(root *protocol.Committee) {
	if d.recentVotes == nil {
		d.recentVotes = make(map[protocol.ValidatorID][]*simplex.Vote)
	}
	d.roots, d.isReported = bounded.Append(d.roots, root, 2), make(map[protocol.ValidatorID]bool)
	maps.DeleteFunc(d.recentVotes, func(id protocol.ValidatorID, _ []*simplex.Vote) bool { return !d.isMember(id) })
}

func (d *conflictDetector) isMember(id protocol.ValidatorID) bool {
	return len(d.roots) > 0 && (d.roots[0].HasMember(id) || d.roots[len(d.roots)-1].HasMember(id))
}

// checkVote records a vote of signer, and reports an earlier conflicting one to application.
func (d *conflictDetector) checkVote(application Application, signer protocol.ValidatorID, vote *simplex.Vote) {
	if vote.Statement.Kind != protocol.RootNotarize || d.isReported[signer] || !d.isMember(signer) {
		return
	}
	for _, first := range d.recentVotes[signer] {
		switch {
		case first.Epoch != vote.Epoch:
		case first.Statement == vote.Statement:
			return
		case first.Statement.ConflictsWith(vote.Statement):
			d.isReported[signer] = true
			application.ReportConflict(signer, vote.Epoch, getSignedStatement(first), getSignedStatement(vote))
			return
		}
	}
	d.recentVotes[signer] = bounded.Append(d.recentVotes[signer], vote, maxRecentVotes)
}

func getSignedStatement(vote *simplex.Vote) *simplex.SignedStatement {
	return &simplex.SignedStatement{Statement: vote.Statement, Signature: vote.Signature[:]}
}
