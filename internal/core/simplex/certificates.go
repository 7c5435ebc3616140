package simplex

import (
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// certificateStore holds the verified certificates from the highest finalization on. Only a quorum
// can add an entry, and each finalization removes the earlier ones.
type certificateStore struct {
	// notarizations also holds the highest finalization, which implies a notarization.
	notarizations map[protocol.View]*Certificate
	// nullifications holds, for each run, the nullification that covers the most views.
	nullifications map[runNumber]*Certificate
	// held holds the notarizations whose blocks are not known to have valid bodies. They count for no progress.
	held map[protocol.View]*Certificate
	progress
}

// progress summarizes a set of certificates.
type progress struct {
	finalizedView protocol.View
	notarizedView protocol.View
	// certifiedView is the highest view that any certificate covers.
	certifiedView protocol.View
}

func (p *progress) includeCertificate(certificate *Certificate) {
	if certificate.Kind == protocol.RootNullify {
		p.certifiedView = max(p.certifiedView, getRunEnd(certificate.View))
		return
	}
	p.certifiedView = max(p.certifiedView, certificate.View)
	p.notarizedView = max(p.notarizedView, certificate.View)
	if certificate.Kind == protocol.RootFinalize {
		p.finalizedView = max(p.finalizedView, certificate.View)
	}
}

func newCertificateStore() *certificateStore {
	return &certificateStore{
		notarizations:  map[protocol.View]*Certificate{},
		nullifications: map[runNumber]*Certificate{},
		held:           map[protocol.View]*Certificate{},
	}
}

// isNew reports whether a certificate for statement would add information.
func (s *certificateStore) isNew(statement Statement) bool {
	switch {
	case statement.View <= s.finalizedView:
		return false
	case statement.Kind == protocol.RootNotarize:
		return s.notarizations[statement.View] == nil && s.held[statement.View] == nil
	case statement.Kind == protocol.RootNullify:
		return s.findNullification(statement.View) == nil
	default:
		return statement.Kind == protocol.RootFinalize
	}
}

// add stores a certificate for which isNew holds.
func (s *certificateStore) add(certificate *Certificate) {
	s.includeCertificate(certificate)
	if certificate.Kind == protocol.RootNullify {
		s.nullifications[getRun(certificate.View)] = certificate
		return
	}
	s.notarizations[certificate.View] = certificate
	if certificate.Kind == protocol.RootFinalize {
		maps.DeleteFunc(s.notarizations, func(view protocol.View, _ *Certificate) bool { return view < s.finalizedView })
		maps.DeleteFunc(s.nullifications, func(_ runNumber, old *Certificate) bool { return old.View < s.finalizedView })
		maps.DeleteFunc(s.held, func(view protocol.View, _ *Certificate) bool { return view <= s.finalizedView })
	}
}

// getHighestView returns the highest view that a certificate covers, held ones included.
func (s *certificateStore) getHighestView() protocol.View {
	return slices.Max(slices.AppendSeq([]protocol.View{s.certifiedView}, maps.Keys(s.held)))
}

// isNotarized reports whether the block with hash is known to be notarized in view.
func (s *certificateStore) isNotarized(view protocol.View, hash protocol.Hash) bool {
	notarization := s.notarizations[view]
	return notarization != nil && notarization.Hash == hash
}

// findNullification returns a nullification that covers view, or nil.
func (s *certificateStore) findNullification(view protocol.View) *Certificate {
	if nullification := s.nullifications[getRun(view)]; nullification != nil && nullification.View <= view {
		return nullification
	}
	return nil
}

// getHighest returns the certificates that prove the store's progress.
func (s *certificateStore) getHighest() []*Certificate {
	highest := []*Certificate{
		s.notarizations[s.finalizedView], s.notarizations[s.notarizedView], s.findNullification(s.certifiedView),
	}
	return slices.DeleteFunc(slices.Compact(highest), func(certificate *Certificate) bool { return certificate == nil })
}

// getJustification returns the certificates that allow a block of view to extend parentView: the
// nullifications of all views between them, and the parent's notarization. It returns the newest
// that fit in a message, and the highest view whose certificate is missing, or 0.
func (s *certificateStore) getJustification(view, parentView protocol.View) (certificates []*Certificate, missingView protocol.View) {
	for next := view - 1; next >= max(parentView, 1); {
		certificate := s.notarizations[parentView]
		if next > parentView {
			certificate = s.findNullification(next)
		}
		if certificate == nil {
			return certificates, next
		}
		if len(certificates) < maxMessageCertificates {
			certificates = append(certificates, certificate)
		}
		if next == parentView {
			break
		}
		// A nullification may also cover the parent's view, which needs its notarization regardless.
		next = max(certificate.View-1, parentView)
	}
	return certificates, 0
}

// getHistory returns the contiguous certificates at and below view that fit in a message, or the
// finalization that makes them obsolete.
func (s *certificateStore) getHistory(view protocol.View) []*Certificate {
	if view <= s.finalizedView {
		return s.getHighest()
	}
	var history []*Certificate
	for ; len(history)+2 <= maxMessageCertificates; view-- {
		notarization, nullification := s.notarizations[view], s.findNullification(view)
		if notarization == nil && nullification == nil {
			break
		}
		for _, certificate := range []*Certificate{notarization, nullification} {
			if certificate != nil && !slices.Contains(history, certificate) {
				history = append(history, certificate)
			}
		}
	}
	return history
}
