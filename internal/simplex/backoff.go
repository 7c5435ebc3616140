package simplex

import "time"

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
}

func newBackoff(baseTimeout time.Duration) backoff {
	return backoff{baseTimeout: baseTimeout, timeout: baseTimeout}
}

// recordTimeout accounts for an expired view. hasProposal means that it had a valid proposal.
func (b *backoff) recordTimeout(hasProposal bool) {
	b.timeoutCount++
	if hasProposal || b.timeoutCount > toleratedTimeouts {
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
	b.timeoutCount, b.skipCount = 0, 0
	b.timeout = min(b.timeout, max(b.baseTimeout, b.timeout*3/4, 3*viewDuration))
}

func (b *backoff) doubleTimeout() { b.timeout = min(2*b.timeout, maxTimeoutFactor*b.baseTimeout) }
