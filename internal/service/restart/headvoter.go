package restart

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Limits on the queued signatures, each of which waits for at least a round.
const (
	maxVotesPerCollector = 8
	// maxOtherVotes is shared by all other peers. They may be the collectors of an epoch that this validator has not reached.
	maxOtherVotes = 32
	// runningVoteRounds is the wait while the chain runs.
	runningVoteRounds = 4
)

// headVoter signs head queries at getVoteTime.
type headVoter struct {
	loop             host.Host
	signer           *voting.Signer
	round, startTime time.Duration
	isFirstStart     bool
	getPosition      func() simplex.Position
	isCollector      func(protocol.ValidatorID) bool

	// queued holds the subjects that wait for a signature, by their sender.
	queued     map[protocol.ValidatorID][]HeadSubject
	otherCount int
}

// answerQuery signs for only one query of each collector in runningVoteRounds, unless isHalted.
func (v *headVoter) answerQuery(from protocol.ValidatorID, subject HeadSubject, isHalted bool) {
	queued, isOther, delay := v.queued[from], !v.isCollector(from), v.round
	if !isHalted {
		delay *= runningVoteRounds
	}
	if len(queued) >= maxVotesPerCollector || isOther && v.otherCount >= maxOtherVotes || !isHalted && (isOther || len(queued) > 0) ||
		slices.ContainsFunc(queued, func(other HeadSubject) bool { return other.NonceRoot == subject.NonceRoot }) {
		return
	}
	if v.queued[from] = append(queued, subject); isOther {
		v.otherCount++
	}
	now := v.loop.Elapsed()
	v.loop.After(getVoteTime(v.startTime, now, delay, v.isFirstStart)-now, func() {
		if v.queued[from] = slices.DeleteFunc(v.queued[from], func(other HeadSubject) bool { return other == subject }); isOther {
			v.otherCount--
		}
		position := subject.Position.Max(v.getPosition())
		v.loop.Send(&HeadVote{HeadSubject{subject.NonceRoot, position}, v.signer.SignHeadVote(subject.NonceRoot, position.Epoch, position.View)}, from)
	})
}

func registerHeadVoter(tracker *headTracker) {
	voter := &headVoter{
		loop: tracker.loop, signer: tracker.signer, round: tracker.getRound(), getPosition: tracker.getKnownPosition,
		isCollector: tracker.isCollector, queued: map[protocol.ValidatorID][]HeadSubject{},
	}
	host.Handle(tracker.loop, func(from protocol.ValidatorID, query *HeadQuery) error {
		if tracker.isStarted {
			voter.startTime, voter.isFirstStart = tracker.startTime, tracker.isFirstStart()
			if tracker.chain.SubscribePeer(from, query.Position); tracker.isCollector(from) {
				tracker.queryEnd = tracker.loop.Elapsed() + AnswerTimeout
			}
			if !host.IsUnregistered(from) { // Such a peer gets only the proof.
				voter.answerQuery(from, query.HeadSubject, tracker.IsHalted())
			}
		}
		return nil
	})
}
