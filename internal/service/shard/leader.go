package shard

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxUncertifiedBlocks keeps a leader from running far ahead of its quorum.
	maxUncertifiedBlocks = 3
	// ticksPerBlock is the number of times in a BlockInterval that a leader checks its deadlines.
	ticksPerBlock = 4
)

// leader proposes the blocks of one term.
type leader struct {
	*environment
	pipeline    *pipeline
	certifier   *certifier
	distributor *distributor
	omissions   *omissionTracker
	term        *rootchain.Term
	queue       *transferQueue
	admission   *admissionQueue
	lane        inclusionLane
	credits     *creditBuffer
	importer    slotImporter
	frozen      frozenQueue
	cadence     cadence

	stopTimer, cancelBlockTimer func()

	firstParent protocol.Hash // The parent of this term's first block.
	tip         *ledger.State // After this term's newest block; nil before its first.
	uncertified []*ownBlock
}

// ownBlock is a proposal that awaits its certificate.
type ownBlock struct {
	*transmission
	kind      blockKind
	size      blockSize
	startTime time.Duration
	parent    *protocol.ShardHeader
	state     *ledger.State
}

func startLeader(pipeline *pipeline, certifier *certifier, omissions *omissionTracker, term *rootchain.Term) *leader {
	env := pipeline.environment
	l := &leader{
		environment: env,
		pipeline:    pipeline,
		certifier:   certifier,
		omissions:   omissions,
		distributor: newDistributor(env, term),
		term:        term,
		queue:       newTransferQueue(env, pipeline.shard),
		credits:     newCreditBuffer(env, pipeline.shard),
		importer:    slotImporter{environment: env, shard: pipeline.shard},
	}
	l.cadence, l.cancelBlockTimer = newCadence(env, l.getRecord().Head), func() {}
	l.admission = newAdmissionQueue(env, l.queue, l.getNewestState)
	l.stopTimer = host.Repeat(env.Loop, env.parameters.BlockInterval/ticksPerBlock, func() {
		for _, own := range l.uncertified {
			l.distributor.retryIfOverdue(own.transmission)
		}
		l.admission.verifyRemainder()
		l.proposeIfDue()
	})
	return l
}

func (l *leader) stop() {
	l.stopTimer()
	l.cancelBlockTimer()
	l.admission.discardTransfers()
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

// getNewestState returns the newest known ancestor of the next block, or nil.
func (l *leader) getNewestState() *ledger.State {
	if parent := l.findParent(); parent != nil {
		return parent
	}
	// A successor is sent every unresolved transfer, and most of them are in the non-final blocks.
	for _, e := range slices.Backward(l.pipeline.entries) {
		if e.state != nil {
			return e.state
		}
	}
	return l.pipeline.chain.GetFinalState()
}

func (l *leader) proposeIfDue() {
	l.queue.observeFinalBlocks()
	parent := l.findParent()
	if l.tip != nil && l.tip.Header().Closing || !l.pipeline.extendsHead(parent) {
		return
	}
	previous := parent.Header()
	hasCredits := l.credits.isBlockNeeded(parent)
	isClosing := l.getRecord().GetNewestTerm().Number != l.term.Number
	kind := l.cadence.getDueBlock(l.queue.pool.CountPayments()+l.admission.transferCount, hasCredits || l.importer.isBlockNeeded(previous))
	if l.tip == nil || isClosing {
		kind = fullBlock
	} else if kind == creditBlock && !isWithinPipeline(l.root, previous.Shard, previous.Height+maxUncertifiedBlocks) {
		kind = noBlock // The remaining heights are for transfers.
	}
	if kind != noBlock && l.countUncertified() < maxUncertifiedBlocks && isWithinPipeline(l.root, previous.Shard, previous.Height+1) {
		l.cancelBlockTimer()
		l.cancelBlockTimer = l.Loop.After(l.cadence.startBlock(kind), l.proposeIfDue)
		own := &ownBlock{kind: kind, startTime: l.Loop.Elapsed(), parent: previous}
		l.proposeBlock(own, l.buildBlock(parent, kind, isClosing))
	}
}

// countUncertified omits credit blocks, which add little to the quorum's backlog.
func (l *leader) countUncertified() (count int) {
	for _, own := range l.uncertified {
		if own.kind == fullBlock {
			count++
		}
	}
	return count
}

func (l *leader) sumUncertifiedSizes() (sum int) {
	for _, own := range l.uncertified {
		sum += own.size.own
	}
	return sum
}

func (l *leader) buildBlock(parent *ledger.State, kind blockKind, isClosing bool) *ledger.Execution {
	l.admission.verifyRemainder()
	requested, previous := l.lane.takeTransfers(), parent.Header()
	paymentLimit, creditLimit := l.queue.sizer.getBlockLimits(l.sumUncertifiedSizes(), countWaitingCredits(l.root, previous))
	paymentLimit = min(paymentLimit, protocol.MaxBlockPayments-countPayments(requested))
	if kind == creditBlock {
		paymentLimit = min(paymentLimit, minBlockSize)
	}
	draft := ledger.Draft{
		Epoch:       l.term.Epoch,
		Term:        l.term.Number,
		Closing:     isClosing,
		Transfers:   append(requested, l.queue.takeTransfers(previous.Height+1, paymentLimit)...),
		SlotRecords: l.importer.getRecords(),
		Load:        l.queue.reportLoad(),
		CreditLimit: creditLimit,
	}
	l.credits.fillDraft(parent, &draft)
	execution, exclusions := parent.Build(l.root, draft)
	clear(l.admission.reservedCredits)
	l.frozen.addExclusions(exclusions) // Its forwarder resends any other excluded transfer.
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
		&Proposal{Block: execution.Block, Signature: l.Signer.SignShardProposal(reference)}, votes)
	own.size = blockSize{own: measureBlockSize(&execution.Block.Body), ahead: l.sumUncertifiedSizes()}
	l.uncertified = append(l.uncertified, own)
	l.pipeline.addOwnBlock(l.term, execution)
}

func (l *leader) publishCertificate(own *ownBlock, certificate *protocol.Certificate) {
	l.uncertified = slices.DeleteFunc(l.uncertified, func(other *ownBlock) bool { return other == own })
	l.distributor.observeCertificate(own.transmission)
	l.cadence.observeLatency(own.kind, l.Loop.Elapsed()-own.startTime)
	certified := &protocol.CertifiedHeader{Header: own.proposal.Block.Header, Certificate: *certificate}
	l.omissions.ownHeaders = append(l.omissions.ownHeaders, certified)
	l.SubmitToRoot(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}})
	if own.kind == fullBlock {
		l.queue.observeCertificate(own.size, l.Loop.Elapsed()-own.tally.proposed)
	}
}
