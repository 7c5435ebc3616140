package bounded

import "time"

// maxBurstCost is the cost that an idle owner may cause at once.
const maxBurstCost = 4 * time.Second

// CostLimiter limits each owner to one second of cost per second of a monotonic clock. The caller bounds the
// number of owners. The zero value is ready for use.
type CostLimiter[Owner comparable] struct {
	endTimes map[Owner]time.Duration // When each owner's cost has elapsed.
}

// AddCost charges owner at the time now.
func (l *CostLimiter[Owner]) AddCost(owner Owner, cost, now time.Duration) {
	if l.endTimes == nil {
		l.endTimes = make(map[Owner]time.Duration)
	}
	l.endTimes[owner] = max(l.endTimes[owner], now) + cost
}

// IsExceeded reports whether owner is over its limit at the time now.
func (l *CostLimiter[Owner]) IsExceeded(owner Owner, now time.Duration) bool {
	return l.endTimes[owner] > now+maxBurstCost
}
