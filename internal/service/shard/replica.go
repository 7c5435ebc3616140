package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// replica joins the roles that a validator has in one shard. A learner's roles are all idle.
type replica struct {
	*environment
	shard     protocol.ShardID
	certifier *certifier
	pipeline  *pipeline
	voter     *voter
	detector  *detector
	watchdog  *watchdog
	omissions omissionTracker
	answers   pullLimiter
	exporter  slotExporter
	history   proposer.History
	proposed  *ledger.State // The latest argument of OnProposed.
	leaders   []*leader     // For the current term and its successor, where this validator leads them.

	readyEpoch  protocol.Epoch // The latest epoch for which readiness was reported.
	unreadyTime time.Duration  // When there was last no readiness to report.
	isScheduled bool
	isClosed    bool
}

func openReplica(env *environment, store *statesync.Service, certifier *certifier, voter *voter, shard protocol.ShardID) *replica {
	r := &replica{environment: env, shard: shard, certifier: certifier, voter: voter, answers: pullLimiter{}}
	r.detector = &detector{environment: env, shard: shard}
	r.pipeline = &pipeline{environment: env, shard: shard, chain: store.Open(shard, r.observeFinal), voter: r.voter, detector: r.detector}
	r.watchdog = &watchdog{environment: env, pipeline: r.pipeline}
	r.pipeline.watchdog = r.watchdog
	return r
}

func (r *replica) close() {
	r.isClosed = true
	r.pipeline.chain.Close()
	for _, l := range r.leaders {
		l.stop()
	}
	r.OnClose(r.shard)
}

func (r *replica) getRecord() *rootchain.ShardRecord { return r.root.Shards[r.shard] }

func (r *replica) observeRoot() {
	if r.pipeline.pruneEntries() {
		r.detector.sendComparison()
	}
	r.watchdog.observeRoot()
	if !r.barrier.IsSynced() {
		return
	}
	r.updateLeaders()
	if r.mustResign() {
		r.watchdog.startTimeoutVote(timeoutReason{protocol.TimeoutFault, "this leader can add no block"})
	}
	if !r.barrier.CanExtendHead(r.getRecord()) { // Such members end the term exactly if the others are no quorum.
		r.watchdog.judgeLeader(timeoutReason{protocol.TimeoutFault, "this member has restarted and abstains"})
	}
	r.reportReadiness()
	r.scheduleWork()
}

func (r *replica) observeFinal(execution *ledger.Execution) {
	r.OnFinal(execution)
	if execution.Block != nil {
		r.history.AddBlock(execution.Block, r.Loop.Elapsed())
		r.detector.observeFinal(execution.Block.Header.Reference())
		r.watchdog.observeFinalBlock(execution.Block, execution.State)
		r.voter.observeFinalBlock(r.getRecord(), &execution.Block.Header)
		r.voter.VoteOnFinalSample(r.getRecord(), execution.Block)
	}
	r.scheduleWork()
}

// scheduleWork executes one block for each event, so that relaying and votes do not wait for a backlog.
func (r *replica) scheduleWork() {
	if r.isScheduled {
		return
	}
	r.isScheduled = true
	r.prioritizeVotes() // Callbacks that were posted earlier would otherwise start more sync work first.
	r.Loop.Post(func() {
		r.isScheduled = false
		if r.isClosed {
			return
		}
		if r.pipeline.executeNext() {
			r.scheduleWork()
		}
		for _, l := range r.leaders {
			l.proposeIfDue()
		}
		r.reportProposed()
		r.exporter.pushSlots(r.pipeline)
		r.prioritizeVotes()
	})
}

// hasVoteDue reports whether a block of the validator's current committee is arriving or can be executed, or the
// validator leads without spare capacity.
func (r *replica) hasVoteDue() bool {
	if slices.ContainsFunc(r.leaders, func(l *leader) bool { return l.controller.IsLoaded() }) {
		return true
	}
	return r.getRecord().Term.Committee.HasMember(r.self) && r.pipeline.hasRecentState() && (r.proposals.IsReceiving(uint16(r.shard)) || r.pipeline.findExecutable() != nil)
}

