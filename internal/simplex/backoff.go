package simplex

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	maxTimeoutFactor = 32
	// Absent leaders are no evidence of a slow network, up to this many between two finalizations.
	toleratedTimeouts = 2
	toleratedSkips    = 2 * lookaheadRuns
)

// backoff adapts the view timeout. It changes at most once per run, so it does not grow during a
// partition that stops the views.
type backoff struct {
	baseTimeout, timeout time.Duration
	// The counts of failed runs since the last finalization.
	timeoutCount, skipCount int
	// expiredView is the last view that timed out without raising the timeout, or 0.
	expiredView protocol.View
}

func newBackoff(baseTimeout time.Duration) backoff {
	return backoff{baseTimeout: baseTimeout, timeout: baseTimeout}
}

func (b *backoff) recordTimeout(view protocol.View) {
	b.timeoutCount++
	b.expiredView = view
	if b.timeoutCount > toleratedTimeouts {
		b.doubleTimeout()
	}
}

// recordArrival accounts for the proposal or notarization of view. If that view had expired, its
// leader was alive and the timeout too short.
func (b *backoff) recordArrival(view protocol.View) {
	if view == b.expiredView {
		b.doubleTimeout()
	}
}

// recordSkip accounts for a leader that sent no heartbeat.
func (b *backoff) recordSkip() {
	b.skipCount++
	if b.skipCount > toleratedSkips {
		b.doubleTimeout()
	}
}

// recordFinalization lowers the timeout by a quarter, but not below three times viewDuration.
func (b *backoff) recordFinalization(viewDuration time.Duration) {
	b.timeoutCount, b.skipCount, b.expiredView = 0, 0, 0
	b.timeout = min(b.timeout, max(b.baseTimeout, b.timeout*3/4, 3*viewDuration))
}

func (b *backoff) doubleTimeout() {
	b.timeout, b.expiredView = min(2*b.timeout, maxTimeoutFactor*b.baseTimeout), 0
}
