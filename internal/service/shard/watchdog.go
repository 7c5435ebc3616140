package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBackoffSteps bounds the quarters of LeaderTimeout that failed terms add to it.
	maxBackoffSteps = 2
	// staleTimeouts is the age, in LeaderTimeouts, at which a block's root height or an unapplied
	// credit counts against the leader.
	staleTimeouts = 2
)

// watchdog votes to end the term of a leader that is silent, slow, stale or censoring, or that leaves
// credits unapplied.
//
// Each root block adds its duration to a lag, and each useful shard block subtracts a little more than
// the idle interval. So a root stall blames no leader, and proposing just under the timeout does not
// keep a term. A member that is catching up adds no lag: after a restart or a partition of many members,
// the leader is catching up too, and another one would be no faster.
type watchdog struct {
	term     protocol.TermNumber
	head     *protocol.ShardHeader
	observed protocol.Timestamp
	started  time.Duration
	lag      time.Duration
	hasVoted bool
	// newestHeight is the highest proposed or final height, and silence the root time since it last grew.
	newestHeight protocol.Height
	silence      time.Duration
	newestTime   time.Duration // Bounds silence while old root blocks are replayed.
}

func (w *watchdog) checkProgress(p *pipeline, record *rootchain.ShardRecord, isLeaderDue, mustEndTerm bool) {
	env := p.environment
	parameters, term, shard := env.parameters, &record.Term, record.Head.Shard
	if w.term != term.Number {
		*w = watchdog{term: term.Number, head: record.Head, observed: env.root.Timestamp, started: env.Loop.Elapsed()}
	}
	if isLeaderDue {
		// The second bound applies while old root blocks are replayed.
		elapsed := min(env.root.Timestamp.Sub(w.observed), parameters.RootInterval*3/2)
		w.lag, w.silence = w.lag+elapsed, w.silence+elapsed
		w.lag = min(w.lag, env.Loop.Elapsed()-w.started+parameters.RootInterval)
	}
	if record.Head.Height > w.head.Height && isUsefulProgress(env, w.head, record.Head) {
		w.lag = max(w.lag-parameters.IdleBlockInterval-2*parameters.RootInterval, 0)
	}
	w.head, w.observed = record.Head, env.root.Timestamp

	timeout := parameters.LeaderTimeout + parameters.LeaderTimeout/4*time.Duration(min(record.FailedTerms, maxBackoffSteps))
	// The leader's own vote is a resignation, which ends the term at once.
	if w.hasVoted || w.lag < timeout && !mustEndTerm && !w.detectSilence(p, record) {
		return
	}
	w.hasVoted = true
	if certificate, ok := env.Signer.SignTimeout(term.Committee, shard, term.Number); ok {
		env.Loop.Logger().Info("voted to end a term", "shard", shard, "term", term.Number, "leader", term.Leader, "lag", w.lag)
		env.SubmitToRoot(&protocol.RootBody{Timeouts: []*protocol.TimeoutCertificate{certificate}})
	}
}

// detectSilence reports a leader that has proposed nothing for two idle intervals, although it waits for no
// certificate. The lag would show that later, because it counts from the finality of the last block. A term
// that follows a forced end is exempt until its first block: its leader had no time to prepare.
func (w *watchdog) detectSilence(p *pipeline, record *rootchain.ShardRecord) bool {
	height, now, hasClosed := record.Head.Height, p.Loop.Elapsed(), false
	for _, e := range p.entries {
		height = max(height, e.reference.Height)
		hasClosed = hasClosed || record.Successor != nil && (e.state == nil || e.state.Header().Closing)
	}
	if height > w.newestHeight {
		w.newestHeight, w.silence, w.newestTime = height, 0, now
	}
	isPrepared := record.Head.Term == w.term || record.Head.Closing && record.Term.OpenHeight <= record.Head.RootHeight
	canPropose := height < record.Head.Height+maxUncertifiedBlocks && !hasClosed
	return isPrepared && canPropose && min(w.silence, now-w.newestTime) >= 2*p.parameters.IdleBlockInterval-p.parameters.RootInterval/2
}

// isUsefulProgress reports whether head is recent and advances every stream that has old credits. A
// source without recent progress may be unreachable, so its stream is exempt (S9).
func isUsefulProgress(env *environment, previous, head *protocol.ShardHeader) bool {
	now, timeout := env.root.Timestamp, env.parameters.LeaderTimeout
	isStale := func(timestamp protocol.Timestamp) bool { return now.Sub(timestamp) > staleTimeouts*timeout }
	if isStale(head.Timestamp) {
		return false
	}
	for _, old := range slices.Backward(env.recentRoots) {
		if !isStale(old.Timestamp) {
			continue
		}
		for source, cursor := range head.Cursors {
			if cursor == previous.Cursors[source] && cursor < old.Shards[source].Head.Sent[head.Shard] &&
				now.Sub(env.root.Shards[source].ProgressTime) < timeout {
				return false
			}
		}
		break
	}
	return true
}
