package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// A member judges its leader in ticks. It counts only the ticks that its own loop runs, so a starved member waits
// longer instead of blaming the leader. journal/decisions/leader-takeover.md has the measurements.
const (
	ticksPerLeaderTimeout = 16
	// responseTicks is the time for a message to arrive (L3).
	responseTicks = 4
	// progressTicks is the time for a step that also depends on a quorum, another committee or the root.
	progressTicks = 12
	// maxBackoffFactor bounds the growth of both in a shard whose terms keep ending soon, or without a block.
	maxBackoffFactor = 4
)

func (e *environment) getTickInterval() time.Duration {
	return e.parameters.LeaderTimeout / ticksPerLeaderTimeout
}

func (e *environment) convertTicks(count int) time.Duration {
	return time.Duration(count) * e.getTickInterval()
}

// watchdog casts a validator's timeout votes in one shard. It detects silence itself, and leaves the leader's blocks
// to a progressMonitor, and the inclusion of transfers to package ingress.
type watchdog struct {
	*pipeline
	term       *rootchain.Term // The one that is being judged.
	silence    silenceTimer
	rootMeter  rootIntervalMeter
	progress   *progressMonitor
	saturation saturationMeter

	// shortTermCount counts the consecutive terms before term that a timeout ended soon. A slow committee may get a few blocks in each.
	shortTermCount int
	nextVoteTime   time.Duration // 0 before the first vote in term.
	backoffEndTime time.Duration // When the limits of term next return to their base values.
}

// silenceTimer counts the ticks since the leader's latest heartbeat or proposal.
type silenceTimer struct {
	tickCount int
	limit     int
	isDoubled bool
}

// observeLeader doubles the limit once after a false suspicion (L5).
func (t *silenceTimer) observeLeader() {
	if t.tickCount >= t.limit && !t.isDoubled {
		t.limit, t.isDoubled = 2*t.limit, true
	}
	t.tickCount = 0
}

// rootIntervalMeter estimates the network's delay by the ticks between the last two advances of the final root height.
// A shorter silence of a shard leader is no fault (L5). After one slow root view, the next block resets the estimate.
type rootIntervalMeter struct {
	height                   protocol.RootHeight
	tickCount, intervalTicks int
}

func (m *rootIntervalMeter) observeTick(height protocol.RootHeight) {
	if m.tickCount++; height != m.height {
		*m = rootIntervalMeter{height: height, intervalTicks: min(m.tickCount, maxBackoffFactor*responseTicks)}
	}
}

// countEmptyTerms returns the number of consecutive terms before term that have no final block.
func countEmptyTerms(record *rootchain.ShardRecord, term *rootchain.Term) int {
	count := record.FailedTerms + len(record.Successors) - len(record.ListTermsAfter(term.GetIndex()))
	if term.GetIndex() != record.Term.GetIndex() && record.Head.Term == record.Term.Number {
		count--
	}
	return count
}

// observeTakeover gives the current leader its time again, if it has so far had to wait for a predecessor's closing block.
func (w *watchdog) observeTakeover() {
	if w.term.GetIndex() == w.getCurrentTerm().GetIndex() {
		w.progress, w.nextVoteTime = newProgressMonitor(w.environment, w.shard, w.term.GetIndex(), w.progress.limit), 0
		w.progress.expectBlock()
	}
}

// followTerm reports whether a new term has become the current one.
func (w *watchdog) followTerm() bool {
	term, record := w.getCurrentTerm(), w.getRecord()
	if w.term != nil && w.term.GetIndex() == term.GetIndex() {
		return false
	}
	if w.shortTermCount++; w.term == nil || w.term.GetIndex() > w.takeovers[w.shard].Term || w.progress.now >= finalityFactor*progressTicks {
		w.shortTermCount = 0
	}
	backoffFactor := min(max(countEmptyTerms(record, term), 1), maxBackoffFactor)
	w.silence = silenceTimer{limit: backoffFactor * responseTicks}
	previous := w.progress
	w.progress = newProgressMonitor(w.environment, w.shard, term.GetIndex(), min(max(backoffFactor, w.shortTermCount-1), maxBackoffFactor)*progressTicks)
	if previous != nil {
		w.progress.slowTicks = previous.slowTicks
	}
	if w.term == nil || w.term.GetIndex() > w.takeovers[w.shard].Term {
		w.progress.savedTicks = pullTicks
	}
	if term == &record.Term { // The leader may learn of this root block later than this member.
		w.silence.tickCount = -responseTicks
	} else {
		w.progress.expectBlock()
	}
	w.term, w.nextVoteTime, w.backoffEndTime = term, 0, w.Loop.Elapsed()+w.parameters.TermDuration
	return true
}

