package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// A member judges its leader in ticks of half a round. It counts only the ticks that its own loop runs, so a
// starved member waits longer instead of blaming the leader. journal/leader-judgment.md has the measurements.
const (
	// responseTicks is the time for a heartbeat to arrive, and for a block to include a transfer (L3).
	responseTicks = 4
	// progressTicks is the time for a step that also depends on a quorum, another committee or the root.
	progressTicks = 12
	// maxBackoffFactor bounds the growth of both in a shard whose terms keep ending without a block.
	maxBackoffFactor = 4
)

func (e *environment) getTickInterval() time.Duration { return e.parameters.RootInterval / 2 }

// watchdog casts a validator's votes to end the terms of one shard. It detects silence itself, and leaves
// the leader's work to a progressMonitor and a censorshipDetector.
type watchdog struct {
	*environment
	pipeline *pipeline

	silences   []*silenceTimer // For the current term, then for its successor.
	rootMeter  rootIntervalMeter
	progress   *progressMonitor
	censorship *censorshipDetector
	// A vote is renewed for as many ticks as remain of its reason, because it counts only with others of equal expiry.
	remainingTicks [protocol.TimeoutDecline + 1]int
	latestVotes    [protocol.TimeoutDecline + 1]protocol.Timeout
}

// silenceTimer counts the ticks since the latest heartbeat or proposal of a term's leader.
type silenceTimer struct {
	term      protocol.TermNumber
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

func (w *watchdog) getRecord() *rootchain.ShardRecord { return w.root.Shards[w.pipeline.shard] }

func (w *watchdog) findSilenceTimer(term protocol.TermNumber) *silenceTimer {
	if index := slices.IndexFunc(w.silences, func(t *silenceTimer) bool { return t.term == term }); index >= 0 {
		return w.silences[index]
	}
	return nil
}

func (w *watchdog) observeRoot() {
	record := w.getRecord()
	backoffFactor := min(max(record.FailedTerms, 1), maxBackoffFactor)
	if len(w.silences) == 0 || w.silences[0].term != record.Term.Number {
		w.progress = newProgressMonitor(w.environment, w.pipeline.shard, backoffFactor*progressTicks)
		w.censorship = newCensorshipDetector(w.environment, w.pipeline.shard)
		clear(w.remainingTicks[:])
	}
	var silences []*silenceTimer
	for _, term := range listTerms(record) {
		timer := w.findSilenceTimer(term.Number)
		if timer == nil { // The leader may learn of its term later than this member.
			timer = &silenceTimer{term: term.Number, tickCount: -responseTicks, limit: backoffFactor * responseTicks}
		}
		silences = append(silences, timer)
	}
	w.silences = silences
	w.judgeLeader(w.progress.observeRoot())
	switch {
	case record.Nominee == nil || record.Nominee.ID != w.self:
	case w.voteMeter.isTooSlowToLead():
		w.startTimeoutVote(timeoutReason{protocol.TimeoutDecline, "this validator is too slow to lead at the present load"})
	case w.pipeline.hasRecentState():
		w.startTimeoutVote(timeoutReason{protocol.TimeoutHandover, "this validator is ready to lead"})
	}
}

// observeTick judges nothing while the member is catching up: after a restart or a partition of many members,
// the leader is catching up too, and another one would be no faster.
func (w *watchdog) observeTick() {
	w.rootMeter.observeTick(w.root.Height)
	if !w.pipeline.hasRecentState() {
		return
	}
	for _, timer := range w.silences {
		timer.tickCount++
	}
	if timer := w.silences[0]; timer.tickCount >= max(timer.limit, w.rootMeter.intervalTicks) {
		w.judgeLeader(timeoutReason{protocol.TimeoutFault, "the leader is silent"})
	}
	w.judgeLeader(w.progress.observeTick())
	if w.progress.isPipelineFull() || w.progress.newest.Closing || w.root.IsThrottled(w.pipeline.shard) {
		w.censorship.discardBacklog()
	}
	w.judgeLeader(w.censorship.observeTick())
	for reason, tickCount := range w.remainingTicks {
		if tickCount > 0 {
			w.remainingTicks[reason]--
			w.castVote(protocol.TimeoutReason(reason))
		}
	}
}

func (w *watchdog) observeHeartbeat(from protocol.ValidatorID, number protocol.TermNumber) {
	if term, isOpen := w.getRecord().FindTerm(number); isOpen && term.Leader == from {
		w.findSilenceTimer(number).observeLeader()
	}
}

// observeProposal takes each authenticated block when it arrives.
func (w *watchdog) observeProposal(leader protocol.ValidatorID, block *protocol.ShardBlock) {
	w.observeHeartbeat(leader, block.Header.Term)
	if block.Header.Term == w.getRecord().Term.Number {
		w.judgeLeader(w.progress.observeProposal(block))
	}
}

// observeValidBlock takes each block that this validator has validated against view, with the state after it.
func (w *watchdog) observeValidBlock(view *rootchain.State, block *protocol.ShardBlock, state *ledger.State) {
	if block.Header.Term == w.getRecord().Term.Number {
		w.judgeLeader(w.censorship.observeBlock(view, block, state))
	}
}

// observeFinalBlock takes each final block, with the state after it.
func (w *watchdog) observeFinalBlock(block *protocol.ShardBlock, state *ledger.State) {
	if view, isRecent := w.findRoot(block.Header.RootHeight); isRecent && w.censorship != nil && block.Header.Term == w.censorship.term.Number && block.Header.Term == w.getRecord().Term.Number {
		w.judgeLeader(w.censorship.checkRequest(view, block, state))
	}
}

// timeoutReason is why this validator votes to end the current term. The zero value stands for none.
type timeoutReason struct {
	code  protocol.TimeoutReason
	cause string
}

// judgeLeader ignores a reason against this validator itself, whose vote would be a resignation.
func (w *watchdog) judgeLeader(reason timeoutReason) {
	if term := &w.getRecord().Term; reason.cause == "" || term.Leader == w.self || !term.Committee.HasMember(w.self) {
		return
	}
	w.startTimeoutVote(reason)
}

func (w *watchdog) startTimeoutVote(reason timeoutReason) {
	if !w.barrier.IsSynced() {
		return
	}
	if term := &w.getRecord().Term; w.latestVotes[reason.code].Term != term.Number {
		w.Loop.Logger().Info("voted to end a term", "shard", w.pipeline.shard, "term", term.Number, "leader", term.Leader, "reason", reason.code, "cause", reason.cause)
	}
	w.remainingTicks[reason.code] = responseTicks
	w.castVote(reason.code)
}

// castVote dates the vote by the root's clock, on which members agree even if their own clocks differ.
func (w *watchdog) castVote(reason protocol.TimeoutReason) {
	now := w.root.Timestamp.Add(min(w.Loop.Elapsed()-w.rootArrival, w.parameters.LeaderTimeout))
	timeout := protocol.Timeout{Shard: w.pipeline.shard, Term: w.getRecord().Term.Number, Reason: reason, Expiry: w.parameters.GetTimeoutExpiry(now)}
	voters, err := w.root.FindTimeoutVoters(timeout)
	if err != nil || w.latestVotes[reason] == timeout {
		return
	}
	w.latestVotes[reason] = timeout
	if vote, isVoter := w.Signer.SignTimeout(voters.Committee, timeout); isVoter {
		w.SubmitToRoot(&protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{vote}})
	}
}

func handleHeartbeat(r *replica, from protocol.ValidatorID, heartbeat *Heartbeat) error {
	r.watchdog.observeHeartbeat(from, heartbeat.Term)
	return nil
}