func (r *replica) updateLeaders() {
	record := r.getRecord()
	r.leaders = slices.DeleteFunc(r.leaders, func(l *leader) bool {
		_, isOpen := record.FindTerm(l.term.Number)
		if !isOpen {
			l.stop()
		}
		return !isOpen
	})
	for _, term := range listTerms(record) {
		if term.Leader == r.self && r.barrier.IsFreshTerm(r.shard, term.Number) && r.findLeader(term) == nil {
			r.leaders = append(r.leaders, startLeader(r.pipeline, r.certifier, &r.omissions, &r.history, term))
		}
	}
}

func (r *replica) observeTick() {
	r.watchdog.observeTick()
	r.omissions.observeTick(r.environment, r.getRecord())
}

func (r *replica) findLeader(term *rootchain.Term) *leader {
	for _, l := range r.leaders {
		if l.term.Number == term.Number {
			return l
		}
	}
	return nil
}

// mustResign reports whether this validator is the current term's leader and can add no block to it.
func (r *replica) mustResign() bool {
	term := &r.getRecord().Term
	l := r.findLeader(term) // Nil for a term that is not fresh (S6).
	return term.Leader == r.self && (l == nil || l.isOrphaned())
}

// reportReadiness tells the root once that this mover holds the state of its next shard. The report may end the epoch,
// so it waits for up to a LeaderTimeout until the mover has validated a proposal, and could vote on the next one.
func (r *replica) reportReadiness() {
	next := r.root.NextAssignment
	if next == nil || next.Epoch == r.readyEpoch || !r.pipeline.hasRecentState() || r.root.Assignment.Shards[r.shard].HasMember(r.self) {
		r.unreadyTime = r.Loop.Elapsed()
		return
	}
	hasJoined := findNewestState(r.pipeline) != r.pipeline.chain.GetFinalState()
	if !hasJoined && r.Loop.Elapsed()-r.unreadyTime < r.parameters.LeaderTimeout && !r.root.IsStalled(r.shard) {
		return
	}
	r.readyEpoch = next.Epoch
	if certificate, ok := r.Signer.SignReadiness(next.Shards[r.shard], next.Epoch, r.shard); ok {
		r.SubmitToRoot(&protocol.RootBody{Ready: []*protocol.ReadyCertificate{certificate}})
	}
}

func (r *replica) handleProposal(from protocol.ValidatorID, proposal *Proposal) error {
	e, err := r.pipeline.addProposal(from, proposal)
	if e == nil {
		return err
	}
	r.scheduleWork()
	return nil
}

func (r *replica) handleComparison(_ protocol.ValidatorID, comparison *Comparison) error {
	return r.detector.compareProposals(comparison.Proposals...)
}

func (r *replica) handleSlotPush(_ protocol.ValidatorID, push *SlotPush) error {
	for _, l := range r.leaders {
		if err := l.importer.addCopy(push); err != nil {
			return err
		}
	}
	r.scheduleWork()
	return nil
}

// isCurrentEscalation reports whether escalation names the current term and comes from a member.
func (r *replica) isCurrentEscalation(from protocol.ValidatorID, escalation *Escalation) (bool, error) {
	term := &r.getRecord().Term
	if escalation.Term != term.Number || !term.Committee.HasMember(from) {
		return false, nil
	}
	err := checkEscalatedTransfer(r.network, term.Committee, escalation.Transfer)
	return err == nil, err
}

func (r *replica) handleEscalation(from protocol.ValidatorID, escalation *Escalation) error {
	isCurrent, err := r.isCurrentEscalation(from, escalation)
	if isCurrent {
		r.watchdog.censorship.addCandidate(from, escalation.Transfer, findNewestState(r.pipeline))
	}
	return err
}

func (r *replica) handleInclusionRequest(from protocol.ValidatorID, request *InclusionRequest) error {
	isCurrent, err := r.isCurrentEscalation(from, &request.Escalation)
	if l := r.findLeader(&r.getRecord().Term); isCurrent && l != nil {
		return l.lane.addRequest(from, request.Transfer)
	}
	return err
}
