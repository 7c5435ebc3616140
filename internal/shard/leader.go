package shard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/host"
	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/internal/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxUncertifiedBlocks keeps a leader from running far ahead of its quorum.
	maxUncertifiedBlocks = 3
	// A term's first block has at most initialBlockPayments, or twice the transfers of the final head. The
	// limit then follows the time to certification, down to minBlockPayments, which fits the largest batch.
	initialBlockPayments = protocol.MaxBlockPayments / 8
	minBlockPayments     = protocol.MaxPayees
	// ticksPerBlock is the number of times in a BlockInterval that a leader checks its deadlines.
	ticksPerBlock = 4
)

// leader proposes the blocks of one term.
type leader struct {
	*environment
	pipeline  *pipeline
	certifier *certifier
	term      *rootchain.Term
	pool      *mempool.Pool
	admission *admissionQueue
	lane      inclusionLane
	credits   *creditBuffer
	stopTimer func()

	closingHash   protocol.Hash // The predecessor's certified closing block, once known.
	firstParent   protocol.Hash // The parent of this term's first block.
	tip           *ledger.State // After this term's newest block; nil before its first.
	lastProposed  time.Duration
	blockPayments int
	uncertified   []*ownBlock
	lastCertified *tally
}

// ownBlock is a proposal that awaits its certificate.
type ownBlock struct {
	proposal  *Proposal
	parent    *protocol.ShardHeader
	state     *ledger.State
	tally     *tally
	nextRetry time.Duration
}

func startLeader(pipeline *pipeline, certifier *certifier, term *rootchain.Term) *leader {
	env := pipeline.environment
	l := &leader{
		environment: env,
		pipeline:    pipeline,
		certifier:   certifier,
		term:        term,
		pool:        mempool.NewPool(),
		credits:     newCreditBuffer(env, pipeline.shard),
	}
	l.admission = newAdmissionQueue(env, l.pool, l.getNewestState)
	// Terms may have failed because their first block was too large for the quorum.
	record := l.getRecord()
	l.setBlockPayments(max(initialBlockPayments, 2*int(record.Head.TransferCount)) >> record.FailedTerms)
	l.stopTimer = host.Repeat(env.Loop, env.parameters.BlockInterval/ticksPerBlock, func() {
		l.retryProposals()
		l.proposeIfDue()
	})
	return l
}

func (l *leader) stop() {
	l.stopTimer()
	l.admission.discardTransfers()
}

func (l *leader) getRecord() *rootchain.ShardRecord { return l.root.Shards[l.pipeline.shard] }

func (l *leader) acceptClosingBlock(committee *protocol.Committee, closing *protocol.CertifiedHeader) error {
	if l.closingHash != (protocol.Hash{}) {
		return nil
	}
	reference := closing.Header.Reference()
	if !closing.Header.Closing {
		return fmt.Errorf("handover at height %d is not a closing block", reference.Height)
	}
	message, quorum := l.network.ShardVoteMessage(reference), protocol.ShardQuorum(committee.Size())
	if err := committee.VerifyCertificate(l.Signer.BLS(), message, &closing.Certificate, quorum); err != nil {
		return fmt.Errorf("handover at height %d: %w", reference.Height, err)
	}
	l.closingHash = reference.Hash
	l.proposeIfDue()
	return nil
}

