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

// firstProposal is the first signature that arrived for a view. It is verified only when it is used.
type firstProposal struct {
	ProposalSignature
	isReported bool
	// isDecided is true once TakeUnadoptedProposals has seen a certificate that covers the view.
	isDecided bool
}

func (m *ProposalSignature) getSignedStatement() *SignedStatement {
	return &SignedStatement{Statement{protocol.RootPropose, m.View, m.Hash}, m.Signature[:]}
}

func (c *Chain) verifyProposalSignature(signed *ProposalSignature) error {
	message := c.config.Network.RootMessage(protocol.RootPropose, c.Epoch, signed.View, signed.Hash)
	if !crypto.VerifySignature(c.GetIdentity(c.GetLeader(signed.View.GetRun())), message, signed.Signature) {
		return fmt.Errorf("leader signature on root proposal of view %d: %w", signed.View, protocol.ErrInvalidSignature)
	}
	return nil
}

// CheckConflict records signed, and reports a leader that has signed two blocks for its view, once per view.
func (c *Chain) CheckConflict(signed *ProposalSignature) error {
	if signed.View == 0 || signed.View > GetRunEnd(c.GetHighestView()+1) {
		return nil
	}
	index, isFound := slices.BinarySearchFunc(c.firstProposals, signed.View, func(first *firstProposal, view protocol.View) int {
		return cmp.Compare(first.View, view)
	})
	if !isFound {
		c.firstProposals = slices.Insert(c.firstProposals, index, &firstProposal{ProposalSignature: *signed})
		c.firstProposals = c.firstProposals[max(len(c.firstProposals)-maxFirstProposals, 0):]
		return nil
	}
	first := c.firstProposals[index]
	if first.isReported || first.ProposalSignature == *signed {
		return nil
	}
	if err := c.verifyProposalSignature(signed); err != nil {
		return err
	}
	if c.verifyProposalSignature(&first.ProposalSignature) != nil {
		c.firstProposals[index] = &firstProposal{ProposalSignature: *signed}
	} else if first.Hash != signed.Hash {
		first.isReported = true
		c.config.Application.ReportConflict(c.GetLeader(signed.View.GetRun()), c.Epoch, first.getSignedStatement(), signed.getSignedStatement())
	}
	return nil
}

// TakeUnadoptedProposals returns, once each, the valid signatures of the proposals whose view has a notarization
// of another block, or only a nullification. Other members may hold a conflicting one.
func (c *Chain) TakeUnadoptedProposals() (unadopted []*ProposalSignature) {
	for _, first := range c.firstProposals {
		if first.isDecided {
			continue
		}
		certificate := cmp.Or(c.notarizations[first.View], c.held[first.View], c.findNullification(first.View))
		first.isDecided = certificate != nil || first.View < c.FinalizedView
		if certificate != nil && certificate.Hash != first.Hash && c.verifyProposalSignature(&first.ProposalSignature) == nil {
			unadopted = append(unadopted, &first.ProposalSignature)
		}
	}
	return unadopted
}
