package ingress

import (
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
)

const (
	// maxHintFactor bounds the growth of Event.RetryAfter.
	maxHintFactor = 16
	// minServedRate, per second, keeps a few refusals at an idle node from raising it.
	minServedRate = 64
)

// retryHints sets Event.RetryAfter. Independent clients share no window, so with a constant delay their resends would grow
// with their backlog, until the node did nothing but refuse. The delay therefore grows with the ratio of refusals to commits.
type retryHints struct {
	commits  rateCounter
	refusals [BusyNotExecutable + 1]rateCounter // By reason, so that one payer's flood delays no other's resend.
}

// observeEvent counts event. For a refusal, it returns the multiple of baseDelay after which to resend.
func (h *retryHints) observeEvent(event *Event, baseDelay, now time.Duration) time.Duration {
	switch {
	case event.Status == receipt.StatusCommitted:
		h.commits.addEvents(now, 1)
	case event.Status != receipt.StatusBusy:
	case event.BusyReason == BusyOverloaded, event.BusyReason == BusyPayerOverShare:
		refusals := &h.refusals[event.BusyReason]
		refusals.addEvents(now, 1)
		return baseDelay * time.Duration(min(1+refusals.getRate(now)/max(h.commits.getRate(now), minServedRate), maxHintFactor))
	default:
		return baseDelay
	}
	return 0
}