// findParent returns the state that the next block extends, or nil while it is unknown.
func (l *leader) findParent() *ledger.State {
	switch record := l.getRecord(); {
	case l.tip != nil:
		return l.tip
	case record.Term.Number == l.term.Number:
		return l.pipeline.findState(record.HeadHash)
	default:
		return l.pipeline.findState(l.closingHash)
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
	return l.pipeline.chain.GetFinalState()
}

func (l *leader) proposeIfDue() {
	parent := l.findParent()
	if l.tip != nil && l.tip.Header().Closing || !l.pipeline.extendsHead(parent) {
		return
	}
	previous := parent.Header()
	hasCredits := l.credits.pullMissing(previous.Cursors)
	isClosing := getNewestTerm(l.getRecord()).Number != l.term.Number
	if len(l.uncertified) < maxUncertifiedBlocks && isWithinPipeline(l.root, previous.Shard, previous.Height+1) &&
		(l.tip == nil || isClosing || l.Loop.Elapsed()-l.lastProposed >= l.getInterval(previous, hasCredits)) {
		l.proposeBlock(previous, l.buildBlock(parent, isClosing))
	}
}

// getInterval aligns blocks with root blocks: the credits that one makes final are applied at once,
// and their header is in time for the next.
func (l *leader) getInterval(previous *protocol.ShardHeader, hasCredits bool) time.Duration {
	switch {
	case !hasCredits && l.pool.Len() == 0:
		return l.parameters.IdleBlockInterval
	case hasCredits || previous.RootHeight < l.root.Height:
		return l.parameters.BlockInterval / 2
	default:
		return l.parameters.BlockInterval * 3 / 2
	}
}

func (l *leader) buildBlock(parent *ledger.State, isClosing bool) *ledger.Execution {
	draft := ledger.Draft{
		Epoch:      l.term.Epoch,
		Term:       l.term.Number,
		Closing:    isClosing,
		Deliveries: l.credits.listFinalDeliveries(parent.Header().Height),
		Transfers:  append(l.lane.takeTransfers(), l.pool.Take(l.blockPayments)...),
	}
	execution, exclusions := parent.Build(l.root, draft)
	for _, exclusion := range exclusions {
		if errors.Is(exclusion.Err, ledger.ErrBlockFull) {
			_ = l.pool.Add(exclusion.Transfer) // Its forwarder resends a dropped transfer.
		}
	}
	l.credits.pruneDeliveries(execution.Block.Header.Cursors)
	return execution
}

// proposeBlock sends the block before its own fsync: a restarted leader never resumes a term (S6).
func (l *leader) proposeBlock(parent *protocol.ShardHeader, execution *ledger.Execution) {
	header := &execution.Block.Header
	reference := header.Reference()
	if l.tip == nil {
		l.Loop.Logger().Info("leading a term", "shard", header.Shard, "term", header.Term, "height", header.Height)
		l.firstParent = header.Parent
	}
	l.tip, l.lastProposed = execution.State, l.Loop.Elapsed()
	own := &ownBlock{
		proposal:  &Proposal{Block: execution.Block, Signature: l.Identity.Sign(l.network.ShardProposalMessage(reference))},
		parent:    parent,
		state:     execution.State,
		nextRetry: l.lastProposed + 2*l.parameters.BlockInterval,
	}
	own.tally = l.certifier.openTally(reference, l.term.Committee, l.parameters.IsSample(parent, header),
		func(certificate *protocol.Certificate) { l.publishCertificate(own, certificate) })
	l.uncertified = append(l.uncertified, own)
	l.Loop.Send(own.proposal, newRelayTree(l.root, l.term).listLeaderTargets(func(relay protocol.ValidatorID) bool {
		return l.lastCertified != nil && !l.lastCertified.votes.Has(relay)
	})...)
	l.pipeline.addOwnBlock(l.term, execution)
}

// retryProposals sends an overdue block directly to the members that have not voted for it.
func (l *leader) retryProposals() {
	for _, own := range l.uncertified {
		if now := l.Loop.Elapsed(); now >= own.nextRetry {
			own.nextRetry = now + l.parameters.LeaderTimeout/2
			l.Loop.Send(own.proposal, own.tally.listMissingVoters()...)
		}
	}
}

func (l *leader) publishCertificate(own *ownBlock, certificate *protocol.Certificate) {
	l.uncertified = slices.DeleteFunc(l.uncertified, func(other *ownBlock) bool { return other == own })
	l.lastCertified = own.tally
	certified := &protocol.CertifiedHeader{Header: own.proposal.Block.Header, Certificate: *certificate}
	l.SubmitToRoot(&protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}})
	if successor := l.getRecord().Successor; certified.Header.Closing && successor != nil {
		l.Loop.Send(&Handover{Closing: *certified}, successor.Leader)
	}
	for destination, start := range own.parent.Sent {
		pushCredits(l.environment, own.state, protocol.ShardID(destination), start, listLeaders(l.root.Shards[destination])...)
	}
	l.adjustBlockSize(own, l.Loop.Elapsed()-own.tally.proposed)
}

// adjustBlockSize keeps the time to certification well below LeaderTimeout. The limit grows only to twice a
// certified block, because a small block says nothing about the size that the quorum can handle.
func (l *leader) adjustBlockSize(own *ownBlock, latency time.Duration) {
	switch {
	case latency > l.parameters.LeaderTimeout/2:
		l.setBlockPayments(l.blockPayments / 2)
	case latency < l.parameters.LeaderTimeout*3/8:
		l.setBlockPayments(max(l.blockPayments, 2*own.countPayments()))
	}
}

func (l *leader) setBlockPayments(count int) {
	l.blockPayments = min(max(count, minBlockPayments), protocol.MaxBlockPayments)
}

func (b *ownBlock) countPayments() (count int) {
	for _, transfer := range b.proposal.Block.Body.Transfers {
		count += len(transfer.Payments)
	}
	return count
}
