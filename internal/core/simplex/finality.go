package simplex

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// pruneIntervalViews is the number of views whose final blocks share one fsync.
const pruneIntervalViews = 8

func (c *Chain) storeCertificate(certificate *Certificate) {
	if c.add(certificate); certificate.Kind == protocol.RootFinalize && c.IsMember {
		c.finalizations = append(c.finalizations, certificate)
	}
}

// GetAppliedView returns the view of the last block that the application has finalized.
func (c *Chain) GetAppliedView() protocol.View { return c.blocks.applied.Header.View }

// IsClosed reports whether the epoch's closing block is applied.
func (c *Chain) IsClosed() bool { return c.blocks.applied.Header.Kind == protocol.RootClosing }

// DeliverFinalBlocks passes to the application each final block whose ancestors are present.
func (c *Chain) DeliverFinalBlocks() {
	for len(c.finalizations) > 0 && !c.IsClosed() {
		finalization := c.finalizations[0]
		path := c.findPath(finalization.Hash)
		if path == nil {
			return
		}
		next := path[1]
		proof := &protocol.RootProof{Header: next.Header, Certificate: finalization.Votes}
		for _, descendant := range path[2:] {
			proof.Descendants = append(proof.Descendants, descendant.Header)
		}
		c.setApplied(next)
		c.config.Application.Finalize(next.RootBlock, proof)
	}
}

// ObserveFinal accounts for a block of this epoch that the application has applied with a verified proof.
func (c *Chain) ObserveFinal(proof *protocol.RootProof) {
	if proof.Header.Height <= c.blocks.applied.Header.Height {
		return
	}
	finalization := ExtractFinalization(proof)
	c.held = slices.DeleteFunc(c.held, func(held *Certificate) bool { return held.Statement == finalization.Statement })
	c.addCertificate(finalization)
	c.setApplied(newTreeNode(&protocol.RootBlock{Header: proof.Header}))
}

// ExtractFinalization returns the certificate of proof, which it does not verify.
func ExtractFinalization(proof *protocol.RootProof) *Certificate {
	certified := &proof.Header
	if count := len(proof.Descendants); count > 0 {
		certified = &proof.Descendants[count-1]
	}
	return &Certificate{certified.GetStatement(protocol.RootFinalize), proof.Certificate}
}

func (c *Chain) setApplied(node *treeNode) {
	view := node.Header.View
	// Only the previous block is certain to be stored in the application.
	if stored := c.GetAppliedView(); c.IsMember && stored >= c.prunedView+pruneIntervalViews && c.config.Application.SyncFinalBlocks() {
		c.prunedView = stored
		c.config.Log.pruneBelow(c.Epoch, stored)
	}
	c.blocks.applied = node
	c.blocks.pruneBelow(view)
	c.finalizations = slices.DeleteFunc(c.finalizations, func(finalization *Certificate) bool { return finalization.View <= view })
}
