package mempool

import (
	"maps"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// MaxRetryAfter bounds the time for which one refusal makes a member refuse other transfers.
	MaxRetryAfter = 2 * time.Second
	// maxBackoffPayers bounds a backoff's table. The leader refuses the transfers of further payers itself.
	maxBackoffPayers = 1024
)

// RefusalError is the error for a transfer that a leader has refused, or would refuse.
type RefusalError struct {
	Reason     Reason
	RetryAfter time.Duration
}

// Error implements error. It formats nothing, because an overloaded member returns many of them.
func (e *RefusalError) Error() string { return e.Reason.String() }

// Unwrap returns Reason.Err.
func (e *RefusalError) Unwrap() error { return e.Reason.Err() }

// backoff holds the retry hints of one shard's leader. Until they expire, a member refuses transfers
// itself, so that excess load reaches neither its signature check nor the leader.
type backoff struct {
	endTime       time.Duration // for all payers
	payerEndTimes map[protocol.Address]time.Duration
}

func (b *backoff) addRefusal(payer protocol.Address, refusal Refusal, now time.Duration) {
	switch endTime := now + refusal.RetryAfter; {
	case refusal.Reason == ReasonOverloaded:
		b.endTime = endTime
	case refusal.Reason == ReasonPayerOverShare && len(b.payerEndTimes) < maxBackoffPayers:
		if b.payerEndTimes == nil {
			b.payerEndTimes = make(map[protocol.Address]time.Duration)
		}
		b.payerEndTimes[payer] = endTime
	}
}

func (b *backoff) removeExpired(now time.Duration) {
	maps.DeleteFunc(b.payerEndTimes, func(_ protocol.Address, endTime time.Duration) bool { return endTime <= now })
}

func (b *backoff) checkPayer(payer protocol.Address, now time.Duration) error {
	if endTime := b.payerEndTimes[payer]; endTime > max(now, b.endTime) {
		return &RefusalError{ReasonPayerOverShare, endTime - now}
	}
	if b.endTime > now {
		return &RefusalError{ReasonOverloaded, b.endTime - now}
	}
	return nil
}
