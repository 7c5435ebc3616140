package simplex

import (
	"cmp"
	"errors"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// maxHeldCertificates bounds the certificates that do not connect to the chain. A member that is further behind depends on
// the application's synchronization.
const maxHeldCertificates = 16

// admitCertificate adds a valid certificate, but a member holds it until it connects to the applied block.
//
// After a revert has forked the chain, both branches have valid certificates of the same members. One of the lost branch would
// lead to a view that no block can reach. So a certificate for a block counts once that block descends from the applied one,
// and a nullification once it covers the current view.
func (c *Chain) admitCertificate(certificate *Certificate) {
	if proposal := c.proposals[certificate.View]; proposal != nil && proposal.hash == certificate.Hash {
		c.blocks.add(proposal)
	}
	if c.isConnected(certificate) {
		c.addCertificate(certificate)
	} else if c.isNew(certificate.Statement) {
		c.held = c.selectHeld(append(c.held, certificate))
	}
}

func (c *Chain) isConnected(certificate *Certificate) bool {
	if certificate.Kind == protocol.RootNullify {
		return !c.IsMember || certificate.View <= c.GetView()
	}
	node := c.blocks.nodes[certificate.Hash]
	return !c.IsMember || node != nil && node.isVerified
}

// isUseful reports whether admitCertificate would keep certificate. A member that is behind receives each one from many
// peers, and would never catch up if it verified those that it then drops.
func (c *Chain) isUseful(certificate *Certificate) bool {
	return c.isNew(certificate.Statement) &&
		(c.isConnected(certificate) || slices.Contains(c.selectHeld(append(slices.Clone(c.held), certificate)), certificate))
}

// selectHeld keeps the candidates that are nearest to the current view, so those of a lost chain displace no current one.
// It also keeps the highest of each kind, from which a member that is behind catches up.
func (s *CertificateStore) selectHeld(candidates []*Certificate) []*Certificate {
	getDistance := func(held *Certificate) protocol.View {
		return max(held.View, s.GetView()) - min(held.View, s.GetView())
	}
	slices.SortStableFunc(candidates, func(a, b *Certificate) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	for index := len(candidates) - 1; len(candidates) > maxHeldCertificates; index-- {
		farthest := candidates[index]
		if slices.ContainsFunc(candidates, func(held *Certificate) bool {
			return held != farthest && held.Kind == farthest.Kind && held.View >= farthest.View
		}) {
			candidates = slices.Delete(candidates, index, index+1)
		}
	}
	return candidates
}

// ReleaseCertificates adds the held certificates that have become connected, and drops those of a lost chain. It resets ListMissing.
func (c *Chain) ReleaseCertificates() {
	c.missing = nil
	for _, certificate := range slices.SortedStableFunc(slices.Values(c.held), func(a, b *Certificate) int { return cmp.Compare(a.View, b.View) }) {
		if certificate.View <= c.FinalizedView {
			continue // An earlier finalization has removed it.
		}
		isConnected, isLost := c.checkConnection(certificate)
		if isConnected || isLost {
			c.held = slices.DeleteFunc(c.held, func(held *Certificate) bool { return held == certificate })
		}
		if isConnected {
			c.addCertificate(certificate)
		}
	}
}

func (c *Chain) checkConnection(certificate *Certificate) (isConnected, isLost bool) {
	if certificate.Kind == protocol.RootNullify {
		if certificate.View > c.GetView() {
			c.addMissing(Request{Epoch: c.Epoch, View: certificate.View - 1})
		}
		return certificate.View <= c.GetView(), false
	}
	if _, _, err := c.blocks.getChain(certificate.Hash); errors.Is(err, errLostBlock) {
		c.config.Logger.Warn("ignoring a root certificate of another chain", "epoch", c.Epoch, "view", certificate.View, "error", err)
		return false, true
	}
	return c.findPath(certificate.Hash) != nil, false
}

// GetHighestView returns the highest view that a certificate covers, held ones included. It is only an upper bound.
func (s *CertificateStore) GetHighestView() protocol.View {
	return max(s.CertifiedView, SummarizeCertificates(s.held).CertifiedView)
}

// IsBehindFinalization reports whether a finalization is known whose block is not applied.
func (c *Chain) IsBehindFinalization() bool {
	return max(c.FinalizedView, SummarizeCertificates(c.held).FinalizedView) > c.GetAppliedView()
}

// IsOpen reports whether view is the current one or the next of its run, or would be with some held certificate.
func (s *CertificateStore) IsOpen(view protocol.View) bool {
	isOpenAfter := func(certifiedView protocol.View) bool {
		return view > certifiedView && view <= min(certifiedView+2, GetRunEnd(certifiedView+1))
	}
	return isOpenAfter(s.CertifiedView) || view > s.CertifiedView && slices.ContainsFunc(s.held, func(held *Certificate) bool {
		return isOpenAfter(SummarizeCertificates([]*Certificate{held}).CertifiedView)
	})
}

// HasCertificate reports whether a certificate covers view, held ones included.
func (s *CertificateStore) HasCertificate(view protocol.View) bool {
	return view <= s.CertifiedView || s.findHeld(view) != nil
}

func (s *CertificateStore) findHeld(view protocol.View) *Certificate {
	if index := slices.IndexFunc(s.held, func(held *Certificate) bool { return held.View == view }); index >= 0 {
		return s.held[index]
	}
	return nil
}
