package simplex

import (
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	maxTimeoutFactor = 32
	// Absent leaders are no evidence of a slow network, up to this many between two finalizations.
	toleratedTimeouts = 2
	toleratedSkips    = 2 * lookaheadRuns
	// measuredViews spans several leaders, so that no single one determines the median view duration.
	measuredViews = 4 * protocol.RootRunLength
)

// backoff adapts the view timeout. It does not grow during a partition that stops the views.
type backoff struct {
	baseTimeout, timeout time.Duration
	// The counts of failed runs since the last finalization.
	timeoutCount, skipCount int
	// expiredView is the last view that timed out without raising the timeout, or 0.
	expiredView protocol.View
	// viewDurations holds the durations of the latest notarized views, newest first.
	viewDurations [measuredViews]time.Duration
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
// leader was alive and the timeout too short. One such run may be the fault of its leader alone.
func (b *backoff) recordArrival(view protocol.View) {
	if view == b.expiredView && b.timeoutCount > 1 {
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

// recordView accounts for a notarized view, and returns the time by which its leader was late.
func (b *backoff) recordView(duration time.Duration) (overrun time.Duration) {
	copy(b.viewDurations[1:], b.viewDurations[:])
	b.viewDurations[0] = duration
	return max(duration-b.timeout*3/8, 0)
}

// recordFinalization lowers the timeout by a quarter, but not below three times the latest view's duration,
// and keeps it above 3.5 times the median duration.
func (b *backoff) recordFinalization() {
	b.timeoutCount, b.skipCount, b.expiredView = 0, 0, 0
	lowered := min(b.timeout, max(b.baseTimeout, b.timeout*3/4, 3*b.viewDurations[0]))
	sorted := b.viewDurations
	slices.Sort(sorted[:])
	b.timeout = min(max(lowered, sorted[measuredViews/2-1]*7/2), maxTimeoutFactor*b.baseTimeout)
}

func (b *backoff) doubleTimeout() {
	b.timeout, b.expiredView = min(2*b.timeout, maxTimeoutFactor*b.baseTimeout), 0
}
