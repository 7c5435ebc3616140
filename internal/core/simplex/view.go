package simplex

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	leaderConnectionGroup = "simplex-leaders"
	// backupCollectorCount is the number of upcoming leaders that first receive a Status.
	backupCollectorCount = 2
)

// viewState is a member's state in its current view.
type viewState struct {
	view      protocol.View
	entryTime time.Duration
	// timerDeadline is the time for which the view's timer is set.
	timerDeadline time.Duration
	cancelTimer   func()
	isTimedOut    bool

	hasSentResignation bool
	// proposal is the leader's first block. isRejected means that it is invalid.
	proposal     *treeNode
	isRejected   bool
	notarizeVote *Vote
	nullifyVote  *Vote
	voteDuration time.Duration // Of the work for notarizeVote.
}

func (s *viewState) stopTimer() {
	if s.cancelTimer != nil {
		s.cancelTimer()
	}
}

func (i *instance) getLeader(view protocol.View) protocol.ValidatorID {
	return i.schedule.getLeader(getRun(view))
}

func (i *instance) getUpcomingLeaders(count int) []protocol.ValidatorID {
	run := getRun(i.certificates.certifiedView + 1)
	if i.isPassive() {
		return i.schedule.listLeaders(run, count)
	}
	// In view 1, the order in which heartbeats arrive says nothing about the first leader.
	if i.isMember && i.certificates.certifiedView > 0 {
		return i.schedule.selectLeaders(run, count)
	}
	if i.loop.Elapsed()-i.current.entryTime > i.parameters.RootTimeout {
		run++
	}
	return i.schedule.listLeaders(run, count)
}

// updateView enters the view after the highest certified one, unless it is the current view.
func (i *instance) updateView() {
	view, previous, now := i.certificates.certifiedView+1, i.current, i.loop.Elapsed()
	if view <= previous.view {
		return
	}
	previous.stopTimer()
	if previous.proposal != nil && i.certificates.isNotarized(previous.view, previous.proposal.hash) {
		i.blocks.add(previous.proposal)
		i.schedule.window[i.schedule.run].overrun += i.backoff.recordView(now - previous.entryTime)
	}
	i.current = viewState{view: view, entryTime: now}
	if early := i.earlyProposals[view]; early != nil {
		i.setProposal(early)
	}
	maps.DeleteFunc(i.collectors, func(statement Statement, _ *voting.Collector) bool { return !i.isCollectable(statement) })
	i.conflicts.enterView(view)
	if run := getRun(view); run != getRun(previous.view) {
		i.schedule.enterRun(run, now)
		maps.DeleteFunc(i.earlyProposals, func(old protocol.View, _ *treeNode) bool { return old < view })
		i.loop.KeepConnected(leaderConnectionGroup, i.schedule.listLeaders(run, lookaheadRuns+1))
	}
	// A run that continues after a resignation shows that some members missed it.
	if i.schedule.window[i.schedule.run].hasResigned || i.voter.isAbstaining(view) || i.fitness.isTooSlow() {
		i.resignRun()
	}
	i.sendHeartbeat()
}

// sendHeartbeat shows that this upcoming leader is online, unless the recent certificates do.
func (i *instance) sendHeartbeat() {
	if i.schedule.countMissedCertificates(i.self) >= heartbeatCertificates && !i.fitness.isTooSlow() &&
		slices.Contains(i.schedule.listLeaders(i.schedule.run, lookaheadRuns+1), i.self) {
		i.schedule.markActive(i.self)
		i.loop.Send(&Certificates{Epoch: i.Epoch}, i.peers...)
	}
}

// resignRun makes the members nullify the current run at once, if this member leads it.
func (i *instance) resignRun() {
	if run := i.schedule.window[i.schedule.run]; i.getLeader(i.current.view) == i.self && !i.current.hasSentResignation {
		run.hasResigned = true
		i.current.hasSentResignation = true
		i.loop.Send(&Resignation{Epoch: i.Epoch, View: i.current.view}, i.Committee.Members...)
	}
}

