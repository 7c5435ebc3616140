package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
)

// voteSender sends this member's votes to the leader, and to other collectors while they stay uncertified.
type voteSender struct {
	*epochState
	// notarizeVote and nullifyVote are the votes in the current view, or nil.
	notarizeVote, nullifyVote *simplex.Vote
	// finalizeVotes are the latest ones, oldest first.
	finalizeVotes  []pendingVote
	nextStatusTime time.Duration
}

type pendingVote struct {
	vote     *simplex.Vote
	sendTime time.Duration
}

func (s *voteSender) sendFinalizeVotes() {
	for _, vote := range s.voter.TakeFinalizeVotes() {
		s.loop.Send(vote, s.chain.GetLeader(vote.Statement.View.GetRun()))
		s.finalizeVotes = bounded.Append(s.finalizeVotes, pendingVote{vote, s.loop.Elapsed()}, simplex.MaxPendingFinalizeVotes)
	}
}

func (s *voteSender) voteToNullify() {
	if s.nullifyVote != nil {
		return
	}
	if s.nullifyVote = s.voter.Nullify(); s.nullifyVote != nil {
		s.sendFinalizeVotes()
		s.sendStatus(false)
	}
}

func (s *voteSender) listUncertified() []pendingVote {
	s.finalizeVotes = slices.DeleteFunc(s.finalizeVotes, func(pending pendingVote) bool {
		return pending.vote.Statement.View <= s.chain.FinalizedView
	})
	return s.finalizeVotes
}

// retransmitStatus sends a Status while the view has timed out or a finalization is overdue.
func (s *voteSender) retransmitStatus(isTimedOut bool) {
	now, uncertified := s.loop.Elapsed(), s.listUncertified()
	isOverdue := len(uncertified) > 0 && now-uncertified[0].sendTime >= s.getRetryInterval()
	if now >= s.nextStatusTime && (isTimedOut || isOverdue) {
		s.sendStatus(isTimedOut)
	}
}

// sendStatus sends the uncertified votes to the collectors. If isStalled, it adds a random member that may hold
// a rare certificate, and an upcoming leader addresses all members. Total traffic stays linear.
func (s *voteSender) sendStatus(isStalled bool) {
	status := &simplex.Status{Epoch: s.chain.Epoch, Certificates: s.chain.GetHighest()}
	for _, pending := range s.listUncertified() {
		status.Votes = append(status.Votes, pending.vote)
	}
	if s.nullifyVote != nil {
		status.Votes = append(status.Votes, s.nullifyVote)
	}
	recipients, members := s.listCollectors(isStalled), s.chain.Committee.Members
	if isStalled && slices.Contains(s.listLeaders(s.getRun()+1, lookaheadRuns), s.self) {
		recipients = members
	} else if isStalled {
		recipients = appendDistinct(recipients, members[s.loop.Random().IntN(len(members))])
	}
	s.loop.Send(status, recipients...)
	s.nextStatusTime = s.loop.Elapsed() + s.getRetryInterval()
}
