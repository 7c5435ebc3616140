package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

// A member checks the signatures in a block's body after its notarize vote, while that vote and the
// notarization travel. A notarization has no effect until the check has passed: the member neither votes to
// finalize the block, nor votes for a child, nor leaves the view. So an invalid block's view is nullified (S3).

// bodyStatus is the result of checking the signatures in a block's body.
type bodyStatus uint8

const (
	bodyUnchecked bodyStatus = iota
	bodyValid
	bodyInvalid
)

// checkBody reports whether the signatures in the body of the verified block node are valid.
func (i *instance) checkBody(node *treeNode) bool {
	if node.body == bodyUnchecked {
		node.body = bodyValid
		if err := i.application.VerifySignatures(node.RootBlock); err != nil {
			i.loop.Logger().Warn("root proposal is invalid", "epoch", i.Epoch, "view", node.Header.View, "error", err)
			node.body = bodyInvalid
		}
	}
	return node.body == bodyValid
}

// checkVotedProposal ends the current view if the block that this member voted for has an invalid body.
func (i *instance) checkVotedProposal() {
	current, startTime := &i.current, i.loop.Elapsed()
	if current.notarizeVote == nil || current.proposal.body != bodyUnchecked || current.view <= i.certificates.certifiedView {
		return
	}
	if !i.checkBody(current.proposal) {
		current.isRejected, current.isTimedOut = true, true
	}
	checkDuration := i.loop.Elapsed() - startTime
	checkDuration = checkDuration * referenceHeaderCount / time.Duration(max(len(current.proposal.Body.Headers), referenceHeaderCount))
	i.fitness.recordVote(current.voteDuration+checkDuration, i.parameters.RootInterval, i.Committee.Size())
}

// admitCertificate adds a valid certificate, but holds back a notarization until its block's body is checked.
func (i *instance) admitCertificate(certificate *Certificate) {
	if certificate.Kind != protocol.RootNotarize || !i.isMember {
		i.addCertificate(certificate)
		return
	}
	for _, node := range []*treeNode{i.current.proposal, i.earlyProposals[certificate.View]} {
		if node != nil && node.hash == certificate.Hash {
			i.blocks.add(node)
		}
	}
	if node := i.blocks.nodes[certificate.Hash]; node != nil && node.body == bodyValid {
		i.addCertificate(certificate)
	} else if i.certificates.isNew(certificate.Statement) {
		i.certificates.held[certificate.View] = certificate
	}
}

// releaseNotarizations adds the held notarizations whose blocks are valid, and requests the missing blocks.
func (i *instance) releaseNotarizations() {
	for _, view := range slices.Sorted(maps.Keys(i.certificates.held)) {
		notarization := i.certificates.held[view]
		if chain := i.getChain(notarization.Hash); chain != nil && i.checkBody(chain[len(chain)-1]) {
			delete(i.certificates.held, view)
			i.addCertificate(notarization)
		}
	}
}