func (i *instance) handleResignation(from protocol.ValidatorID, resignation *Resignation) error {
	if leader := i.getLeader(resignation.View); from != leader {
		return fmt.Errorf("validator %d resigned view %d, whose leader is %d", from, resignation.View, leader)
	}
	if run := i.schedule.window[getRun(resignation.View)]; run != nil {
		run.hasResigned = true
		i.advance()
	}
	return nil
}

// checkTimeout nullifies the current view if its deadline has passed, and sets its timer otherwise.
func (i *instance) checkTimeout() {
	current := &i.current
	if !current.isTimedOut {
		current.isTimedOut = i.updateDeadline()
	}
	if !current.isTimedOut || current.nullifyVote != nil {
		return
	}
	if current.nullifyVote = i.voter.signVote(Statement{Kind: protocol.RootNullify, View: current.view}); current.nullifyVote != nil {
		i.sendStatus(i.voter.isAbstaining(current.view))
	}
}

// updateDeadline sets the timer of the current view, or reports that the view has expired.
func (i *instance) updateDeadline() (isExpired bool) {
	current, run := &i.current, i.schedule.window[i.schedule.run]
	if run.hasResigned || i.schedule.isPenalized(i.getLeader(current.view)) {
		return true
	}
	// Waiting gains nothing in a run in which this member will send no finalize vote.
	if i.voter.hasNullified(current.view) || (i.voter.isResumed && i.voter.isAbstaining(current.view)) {
		return true
	}
	isPresent := current.proposal != nil || i.getLeader(current.view) == i.self || i.schedule.isLeaderPresent(i.schedule.run)
	deadline := run.heartbeatTime + i.backoff.timeout/2
	if isPresent {
		deadline = current.entryTime + i.backoff.timeout - min(run.overrun, i.backoff.timeout/2)
	}
	if remaining := deadline - i.loop.Elapsed(); remaining > 0 {
		if deadline != current.timerDeadline {
			current.stopTimer()
			current.timerDeadline, current.cancelTimer = deadline, i.startTimer(remaining, i.advance)
		}
		return false
	}
	if isPresent {
		i.backoff.recordTimeout(current.view)
	} else {
		i.backoff.recordSkip()
	}
	return true
}

// voteToFinalize votes for the highest notarized block, if the rules allow it.
func (i *instance) voteToFinalize() {
	view := i.certificates.notarizedView
	if view == i.certificates.finalizedView {
		return
	}
	vote := i.voter.signVote(Statement{protocol.RootFinalize, view, i.certificates.notarizations[view].Hash})
	if vote == nil {
		return
	}
	i.loop.Send(vote, i.getLeader(view))
	i.finalizeVotes = bounded.Append(i.finalizeVotes, pendingVote{vote, i.loop.Elapsed()}, maxPendingFinalizeVotes)
}

// getStatusInterval returns the retransmission interval. It does not back off, which bounds the
// time to resume after a partition.
func (i *instance) getStatusInterval() time.Duration { return i.parameters.RootTimeout / 2 }

// retransmitStatus sends a Status while the view has timed out or a finalization is overdue.
func (i *instance) retransmitStatus() {
	now := i.loop.Elapsed()
	isOverdue := len(i.finalizeVotes) > 0 && now-i.finalizeVotes[0].sendTime >= i.getStatusInterval()
	if now >= i.nextStatusTime && (i.current.isTimedOut || isOverdue) {
		i.sendStatus(i.current.isTimedOut)
	}
}

// sendStatus sends the uncertified votes to the leader and the backup collectors, or to more
// members if isStalled.
func (i *instance) sendStatus(isStalled bool) {
	status := &Status{Epoch: i.Epoch, Certificates: i.certificates.getHighest()}
	for _, pending := range i.finalizeVotes {
		status.Votes = append(status.Votes, pending.vote)
	}
	if i.current.nullifyVote != nil {
		status.Votes = append(status.Votes, i.current.nullifyVote)
	}
	recipients := i.schedule.selectLeaders(i.schedule.run+1, backupCollectorCount)
	if isStalled {
		recipients = i.getStallRecipients()
	}
	i.loop.Send(status, appendDistinct(recipients, i.getLeader(i.current.view))...)
	i.nextStatusTime = i.loop.Elapsed() + i.getStatusInterval()
}

