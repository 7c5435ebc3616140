package simplex

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxPendingFinalizations bounds the finalizations that wait for blocks. A member that is
	// further behind depends on the application's synchronization.
	maxPendingFinalizations = 32
	// maxPendingFinalizeVotes bounds the own finalize votes that are retransmitted.
	maxPendingFinalizeVotes = protocol.RootRunLength
	// pruneIntervalViews is the number of views whose final blocks share one fsync.
	pruneIntervalViews = 2 * protocol.RootRunLength
)

// instance is the consensus of one epoch. Handlers record what they learn and call advance, which
// takes every step that has become possible. On a non-member it only tracks certificates.
type instance struct {
	*environment
	EpochConfig
	self     protocol.ValidatorID
	isMember bool
	// peers are the members other than this validator. Relays come first, because followers wait for them.
	peers     []protocol.ValidatorID
	isStopped bool

	voter        *voter
	certificates *certificateStore
	blocks       *blockTree
	schedule     *schedule
	fetcher      *fetcher
	// recovery is nil if this validator had caught up before the epoch began.
	recovery *recovery

	current viewState
	// earlyProposals holds the leaders' first blocks of at most two views that this member has not entered.
	earlyProposals   map[protocol.View]*treeNode
	scheduledView    protocol.View // Of the latest timer for nextProposalTime.
	isAdvancePending bool
	nextProposalTime time.Duration
	nextStatusTime   time.Duration
	appliedTime      time.Duration
	prunedView       protocol.View
	// collectors holds one collector for each statement that isCollectable accepts.
	collectors map[Statement]*voting.Collector
	conflicts  *conflictDetector
	// finalizeVotes are own votes above the highest finalization, oldest first.
	finalizeVotes []pendingVote
	// finalizations are above the applied block, oldest first.
	finalizations []*Certificate
	// laterEpochPeers are the validators with a scheduled lag report.
	laterEpochPeers map[protocol.ValidatorID]bool
}

type pendingVote struct {
	vote     *Vote
	sendTime time.Duration
}

func startInstance(shared *environment, config EpochConfig) *instance {
	i := &instance{
		environment: shared, EpochConfig: config, self: shared.signer.ID(),
		voter:           &voter{signer: shared.signer, log: shared.log, epoch: config.Epoch},
		certificates:    newCertificateStore(),
		blocks:          newBlockTree(shared.network, shared.application, config.Anchor),
		schedule:        newSchedule(&config, shared.application.IsPenalized),
		current:         viewState{entryTime: shared.loop.Elapsed()},
		appliedTime:     shared.loop.Elapsed(),
		collectors:      map[Statement]*voting.Collector{},
		earlyProposals:  map[protocol.View]*treeNode{},
		conflicts:       newConflictDetector(),
		laterEpochPeers: map[protocol.ValidatorID]bool{},
	}
	i.isMember = i.schedule.isMember(i.self)
	others := i.schedule.selectMembers(func(id protocol.ValidatorID) bool { return !slices.Contains(config.Relays, id) })
	i.peers = slices.DeleteFunc(slices.Concat(config.Relays, others), func(id protocol.ValidatorID) bool { return id == i.self })
	i.fetcher = newFetcher(i)
	// An immediate first proposal would miss the headers that the shards are building on the anchor.
	i.scheduleProposalAfter(config.Anchor.Timestamp)
	if !i.isCaughtUp {
		i.recovery = newRecovery(i)
	}
	i.log.replayEpoch(i.Epoch, i.restoreRecord)
	i.log.pruneBelow(i.Epoch, 0)
	if !i.isMember {
		i.loop.KeepConnected(leaderConnectionGroup, nil)
	}
	i.startTimer(0, i.runTick)
	return i
}

func (i *instance) restoreRecord(record *logRecord) {
	switch {
	case record.Vote != nil:
		i.voter.recordVote(*record.Vote)
	case record.Block != nil:
		i.blocks.add(newTreeNode(record.Block))
	case record.Certificate != nil && i.certificates.isNew(record.Certificate.Statement):
		i.storeCertificate(record.Certificate)
	}
}

func (i *instance) stop() { i.isStopped = true }

// startTimer runs callback after delay, unless the instance has stopped by then.
func (i *instance) startTimer(delay time.Duration, callback func()) (cancel func()) {
	return i.loop.After(delay, func() {
		if !i.isStopped {
			callback()
		}
	})
}

// runTick does the periodic work: start-up queries, retransmission, and the retry of a proposal
// whose timestamp was too far ahead.
func (i *instance) runTick() {
	if i.recovery != nil {
		i.recovery.sendQueries()
	}
	if i.isMember || (i.recovery != nil && !i.recovery.isFinished()) {
		i.startTimer(i.parameters.RootInterval, i.runTick)
	}
	i.fetcher.resetQuotas()
	if i.loop.Elapsed()-i.appliedTime > i.parameters.RootTimeout {
		i.fitness.lateCertificateCount = 0 // The quorum may need this member.
	}
	if !i.isPassive() {
		i.retransmitStatus()
	}
	i.advance()
}