// endBackoff keeps a long term from retaining the limits that its start or one false suspicion needed, or all copies of votes
// that one overdue header caused. The first backup keeps its copies, because the leader may still withhold certificates.
func (w *watchdog) endBackoff() {
	if now := w.Loop.Elapsed(); now >= w.backoffEndTime && w.progress.firstHeight > 0 {
		w.backoffEndTime, w.silence.limit, w.silence.isDoubled = now+w.parameters.TermDuration, responseTicks, false
		w.progress.limit, w.progress.savedTicks, w.voter.sharedCount = progressTicks, pullTicks, min(w.voter.sharedCount, 1)
	}
}

// observeTick sets no deadline for a block while the member lacks a recent state: after a restart or a partition of many
// members, the leader is catching up too, and another one would be no faster.
func (w *watchdog) observeTick() {
	w.rootMeter.observeTick(w.root.Height)
	w.saturation.observeTick(w.Loop.Elapsed(), w.findExecutable() != nil, 2*w.parameters.LeaderTimeout)
	if !w.barrier.IsSynced() {
		return
	}
	w.endBackoff()
	limit := max(w.silence.limit, w.rootMeter.intervalTicks)
	if w.HasConnection != nil && w.term.Leader != w.self && !w.HasConnection(w.term.Leader) {
		limit = w.silence.limit - responseTicks // No message can be on its way.
	}
	if w.silence.tickCount++; w.silence.tickCount > limit {
		w.castVotes("the leader is silent", w.term.GetIndex())
	}
	w.progress.isReceiving = w.proposals.IsReceiving(uint16(w.shard))
	// A successor must first execute the blocks of its predecessor, as this member does.
	if w.progress.newest.Term.GetIndex() != w.term.GetIndex() && w.findExecutable() != nil {
		w.progress.expectBlock()
	}
	if !w.hasRecentState() {
		w.progress.expectBlock()
		w.progress.headTime = w.progress.now
	}
	if w.barrier.CountSyncedBlocks(w.root.Height) >= startupRootBlocks { // The leader may have started too.
		w.voteIfLate(w.progress.observeTick())
	}
	// Abstaining members end the term exactly if the others are no quorum, and the next one is fresh for them (S6).
	if slices.ContainsFunc(w.entries, func(e *entry) bool {
		return e.term.GetIndex() == w.term.GetIndex() && !w.barrier.IsFreshBlock(w.shard, e.term, e.reference.Height)
	}) {
		w.castVotes("this member has restarted and abstains", w.getActiveTerm(w.shard).GetIndex())
	}
}

func (w *watchdog) observeHeartbeat(from protocol.ValidatorID, index protocol.TermIndex) {
	if index == w.term.GetIndex() && from == w.term.Leader {
		w.silence.observeLeader()
	}
}

// observeProposal takes each authenticated block when it arrives.
func (w *watchdog) observeProposal(e *entry) {
	w.progress.observeWeight(proposer.CountPayments(e.signed.Block.Body.Transfers))
	if e.term.GetIndex() != w.term.GetIndex() {
		return
	}
	w.silence.observeLeader()
	w.voteIfLate(w.progress.observeProposal(e.signed.Block))
}

// voteIfLate does nothing without a cause, and a saturated member blames no leader for its pace. Until the root has the closing
// block of the previous term, it blames only that term, whose leader may have proposed a block that no successor can extend.
func (w *watchdog) voteIfLate(cause string) {
	if !w.isSaturated() || cause == causeLateStaging || cause == causeLatePush {
		w.castVotes(cause, w.getActiveTerm(w.shard).GetIndex())
	}
}

// isSaturated reports whether blocks arrive faster than this member executes them. If the quorum needs such members, no
// leader can be faster, and the other members are too few to end the term.
func (w *watchdog) isSaturated() bool { return w.saturation.backlogTime > w.parameters.RootInterval }

// castVotes votes on every term up to last that the root has not ended, for the members that are still in an earlier
// one. So does the current leader, whose vote they may need.
func (w *watchdog) castVotes(cause string, last protocol.TermIndex) {
	now, record := w.Loop.Elapsed(), w.getRecord()
	if cause == "" || now < w.nextVoteTime || !w.barrier.IsSynced() {
		return
	}
	if w.nextVoteTime == 0 && w.term.Committee.HasMember(w.self) && w.term.Leader != w.self {
		w.Loop.Logger().Info("voted to end a term", "shard", w.shard, "term", w.term.GetIndex(), "leader", w.term.Leader, "cause", cause)
	}
	w.nextVoteTime = now + w.convertTicks(responseTicks)
	w.shareVotes(last, backupCount)
	for term, later := &record.Term, record.Successors; len(later) > 0 && term.GetIndex() <= last; term, later = &later[0], later[1:] {
		if !term.Committee.HasMember(w.self) || term.Leader == w.self && term.GetIndex() == w.term.GetIndex() {
			continue
		}
		timeout := protocol.Timeout{Shard: w.shard, Term: term.GetIndex()}
		var collectors []protocol.ValidatorID
		for _, successor := range later {
			collectors = append(collectors, successor.Leader)
		}
		w.Loop.Send(&TimeoutVote{timeout, w.Signer.SignTimeout(timeout)}, collectors...)
	}
}
