package simplex

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// maxFirstProposals is the number of views whose proposals CheckConflict compares. Views without a proposal do
// not count, because one nullification skips up to a whole run.
const maxFirstProposals = 4 * protocol.RootRunLength

// SignedStatement is a proposal or a vote, with an unverified signature.
type SignedStatement struct {
	Statement Statement
	Signature []byte
}

// firstProposal is the first valid signature that arrived for a view.
type firstProposal struct {
	ProposalSignature
	isReported bool
	// isDecided is true once TakeUnadoptedProposals has seen a certificate that covers the view.
	isDecided bool
}

func (m *ProposalSignature) getSignedStatement() *SignedStatement {
	return &SignedStatement{m.Statement, m.Signature[:]}
}

func (c *Chain) verifyProposalSignature(signed *ProposalSignature) error {
	message := signed.GetMessage(c.config.Network, c.Epoch)
	if !crypto.VerifySignature(c.GetIdentity(c.GetLeader(signed.View.GetRun())), message, signed.Signature) {
		return fmt.Errorf("leader signature on root proposal of view %d: %w", signed.View, protocol.ErrInvalidSignature)
	}
	return nil
}

// CheckConflict records signed, and reports a leader that has signed two blocks for its view, once per view.
func (c *Chain) CheckConflict(signed *ProposalSignature) error {
	return c.compareProposal(signed, false)
}

// compareProposal takes isAdopted for the verified proposal on which this member votes. It replaces an earlier signature of
// another origin, with which a leader could otherwise hide a conflict.
func (c *Chain) compareProposal(signed *ProposalSignature, isAdopted bool) error {
	if signed.View == 0 || signed.View > GetRunEnd(c.GetHighestView()+1) {
		return nil
	}
	index, isFound := slices.BinarySearchFunc(c.firstProposals, signed.View, func(first *firstProposal, view protocol.View) int {
		return cmp.Compare(first.View, view)
	})
	if isFound && !c.firstProposals[index].ConflictsWith(signed.Statement) {
		if first := c.firstProposals[index]; isAdopted && first.Statement != signed.Statement {
			*first = firstProposal{ProposalSignature: *signed, isReported: first.isReported}
		}
		return nil
	}
	// No valid signature is verified twice, so a replay costs nothing.
	if isFound && c.firstProposals[index].isReported || !isFound && index == 0 && len(c.firstProposals) == maxFirstProposals {
		return nil
	}
	if !isAdopted {
		if err := c.verifyProposalSignature(signed); err != nil {
			return err
		}
	}
	if !isFound {
		c.firstProposals = slices.Insert(c.firstProposals, index, &firstProposal{ProposalSignature: *signed})
		c.firstProposals = c.firstProposals[max(len(c.firstProposals)-maxFirstProposals, 0):]
		return nil
	}
	first := c.firstProposals[index]
	first.isReported = true
	c.config.Application.ReportConflict(c.GetLeader(signed.View.GetRun()), c.Epoch, first.getSignedStatement(), signed.getSignedStatement())
	return nil
}

// TakeUnadoptedProposals returns, once each, the valid signatures of the proposals whose view has a notarization
// of another block, only a nullification, or a pruned certificate. Other members may hold a conflicting one.
func (c *Chain) TakeUnadoptedProposals() (unadopted []*ProposalSignature) {
	for _, first := range c.firstProposals {
		if first.isDecided {
			continue
		}
		certificate := cmp.Or(c.notarizations[first.View], c.findHeld(first.View), c.findNullification(first.View))
		first.isDecided = certificate != nil || first.View < c.FinalizedView
		if first.isDecided && (certificate == nil || certificate.Hash != first.Hash) {
			unadopted = append(unadopted, &first.ProposalSignature)
		}
	}
	return unadopted
}