// getStallRecipients returns the upcoming leaders, two collectors that rotate with the wall clock
// in case all of those are down, and a random member that may hold a rare certificate. An upcoming
// leader addresses everyone, which repeats its heartbeat. Total traffic stays linear.
func (i *instance) getStallRecipients() []protocol.ValidatorID {
	members := i.Committee.Members
	recipients := i.schedule.listLeaders(i.schedule.run+1, lookaheadRuns)
	if slices.Contains(recipients, i.self) {
		return members
	}
	// Collectors keep votes for the whole view, so members with wrong clocks agree within one cycle.
	rotation := uint64(i.loop.Now()) / uint64(i.getStatusInterval().Milliseconds()+1)
	for _, index := range []uint64{rotation, rotation + 1, i.loop.Random().Uint64()} {
		recipients = appendDistinct(recipients, members[index%uint64(len(members))])
	}
	return recipients
}

func (i *instance) handleStatus(from protocol.ValidatorID, status *Status) error {
	if err := i.importCertificates(status.Certificates); err != nil {
		return err
	}
	var peerProgress progress
	for _, certificate := range status.Certificates {
		peerProgress.includeCertificate(certificate)
	}
	if peerProgress != i.certificates.progress {
		i.loop.Send(&Certificates{Epoch: i.Epoch, Certificates: i.certificates.getHighest()}, from)
	}
	for _, vote := range status.Votes {
		if err := i.handleVote(from, vote); err != nil {
			return err
		}
	}
	return nil
}

// isCollectable limits the collectors to statements that this member knows to be current, so a
// peer cannot create one.
func (i *instance) isCollectable(statement Statement) bool {
	switch {
	case !i.certificates.isNew(statement):
		return false
	case statement.Kind == protocol.RootFinalize:
		return i.certificates.isNotarized(statement.View, statement.Hash)
	case statement.Kind == protocol.RootNotarize:
		return statement.View == i.current.view && i.current.proposal != nil && statement.Hash == i.current.proposal.hash
	default:
		return statement.View == i.current.view
	}
}

func (i *instance) checkConflict(from, signer protocol.ValidatorID, vote *SignedStatement) {
	if first, found := i.conflicts.findConflict(i.current.view, from, signer, vote); found {
		i.application.ReportConflict(signer, i.Epoch, first, vote)
	}
}

// handleVote collects a vote, and broadcasts the certificate that it completes.
func (i *instance) handleVote(from protocol.ValidatorID, vote *Vote) error {
	statement := vote.Statement
	if vote.Epoch != i.Epoch || statement.Kind == protocol.RootPropose {
		return fmt.Errorf("root vote of kind %d and epoch %d is invalid in epoch %d", statement.Kind, vote.Epoch, i.Epoch)
	}
	i.checkConflict(from, from, &SignedStatement{statement, vote.Signature[:]})
	if !i.isCollectable(statement) {
		return nil
	}
	collector := i.collectors[statement]
	if collector == nil {
		collector = voting.NewCollector(i.signer.BLS(), i.Committee, statement.GetMessage(i.network, i.Epoch))
		i.collectors[statement] = collector
	}
	if !collector.Add(from, vote.Signature) {
		return nil
	}
	quorum := protocol.RootQuorum(i.Committee.Size())
	if votes, isCertified := collector.Certify(quorum); isCertified {
		certificate := &Certificate{statement, *votes}
		i.loop.Send(&Certificates{Epoch: i.Epoch, Certificates: []*Certificate{certificate}}, i.peers...)
		i.admitCertificate(certificate)
		i.schedule.markActive(i.self)
		i.advance()
	} else if statement.Kind == protocol.RootNullify && collector.Count() > i.Committee.Size()-quorum {
		// The remaining members are too few to finalize any later view of this run.
		i.resignRun()
	} else if statement.Kind == protocol.RootNotarize && collector.Count() == i.getPipelineVoteCount() {
		i.advance()
	}
	return nil
}
