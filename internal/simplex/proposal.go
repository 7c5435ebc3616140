package simplex

import (
	"fmt"
	"slices"
	"time"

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

// proposeBlock proposes on the highest notarized block, one RootInterval after the last proposal.
func (i *instance) proposeBlock() {
	current := &i.current
	// Every member resolves the parent, so that missing data is fetched before the proposal arrives.
	parent := i.findParent(i.certificates.notarizedView)
	if parent == nil || i.getLeader(current.view) != i.self || !i.voter.permitsVote(protocol.RootPropose, current.view) {
		return
	}
	if delay := i.nextProposalTime - i.loop.Elapsed(); delay > 0 {
		if !current.isProposalScheduled {
			current.isProposalScheduled = true
			i.startTimer(delay, i.advance)
		}
		return
	}
	i.nextProposalTime = i.loop.Elapsed() + i.parameters.RootInterval
	node := i.blocks.buildBlock(parent, current.view)
	vote := i.voter.signVote(Statement{protocol.RootPropose, current.view, node.hash})
	if vote == nil {
		return
	}
	current.proposal = node
	proposal := Proposal{Block: node.RootBlock, Signature: vote.Signature}
	proposal.Certificates, _ = i.certificates.getJustification(current.view, parent.Header.View)
	disseminateProposal(i.loop, &i.EpochConfig, i.schedule, proposal, i.peers)
	i.scheduleRetry(&proposal, Statement{protocol.RootNotarize, current.view, node.hash})
}

// scheduleRetry resends proposal directly to members that have not voted, until its view ends.
func (i *instance) scheduleRetry(proposal *Proposal, statement Statement) {
	i.startTimer(min(i.backoff.timeout/3, i.getStatusInterval()), func() {
		if statement.View != i.current.view {
			return
		}
		collector := i.collectors[statement]
		resendProposal(i.loop, i.schedule, proposal, i.schedule.selectMembers(func(id protocol.ValidatorID) bool {
			return collector == nil || !collector.Has(id)
		}))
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
	// An honest leader includes the certificate that opens its view, so later views need no buffer.
	if err := i.importCertificates(proposal.Certificates); err != nil || view > i.current.view {
		return err
	}
	node, isFromLeader := newTreeNode(proposal.Block), from == i.getLeader(view)
	isFirst := view == i.current.view && i.current.proposal == nil
	mustForward := isFromLeader && len(proposal.ForwardTo) > 0 && view > i.forwardedView
	if isFirst || mustForward {
		// The connection authenticates a proposal that comes from the leader and goes no further.
		if err := i.checkProposal(proposal, node, mustForward || !isFromLeader); err != nil {
			return err
		}
	}
	i.checkConflict(from, i.getLeader(view), &Vote{i.Epoch, Statement{protocol.RootPropose, view, node.hash}, proposal.Signature})
	if mustForward {
		i.forwardedView = view
		// The leader's copies of known certificates are unverified, so the relay attaches its own.
		forwarded := &Proposal{Block: proposal.Block, Signature: proposal.Signature}
		forwarded.Certificates, _ = i.certificates.getJustification(view, parentView)
		i.loop.Send(forwarded, proposal.ForwardTo...)
	}
	switch {
	case view < i.current.view:
		return i.importNotarizedBlock(from, node)
	case isFirst:
		i.current.proposal = node
		i.backoff.recordArrival(view)
		i.nextProposalTime = i.loop.Elapsed() + i.parameters.RootInterval
		i.advance()
	case isFromLeader && i.current.notarizeVote != nil:
		i.loop.Send(i.current.notarizeVote, from)
	}
	return nil
}

func (i *instance) checkProposal(proposal *Proposal, node *treeNode, needsSignature bool) error {
	view := node.Header.View
	if slices.ContainsFunc(proposal.ForwardTo, func(id protocol.ValidatorID) bool { return !i.schedule.isMember(id) }) {
		return fmt.Errorf("root proposal of view %d lists a non-member in ForwardTo %v", view, proposal.ForwardTo)
	}
	if err := node.checkBodyHash(); err != nil || !needsSignature {
		return err
	}
	seat := i.schedule.seats[i.getLeader(view)]
	message := i.network.RootMessage(protocol.RootPropose, i.Epoch, view, node.hash)
	if err := i.signer.BLS().Verify(i.Committee.Keys[seat:seat+1], message, proposal.Signature); err != nil {
		return fmt.Errorf("leader signature on root proposal of view %d: %w", view, err)
	}
	return nil
}

// voteToNotarize votes for the current proposal once it is justified, timely and valid.
func (i *instance) voteToNotarize() {
	current, node := &i.current, i.current.proposal
	if node == nil || current.isRejected || !i.voter.permitsVote(protocol.RootNotarize, current.view) {
		return
	}
	parent := i.findParent(node.Header.ParentView)
	if parent == nil || node.Header.Timestamp > i.loop.Now().Add(maxTimestampLead) {
		return
	}
	if err := i.blocks.verifyBlock(parent, node, false); err != nil {
		i.loop.Logger().Warn("root proposal is invalid", "epoch", i.Epoch, "view", current.view, "error", err)
		current.isRejected, current.isTimedOut = true, true
		i.checkTimeout()
		return
	}
	i.blocks.add(node)
	i.log.appendRecord(i.Epoch, current.view, &logRecord{Block: node.RootBlock})
	if current.notarizeVote = i.voter.signVote(Statement{protocol.RootNotarize, current.view, node.hash}); current.notarizeVote != nil {
		i.loop.Send(current.notarizeVote, i.getLeader(current.view))
	}
}
