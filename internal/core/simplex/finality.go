package simplex

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxPendingFinalizations bounds the finalizations that wait for blocks. A member that is
	// further behind depends on the application's synchronization.
	maxPendingFinalizations = 32
	// pruneIntervalViews is the number of views whose final blocks share one fsync.
	pruneIntervalViews = 8
)

func (c *Chain) storeCertificate(certificate *Certificate) {
	c.add(certificate)
	if certificate.Kind != protocol.RootFinalize {
		return
	}
	c.finalizations = append(c.finalizations, certificate)
	if len(c.finalizations) > maxPendingFinalizations {
		c.blocks.pruneBelow(c.finalizations[0].View)
		c.finalizations = c.finalizations[1:]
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
	certified := &proof.Header
	if count := len(proof.Descendants); count > 0 {
		certified = &proof.Descendants[count-1]
	}
	c.addCertificate(&Certificate{Statement{protocol.RootFinalize, certified.View, certified.Hash()}, proof.Certificate})
	c.setApplied(newTreeNode(&protocol.RootBlock{Header: proof.Header}))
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