// isPassive reports whether this member only follows the final chain, at a quarter of the cost of voting.
func (i *instance) isPassive() bool { return i.isCaughtUp && i.fitness.isOverloaded() }

// acceptsMessage filters a message by membership, and counts it as activity of its sender.
func (i *instance) acceptsMessage(from protocol.ValidatorID, kind host.Kind) bool {
	if !i.schedule.isMember(from) || i.isPassive() {
		return i.isMember && kind == KindQuery
	}
	if from != i.self { // Its own activity is what the others have seen.
		i.schedule.markActive(from)
	}
	return i.isMember || kind == KindQueryResponse
}

// postAdvance enters the view of the highest certificate, and advances after the messages that are already
// queued. A member that is behind then does not check and vote for what a quorum has certified meanwhile.
func (i *instance) postAdvance() {
	if !i.isMember {
		return
	}
	i.updateView()
	if !i.isAdvancePending {
		i.isAdvancePending = true
		i.loop.Post(func() {
			i.isAdvancePending = false
			i.advance()
		})
	}
}

func (i *instance) advance() {
	if !i.isMember || i.isStopped || i.isPassive() {
		return
	}
	i.fetcher.clearRequests()
	i.checkVotedProposal()
	i.releaseNotarizations()
	// The finalize vote precedes the next view, where a nullify vote could forbid it.
	i.voteToFinalize()
	i.updateView()
	i.checkTimeout()
	i.deliverFinalBlocks()
	if i.isStopped {
		return
	}
	i.proposeBlock()
	i.voteToNotarize()
	i.fetcher.scheduleRequests(len(i.finalizations) > 0)
}

func (i *instance) handleCertificates(_ protocol.ValidatorID, message *Certificates) error {
	return i.importCertificates(message.Certificates)
}

// importCertificates verifies and applies the new ones among a peer's certificates.
func (i *instance) importCertificates(certificates []*Certificate) error {
	var verified []*Certificate
	for _, certificate := range certificates {
		if !i.certificates.isNew(certificate.Statement) {
			continue
		}
		message, quorum := certificate.GetMessage(i.network, i.Epoch), protocol.RootQuorum(i.Committee.Size())
		if err := i.Committee.VerifyCertificate(i.signer.BLS(), message, &certificate.Votes, quorum); err != nil {
			return fmt.Errorf("root certificate of kind %d for view %d: %w", certificate.Kind, certificate.View, err)
		}
		verified = append(verified, certificate)
	}
	for _, certificate := range verified {
		i.admitCertificate(certificate)
	}
	if len(verified) > 0 {
		i.postAdvance()
	}
	return nil
}

// addCertificate logs and stores a valid certificate if it is new.
func (i *instance) addCertificate(certificate *Certificate) {
	if !i.certificates.isNew(certificate.Statement) {
		return
	}
	i.storeCertificate(certificate)
	if i.isMember {
		i.log.appendRecord(i.Epoch, certificate.View, &logRecord{Certificate: certificate})
		i.schedule.recordCertificate(certificate.Votes.Signers)
		i.fitness.recordCertificate(certificate.Votes.Signers.Has(i.schedule.seats[i.self]) || i.voter.isAbstaining(certificate.View))
	}
}

func (i *instance) storeCertificate(certificate *Certificate) {
	i.certificates.add(certificate)
	if certificate.Kind == protocol.RootNotarize {
		i.backoff.recordArrival(certificate.View)
	}
	if certificate.Kind != protocol.RootFinalize {
		return
	}
	i.backoff.recordFinalization()
	i.finalizeVotes = slices.DeleteFunc(i.finalizeVotes, func(pending pendingVote) bool {
		return pending.vote.Statement.View <= certificate.View
	})
	i.finalizations = append(i.finalizations, certificate)
	if len(i.finalizations) > maxPendingFinalizations {
		i.blocks.pruneBelow(i.finalizations[0].View)
		i.finalizations = i.finalizations[1:]
	}
}

// getChain returns the verified path from the applied block to the notarized block with hash, or
// nil after requesting a missing block.
func (i *instance) getChain(hash protocol.Hash) []*treeNode {
	chain, missing, err := i.blocks.getChain(hash)
	if err != nil {
		i.loop.Fail(fmt.Errorf("root quorum of epoch %d notarized an invalid block: %w", i.Epoch, err))
	} else if chain == nil {
		i.fetcher.addRequest(Request{Epoch: i.Epoch, Hash: missing})
	}
	return chain
}

