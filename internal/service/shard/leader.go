package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/shardvote"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// ticksPerBlock is the number of times in the shortest block interval that a leader checks its deadlines.
const ticksPerBlock = 2

// leader proposes the blocks of one term.
type leader struct {
	*environment
	pipeline    *pipeline
	certifier   *certifier
	distributor *distributor
	omissions   *omissionTracker
	heartbeats  *heartbeatSender
	term        *rootchain.Term
	queue       *ingress.Queue
	lane        inclusionLane
	credits     *creditBuffer
	importer    slotImporter
	controller  *proposer.Controller

	stopTimer, cancelBlockTimer func()

	firstParent protocol.Hash // The parent of this term's first block.
	tip         *ledger.State // After this term's newest block; nil before its first.
	uncertified []*ownBlock
}

// ownBlock is a proposal that awaits its certificate.
type ownBlock struct {
	*transmission
	parent *protocol.ShardHeader
	state  *ledger.State
}

func startLeader(pipeline *pipeline, certifier *certifier, omissions *omissionTracker, history *proposer.History, term *rootchain.Term) *leader {
	env := pipeline.environment
	l := &leader{
		environment: env,
		pipeline:    pipeline,
		certifier:   certifier,
		omissions:   omissions,
		heartbeats:  startHeartbeats(env, pipeline.shard, term),
		distributor: newDistributor(env, term),
		term:        term,
		credits:     newCreditBuffer(env, pipeline.shard),
		importer:    slotImporter{environment: env, shard: pipeline.shard},
	}
	l.controller = proposer.NewController(env.parameters, history, l.getRecord().FailedTerms, proposer.EstimateRate(env.root, term))
	l.cancelBlockTimer = func() {}
	l.queue = newTransferQueue(l)
	l.stopTimer = host.Repeat(env.Loop, proposer.GetShortInterval(env.parameters)/ticksPerBlock, func() {
		for _, own := range l.uncertified {
			l.distributor.retryIfOverdue(own.transmission)
		}
		l.queue.Flush()
		l.proposeIfDue()
	})
	return l
}

func (l *leader) stop() {
	l.stopTimer()
	l.heartbeats.isStopped.Store(true)
	l.cancelBlockTimer()
}

func (l *leader) getRecord() *rootchain.ShardRecord { return l.root.Shards[l.pipeline.shard] }

// findParent returns the state that the next block extends, or nil while it is unknown.
func (l *leader) findParent() *ledger.State {
	switch record := l.getRecord(); {
	case l.tip != nil:
		return l.tip
	case record.Term.Number == l.term.Number:
		return l.pipeline.findState(record.HeadHash)
	default:
		return findClosingState(l.pipeline, record.Term.Number)
	}
}

// isOrphaned reports, for the current term, whether its blocks extend a closing block other than the one
// that the root recorded. Proposing again at their heights would be equivocation.
func (l *leader) isOrphaned() bool {
	record := l.getRecord()
	return l.tip != nil && record.Head.Term != l.term.Number && record.HeadHash != l.firstParent
}

func (l *leader) proposeIfDue() {
	parent := l.findParent()
	if l.tip != nil && l.tip.Header().Closing || !l.pipeline.extendsHead(parent) {
		return
	}
	previous := parent.Header()
	hasWork := l.credits.isBlockNeeded(parent) || l.importer.isBlockNeeded(previous) || l.queue.HasTransfers() || len(l.lane.entries) > 0
	isClosing := l.getRecord().GetNewestTerm().Number != l.term.Number
	now := l.Loop.Elapsed()
	l.controller.SetThrottled(l.root.IsThrottled(previous.Shard))
	isDue := l.tip == nil || isClosing || l.controller.IsBlockDue(now, hasWork, l.queue.CountWaiting(), previous.Height-l.getRecord().Head.Height)
	if isDue && l.controller.CanPropose() && shardvote.IsWithinPipeline(l.root, previous.Shard, previous.Height+1) {
		l.scheduleProposal()
		execution := l.buildBlock(parent, isClosing, now)
		l.controller.ObserveProposal(execution.Block, now)
		l.proposeBlock(&ownBlock{parent: previous}, execution)
	}
}

// scheduleProposal checks for the next block at the earliest time for a large one, and for any other.
func (l *leader) scheduleProposal() {
	l.cancelBlockTimer()
	interval := proposer.GetShortInterval(l.parameters)
	l.cancelBlockTimer = l.Loop.After(interval, func() {
		l.cancelBlockTimer = l.Loop.After(l.parameters.BlockInterval-interval, l.proposeIfDue)
		l.proposeIfDue()
	})
}

func (l *leader) buildBlock(parent *ledger.State, isClosing bool, now time.Duration) *ledger.Execution {
	requested := l.lane.takeTransfers()
	paymentLimit, creditLimit := l.controller.GetBlockLimits(now, countWaitingCredits(l.root, parent.Header()))
	paymentLimit = min(paymentLimit, protocol.MaxBlockPayments-proposer.CountPayments(requested))
	draft := ledger.Draft{
		Epoch:       l.term.Epoch,
		Term:        l.term.Number,
		Closing:     isClosing,
		Transfers:   append(requested, l.queue.TakeTransfers(parent, paymentLimit)...),
		SlotRecords: l.importer.getRecords(),
		Load:        l.queue.ReportLoad(),
		CreditLimit: creditLimit,

		TakeReplacements: l.queue.TakeReplacements,
	}
	l.credits.fillDraft(parent, &draft)
	execution, exclusions := compute.GetEngine(l.Loop).BuildBlock(parent, l.root, draft)
	l.queue.ReturnExclusions(exclusions)
	l.credits.observeBlock(parent, execution)
	return execution
}

// proposeBlock sends the block before its own fsync: a restarted leader never resumes a term (S6).
func (l *leader) proposeBlock(own *ownBlock, execution *ledger.Execution) {
	header := &execution.Block.Header
	reference := header.Reference()
	if l.tip == nil {
		l.Loop.Logger().Info("leading a term", "shard", header.Shard, "term", header.Term, "height", header.Height)
		l.firstParent = header.Parent
	}
	l.tip, own.state = execution.State, execution.State
	votes := l.certifier.openTally(reference, l.term.Committee, l.parameters.IsSample(own.parent, header),
		func(certificate *protocol.Certificate) { l.publishCertificate(own, certificate) })
	own.transmission = l.distributor.sendProposal(
		&Proposal{Block: execution.Block, Signature: l.pipeline.voter.SignProposal(l.term, reference)}, votes)
	l.uncertified = append(l.uncertified, own)
	l.pipeline.addOwnBlock(l.term, execution)
}

func (l *leader) publishCertificate(own *ownBlock, certificate *protocol.Certificate) {
	l.uncertified = slices.DeleteFunc(l.uncertified, func(other *ownBlock) bool { return other == own })
	l.controller.ObserveCertificate(own.state.Header().Height, l.Loop.Elapsed())
	certified := own.proposal.Block.Certify(certificate)
	l.omissions.headers = append(l.omissions.headers, ownHeader{certified, own.tally.proposed})
	l.heartbeats.hasNewCertificate.Store(true)
	l.SubmitToRoot(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}})
}
