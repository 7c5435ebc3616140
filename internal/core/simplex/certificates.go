package simplex

import (
	"maps"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// GetRunEnd returns the last view of the run that holds view.
func GetRunEnd(view protocol.View) protocol.View {
	return protocol.View(view.GetRun()) * protocol.RootRunLength
}

// CertificateStore holds the verified certificates from the highest finalization on. Only a quorum
// can add an entry, and each finalization removes the earlier ones.
type CertificateStore struct {
	// notarizations also holds the highest finalization, which implies a notarization.
	notarizations map[protocol.View]*Certificate
	// nullifications holds, for each run, the nullification that covers the most views.
	nullifications map[uint64]*Certificate
	// held holds the certificates that count for no progress yet (held.go).
	held []*Certificate
	Progress
}

// Progress summarizes a set of certificates.
type Progress struct {
	FinalizedView protocol.View
	NotarizedView protocol.View
	// CertifiedView is the highest view that any certificate covers.
	CertifiedView protocol.View
}

// SummarizeCertificates returns the progress that certificates claim.
func SummarizeCertificates(certificates []*Certificate) (progress Progress) {
	for _, certificate := range certificates {
		progress.includeCertificate(certificate)
	}
	return progress
}

// GetView returns the current view: the first one that no certificate covers.
func (p *Progress) GetView() protocol.View { return p.CertifiedView + 1 }

func (p *Progress) includeCertificate(certificate *Certificate) {
	if certificate.Kind == protocol.RootNullify {
		p.CertifiedView = max(p.CertifiedView, GetRunEnd(certificate.View))
		return
	}
	p.CertifiedView = max(p.CertifiedView, certificate.View)
	p.NotarizedView = max(p.NotarizedView, certificate.View)
	if certificate.Kind == protocol.RootFinalize {
		p.FinalizedView = max(p.FinalizedView, certificate.View)
	}
}

func newCertificateStore() *CertificateStore {
	return &CertificateStore{
		notarizations:  map[protocol.View]*Certificate{},
		nullifications: map[uint64]*Certificate{},
	}
}

// isNew reports whether a certificate for statement would add information.
func (s *CertificateStore) isNew(statement Statement) bool {
	switch {
	case statement.View <= s.FinalizedView || slices.ContainsFunc(s.held, func(held *Certificate) bool { return held.Statement == statement }):
		return false
	case statement.Kind == protocol.RootNotarize:
		return s.notarizations[statement.View] == nil
	case statement.Kind == protocol.RootNullify:
		return s.findNullification(statement.View) == nil
	default:
		return statement.Kind == protocol.RootFinalize
	}
}

// add stores a certificate for which isNew holds.
func (s *CertificateStore) add(certificate *Certificate) {
	s.includeCertificate(certificate)
	if certificate.Kind == protocol.RootNullify {
		s.nullifications[certificate.View.GetRun()] = certificate
		return
	}
	s.notarizations[certificate.View] = certificate
	if certificate.Kind == protocol.RootFinalize {
		maps.DeleteFunc(s.notarizations, func(view protocol.View, _ *Certificate) bool { return view < s.FinalizedView })
		maps.DeleteFunc(s.nullifications, func(_ uint64, old *Certificate) bool { return old.View < s.FinalizedView })
		s.held = slices.DeleteFunc(s.held, func(held *Certificate) bool { return held.View <= s.FinalizedView })
	}
}

// isNotarized reports whether the block with hash is known to be notarized in view.
func (s *CertificateStore) isNotarized(view protocol.View, hash protocol.Hash) bool {
	notarization := s.notarizations[view]
	return notarization != nil && notarization.Hash == hash
}

// findNullification returns a nullification that covers view, or nil.
func (s *CertificateStore) findNullification(view protocol.View) *Certificate {
	if nullification := s.nullifications[view.GetRun()]; nullification != nil && nullification.View <= view {
		return nullification
	}
	return nil
}

// GetHighest returns the certificates that prove the store's progress.
func (s *CertificateStore) GetHighest() []*Certificate {
	highest := []*Certificate{
		s.notarizations[s.FinalizedView], s.notarizations[s.NotarizedView], s.findNullification(s.CertifiedView),
	}
	return slices.DeleteFunc(slices.Compact(highest), func(certificate *Certificate) bool { return certificate == nil })
}

// GetJustification returns the certificates that allow a block of view to extend parentView: the
// nullifications of all views between them, and the parent's notarization. It returns the newest
// that fit in a message, and the highest view whose certificate is missing, or 0.
func (s *CertificateStore) GetJustification(view, parentView protocol.View) (certificates []*Certificate, missingView protocol.View) {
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

// GetHistory returns the contiguous certificates at and below view that fit in a message, or the
// finalization that makes them obsolete.
func (s *CertificateStore) GetHistory(view protocol.View) []*Certificate {
	if view <= s.FinalizedView {
		return s.GetHighest()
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
