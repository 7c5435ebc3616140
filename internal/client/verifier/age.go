package verifier

import (
	"cmp"
	"context"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// CheckAge implements client.Client.CheckAge.
func (v *Verifier) CheckAge(asOf protocol.Timestamp) error {
	return receipt.CheckAge(asOf, protocol.NewTimestamp(time.Now()), v.maxAge)
}

// checkReadAge returns a StaleError unless a root block of time asOf proves the present at readTime.
//
// A MaxAge above the default is meant for a halt, and must not make a read settle for one lagging node while others are
// current. So a read accepts such an age only after it has asked several nodes, and prefers the newest of their answers.
func (v *Verifier) checkReadAge(ctx context.Context, asOf protocol.Timestamp, readTime time.Time) error {
	maxAge := v.maxAge
	if answers, isInRead := nodepool.FindStaleAnswers(ctx); isInRead {
		maxAge = cmp.Or(answers.MaxAge, maxAge)
		if answers.Count < nodepool.MaxRefusals-1 || answers.Count < nodepool.MaxProxyAttempts-1 && asOf < answers.Newest.AsOf {
			if err := receipt.CheckAge(asOf, protocol.NewTimestamp(readTime), maxAge); err != nil || asOf.Time().After(readTime) {
				return err
			}
			maxAge = min(maxAge, v.defaultMaxAge)
		}
	}
	return receipt.CheckAge(asOf, protocol.NewTimestamp(readTime), maxAge)
}

// IsCurrent implements nodepool.ChainView.
func (v *Verifier) IsCurrent() bool { return v.isTipRecent(v.maxAge) }

// ReportStale implements nodepool.ChainView.
func (v *Verifier) ReportStale(stale *receipt.StaleError) {
	if v.onStale != nil {
		v.onStale(stale)
	}
}