// deliverFinalBlocks passes to the application each final block whose ancestors are present.
func (i *instance) deliverFinalBlocks() {
	for len(i.finalizations) > 0 && !i.isStopped {
		finalization := i.finalizations[0]
		chain := i.getChain(finalization.Hash)
		if chain == nil {
			return
		}
		next := chain[1]
		proof := &protocol.RootProof{Header: next.Header, Certificate: finalization.Votes}
		for _, descendant := range chain[2:] {
			proof.Descendants = append(proof.Descendants, descendant.Header)
		}
		i.setApplied(next)
		i.application.Finalize(next.RootBlock, proof)
	}
}

func (i *instance) observeFinal(proof *protocol.RootProof) {
	if proof.Header.Height <= i.blocks.applied.Header.Height {
		return
	}
	certified := &proof.Header
	if count := len(proof.Descendants); count > 0 {
		certified = &proof.Descendants[count-1]
	}
	i.addCertificate(&Certificate{Statement{protocol.RootFinalize, certified.View, certified.Hash()}, proof.Certificate})
	i.setApplied(newTreeNode(&protocol.RootBlock{Header: proof.Header}))
	if i.isMember {
		i.startTimer(0, i.advance)
	} else {
		i.current.entryTime = i.loop.Elapsed()
	}
}

func (i *instance) setApplied(node *treeNode) {
	view := node.Header.View
	// Only the previous block is certain to be stored in the application.
	if stored := i.blocks.applied.Header.View; i.isMember && stored >= i.prunedView+pruneIntervalViews && i.application.SyncFinalBlocks() {
		i.prunedView = stored
		i.log.pruneBelow(i.Epoch, stored)
	}
	i.blocks.applied, i.appliedTime = node, i.loop.Elapsed()
	i.blocks.pruneBelow(view)
	i.finalizations = slices.DeleteFunc(i.finalizations, func(finalization *Certificate) bool { return finalization.View <= view })
	// A quorum holds the notarization of each final block, so a block above the reported view was
	// not final when this validator started, and no later epoch had begun (S6).
	if i.recovery != nil && view > i.recovery.reportedView {
		i.isCaughtUp = true
	}
	if node.Header.Kind == protocol.RootClosing {
		i.stop()
	}
}

// scheduleLagReport reports a peer that is in a later epoch, unless this one ends shortly.
func (i *instance) scheduleLagReport(peer protocol.ValidatorID) {
	if i.laterEpochPeers[peer] {
		return
	}
	i.laterEpochPeers[peer] = true
	i.startTimer(i.parameters.RootInterval/2, func() {
		delete(i.laterEpochPeers, peer)
		i.application.ReportLag(peer)
	})
}

func (i *instance) handleQuery(from protocol.ValidatorID, query *Query) error {
	response := &QueryResponse{Epoch: i.Epoch, Nonce: query.Nonce, Certificates: i.certificates.getHighest()}
	if i.voter.isAbstaining(i.current.view) {
		response.State = MemberAbstaining
	} else if i.current.isTimedOut {
		response.State = MemberTimedOut
	}
	i.loop.Send(response, from)
	return nil
}

func (i *instance) handleQueryResponse(from protocol.ValidatorID, response *QueryResponse) error {
	if i.recovery == nil || i.recovery.isFinished() {
		return nil
	}
	if err := i.importCertificates(response.Certificates); err != nil {
		return err
	}
	i.recovery.addResponse(from, response)
	i.advance()
	return nil
}

func (i *instance) handleRequest(from protocol.ValidatorID, request *Request) error {
	if !i.fetcher.consumeQuota(from) {
		return nil
	}
	if request.View > 0 {
		i.loop.Send(&Certificates{Epoch: i.Epoch, Certificates: i.certificates.getHistory(request.View)}, from)
	} else if node := i.blocks.nodes[request.Hash]; node != nil {
		i.loop.Send(&BlockResponse{Block: node.RootBlock}, from)
	}
	return nil
}

func (i *instance) handleBlockResponse(from protocol.ValidatorID, response *BlockResponse) error {
	return i.importNotarizedBlock(from, newTreeNode(response.Block))
}

// importNotarizedBlock stores a block if it is notarized or the ancestor of a notarized block.
func (i *instance) importNotarizedBlock(from protocol.ValidatorID, node *treeNode) error {
	held := i.certificates.held[node.Header.View]
	isRequired := i.certificates.isNotarized(node.Header.View, node.hash) || held != nil && held.Hash == node.hash ||
		i.fetcher.hasRequest(Request{Epoch: i.Epoch, Hash: node.hash})
	if !isRequired || i.blocks.nodes[node.hash] != nil {
		return nil
	}
	if err := node.checkBodyHash(); err != nil {
		return err
	}
	i.blocks.add(node)
	i.advance()
	if parent := (Request{Epoch: i.Epoch, Hash: node.Header.Parent}); i.fetcher.hasRequest(parent) {
		i.loop.Send(&parent, from)
	}
	return nil
}
