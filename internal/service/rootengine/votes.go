package rootengine

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/viewtrace"
)

// voteSender sends this member's votes, and repeats them to more collectors while they stay uncertified.
type voteSender struct {
	*epochState
	// notarizeVote and nullifyVote are the votes in the current view, or nil.
	notarizeVote, nullifyVote *simplex.Vote
	notarizeVoteTime          time.Duration
	// notarizationDelays holds the times from this member's latest notarize votes to their certificates.
	notarizationDelays durationWindow
	// finalizeVotes are the latest ones, oldest first.
	finalizeVotes  []pendingVote
	nextStatusTime time.Duration
}

type pendingVote struct {
	vote     *simplex.Vote
	sendTime time.Duration
}

// sendNotarizeVote repeats vote to the leader if its notarization is late, so that faulty collectors cost an honest leader no view.
func (s *voteSender) sendNotarizeVote(vote *simplex.Vote) {
	view, recipients := vote.Statement.View, s.selectCollectors(vote.Statement)
	if view == simplex.GetRunEnd(view) { // The next leader waits for this notarization.
		recipients = appendDistinct(recipients, s.listLeaders(view.GetRun()+1, 1)...)
	}
	s.notarizeVote, s.notarizeVoteTime = vote, s.loop.Elapsed()
	s.loop.Send(vote, recipients...)
	s.recordStep(view, viewtrace.Voted)
	if leader := s.chain.GetLeader(view.GetRun()); !slices.Contains(recipients, leader) {
		s.startTimer(s.getBackupDelay(), func() {
			if !s.chain.HasCertificate(view) {
				s.loop.Send(vote, leader)
			}
		})
	}
}

// getBackupDelay returns the wait for the collectors' notarization. It does not follow the timeout, because each such
// wait lengthens a view, and the slowest views set the timeout.
func (s *voteSender) getBackupDelay() time.Duration {
	return min(max(2*s.notarizationDelays.getTypical(), s.timeout.minimum/2), s.timeout.current/2)
}

// enterView forgets the votes of the previous view.
func (s *voteSender) enterView() {
	if s.notarizeVote != nil && s.notarizeVote.Statement.View == s.chain.NotarizedView {
		s.notarizationDelays.addSample(s.loop.Elapsed() - s.notarizeVoteTime)
	}
	s.notarizeVote, s.nullifyVote = nil, nil
}

func (s *voteSender) sendFinalizeVotes() {
	for _, vote := range s.voter.TakeFinalizeVotes() {
		s.loop.Send(vote, s.selectCollectors(vote.Statement)...)
		s.recordStep(vote.Statement.View, viewtrace.FinalizeVoted)
		s.finalizeVotes = bounded.Append(s.finalizeVotes, pendingVote{vote, s.loop.Elapsed()}, simplex.MaxPendingFinalizeVotes)
	}
}

func (s *voteSender) voteToNullify() {
	if s.nullifyVote != nil {
		return
	}
	if s.nullifyVote = s.voter.Nullify(); s.nullifyVote != nil {
		s.sendFinalizeVotes()
		s.sendStatus(false, false)
	}
}

func (s *voteSender) listUncertified() []pendingVote {
	s.finalizeVotes = slices.DeleteFunc(s.finalizeVotes, func(pending pendingVote) bool {
		return pending.vote.Statement.View <= s.chain.FinalizedView
	})
	return s.finalizeVotes
}

// retransmitStatus sends a Status while the view has timed out or a finalization is overdue.
func (s *voteSender) retransmitStatus(isTimedOut, isBlocked bool) {
	now, uncertified := s.loop.Elapsed(), s.listUncertified()
	isOverdue := len(uncertified) > 0 && now-uncertified[0].sendTime >= s.getRetryInterval()
	if now >= s.nextStatusTime && (isTimedOut || isOverdue) {
		s.sendStatus(isTimedOut, isBlocked)
	}
}

// sendStatus sends the uncertified votes to the collectors. After a timeout, a collector addresses all
// members, because one may hold a rare certificate. Total traffic stays linear.
func (s *voteSender) sendStatus(isTimedOut, isBlocked bool) {
	status := &simplex.Status{Epoch: s.chain.Epoch, Certificates: s.chain.GetHighest()}
	for _, pending := range s.listUncertified() {
		status.Votes = append(status.Votes, pending.vote)
	}
	if s.nullifyVote != nil {
		status.Votes = append(status.Votes, s.nullifyVote)
	}
	recipients := s.listCollectors(isBlocked)
	if isTimedOut && slices.Contains(recipients, s.self) {
		recipients = s.chain.Committee.Members
	}
	s.loop.Send(status, recipients...)
	s.nextStatusTime = s.loop.Elapsed() + s.getRetryInterval()
}
