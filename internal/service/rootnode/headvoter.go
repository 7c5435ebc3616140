package rootnode

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Limits on the signatures of one round.
const (
	maxVotesPerCollector = 4
	// maxOtherVotes is shared by all other peers. They may be the collectors of an epoch that this validator has not reached.
	maxOtherVotes = 32
)

// headVoter signs head queries.
//
// It waits a round before it signs, because a process that resumes from a pause may read the query before its queued blocks.
type headVoter struct {
	loop        host.Host
	signer      *voting.Signer
	round       time.Duration
	getPosition func() simplex.Position
	isCollector func(protocol.ValidatorID) bool

	// queued holds the nonce roots that wait for a signature, by their sender.
	queued     map[protocol.ValidatorID][]protocol.Hash
	otherCount int
}

// answerQuery reports the position at once if that is ahead of subject, or if canSign is false.
func (v *headVoter) answerQuery(from protocol.ValidatorID, subject headSubject, canSign bool) {
	if position := v.getPosition(); !canSign || subject.Position.IsBefore(position) {
		v.loop.Send(&headReport{headSubject{subject.NonceRoot, position}}, from)
		return
	}
	queued, isOther := v.queued[from], !v.isCollector(from)
	if len(queued) >= maxVotesPerCollector || slices.Contains(queued, subject.NonceRoot) || isOther && v.otherCount >= maxOtherVotes {
		return
	}
	if v.queued[from] = append(queued, subject.NonceRoot); isOther {
		v.otherCount++
	}
	v.loop.After(v.round, func() {
		if v.queued[from] = v.queued[from][1:]; isOther {
			v.otherCount--
		}
		if position := subject.Position; !position.IsBefore(v.getPosition()) {
			v.loop.Send(&headVote{subject.NonceRoot, v.signer.SignHeadVote(subject.NonceRoot, position.Epoch, position.View)}, from)
		}
	})
}

func registerHeadVoter(tracker *headTracker) {
	voter := &headVoter{
		loop: tracker.loop, signer: tracker.signer, round: tracker.getRound(), getPosition: tracker.getKnownPosition,
		isCollector: tracker.isCollector, queued: map[protocol.ValidatorID][]protocol.Hash{},
	}
	host.Handle(tracker.loop, func(from protocol.ValidatorID, query *headQuery) error {
		if tracker.engine.IsStarted() {
			tracker.subscribePeer(from, query.Position)
			voter.answerQuery(from, query.headSubject, tracker.isHalted())
		}
		return nil
	})
}
