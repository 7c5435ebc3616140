package simplex

import (
	"fmt"
	"maps"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxTimestampLead is how far a block may be ahead of the local clock and get a vote (S5).
const maxTimestampLead = 2 * time.Second

// findParent returns the notarized block of parentView if a block of the current view may extend
// it. Otherwise it requests what is missing and returns nil.
func (i *instance) findParent(parentView protocol.View) *treeNode {
	if parentView < i.certificates.finalizedView {
		return nil
	}
	_, missingView := i.certificates.getJustification(i.current.view, parentView)
	if missingView > 0 {
		i.fetcher.addRequest(Request{Epoch: i.Epoch, View: missingView})
		return nil
	}
	hash := i.Anchor.Hash
	if parentView > 0 {
		hash = i.certificates.notarizations[parentView].Hash
	}
	chain := i.getChain(hash)
	if chain == nil {
		return nil
	}
	return chain[len(chain)-1]
}

// scheduleProposalAfter sets the next proposal to the first multiple of RootInterval after timestamp, so
// that delays and leader changes do not accumulate. A wrong clock moves it by at most one interval.
func (i *instance) scheduleProposalAfter(timestamp protocol.Timestamp) {
	delay := i.parameters.GetNextRoundStart(timestamp).Sub(i.loop.Now())
	i.nextProposalTime = i.loop.Elapsed() + min(max(delay, 0), i.parameters.RootInterval)
}

// findProposalParent returns the next view that this member could propose in, and that block's parent or nil.
// Within its run, a leader does not wait for the last votes on its previous block, so a view that takes
// longer than a round delays no later one. If that block is not notarized, the run ends anyway.
func (i *instance) findProposalParent() (protocol.View, *treeNode) {
	view, own := i.current.view, i.current.proposal
	// Every member resolves the parent, so that missing data is fetched before the proposal arrives.
	parent := i.findParent(i.certificates.notarizedView)
	if own == nil || own.body != bodyValid || own.Header.Kind != protocol.RootOrdinary || view == getRunEnd(view) {
		return view, parent
	}
	// With fewer votes, the block is still on its way, and another one would slow it down.
	if votes := i.collectors[Statement{protocol.RootNotarize, view, own.hash}]; votes != nil && votes.Count() >= i.getPipelineVoteCount() {
		return view + 1, own
	}
	return view, parent
}

func (i *instance) getPipelineVoteCount() int { return i.Committee.Size()/3 + 1 }

// proposeBlock proposes at nextProposalTime or as soon as possible after it.
func (i *instance) proposeBlock() {
	view, parent := i.findProposalParent()
	if parent == nil || i.getLeader(view) != i.self || !i.voter.permitsVote(protocol.RootPropose, view) {
		return
	}
	if i.schedule.window[i.schedule.run].hasResigned {
		return
	}
	if delay := i.nextProposalTime - i.loop.Elapsed(); delay > 0 {
		if i.scheduledView != view {
			i.scheduledView = view
			i.startTimer(delay, i.advance)
		}
		return
	}
	node := i.blocks.buildBlock(parent, view)
	i.scheduleProposalAfter(i.loop.Now())
	statement := Statement{protocol.RootPropose, view, node.hash}
	if !i.voter.logStatement(statement) {
		return
	}
	if view == i.current.view {
		i.current.proposal = node
	} else {
		i.earlyProposals[view] = node
	}
	proposal := Proposal{Block: node.RootBlock, Signature: i.signer.SignRootProposal(i.Epoch, statement.View, statement.Hash)}
	proposal.Certificates, _ = i.certificates.getJustification(view, parent.Header.View)
	i.loop.Send(&proposal, i.peers...)
	i.scheduleRetry(&proposal, Statement{protocol.RootNotarize, view, node.hash})
}

// scheduleRetry resends proposal to the members that have not voted, until its view ends.
func (i *instance) scheduleRetry(proposal *Proposal, statement Statement) {
	delay := min(i.backoff.timeout/3, i.getStatusInterval())
	i.startTimer(delay, func() {
		if statement.View < i.current.view {
			return
		}
		// No member could vote for an early proposal before the notarization of its parent.
		if statement.View > i.current.view || i.loop.Elapsed()-i.current.entryTime < delay/2 {
			i.scheduleRetry(proposal, statement)
			return
		}
		proposal.Certificates, _ = i.certificates.getJustification(statement.View, proposal.Block.Header.ParentView)
		collector := i.collectors[statement]
		missing := i.schedule.selectMembers(func(id protocol.ValidatorID) bool { return collector == nil || !collector.Has(id) })
		i.loop.Send(proposal, missing...)
		i.scheduleRetry(proposal, statement)
	})
}

func (i *instance) handleProposal(from protocol.ValidatorID, proposal *Proposal) error {
	view, parentView := proposal.Block.Header.View, proposal.Block.Header.ParentView
	if parentView >= view {
		return fmt.Errorf("root proposal of view %d has parent view %d", view, parentView)
	}
	if i.current.view == 0 {
		i.advance() // The proposal precedes the instance's first tick.
	}
	// An honest leader has sent the certificate that opens its view or the previous one of its run.
	err := i.importCertificates(proposal.Certificates)
	if openView := i.certificates.getHighestView() + 1; err != nil || view > min(openView+1, getRunEnd(openView)) {
		return err
	}
	isEarly := view > i.current.view
	node, isFromLeader := newTreeNode(proposal.Block), from == i.getLeader(view)
	isFirst := view == i.current.view && i.current.proposal == nil || isEarly && i.earlyProposals[view] == nil
	if isFirst {
		if err := i.checkProposal(proposal, node); err != nil {
			return err
		}
	}
	i.checkConflict(from, i.getLeader(view), &SignedStatement{Statement{protocol.RootPropose, view, node.hash}, proposal.Signature[:]})
	switch {
	case view < i.current.view || isEarly && view <= i.certificates.getHighestView() || i.certificates.held[view] != nil:
		return i.importNotarizedBlock(from, node)
	case isFirst && isEarly:
		i.earlyProposals[view] = node
		highestView := i.certificates.getHighestView()
		maps.DeleteFunc(i.earlyProposals, func(old protocol.View, _ *treeNode) bool { return old <= highestView })
	case isFirst:
		i.setProposal(node)
		i.postAdvance()
	case isFromLeader && !isEarly && i.current.notarizeVote != nil:
		i.loop.Send(i.current.notarizeVote, from)
	}
	return nil
}

func (i *instance) setProposal(node *treeNode) {
	i.current.proposal = node
	i.backoff.recordArrival(node.Header.View)
	i.scheduleProposalAfter(node.Header.Timestamp)
}

func (i *instance) checkProposal(proposal *Proposal, node *treeNode) error {
	view := node.Header.View
	if err := node.checkBodyHash(); err != nil {
		return err
	}
	message := i.network.RootMessage(protocol.RootPropose, i.Epoch, view, node.hash)
	if !crypto.VerifySignature(i.GetIdentity(i.getLeader(view)), message, proposal.Signature) {
		return fmt.Errorf("leader signature on root proposal of view %d: %w", view, protocol.ErrInvalidSignature)
	}
	return nil
}

// voteToNotarize votes for the current proposal once it is justified, timely and verified.
func (i *instance) voteToNotarize() {
	current, node := &i.current, i.current.proposal
	if node == nil || current.isRejected || !i.voter.permitsVote(protocol.RootNotarize, current.view) {
		return
	}
	if i.schedule.isPenalized(i.getLeader(current.view)) {
		return
	}
	parent := i.findParent(node.Header.ParentView)
	if parent == nil || node.Header.Timestamp > i.loop.Now().Add(maxTimestampLead) {
		return
	}
	startTime := i.loop.Elapsed()
	if err := i.blocks.verifyBlock(parent, node); err != nil {
		i.loop.Logger().Warn("root proposal is invalid", "epoch", i.Epoch, "view", current.view, "error", err)
		current.isRejected, current.isTimedOut = true, true
		i.checkTimeout()
		return
	}
	i.blocks.add(node)
	i.log.appendRecord(i.Epoch, current.view, &logRecord{Block: node.RootBlock})
	if current.notarizeVote = i.voter.signVote(Statement{protocol.RootNotarize, current.view, node.hash}); current.notarizeVote != nil {
		i.loop.Send(current.notarizeVote, i.getLeader(current.view))
		current.voteDuration = i.loop.Elapsed() - startTime
		i.postAdvance() // Checks the body.
	}
}
