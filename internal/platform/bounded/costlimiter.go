package bounded

import (
	"cmp"
	"time"
)

// DefaultBurstCost is the default of CostLimiter.BurstCost.
const DefaultBurstCost = 4 * time.Second

// ByteCost is the cost of serving one byte of stored blocks. It allows 1 MB/s, so that votes keep their uplink.
const ByteCost = time.Microsecond

// CostLimiter limits each owner to one second of cost per second of a monotonic clock. The caller bounds the
// number of owners. The zero value is ready for use.
type CostLimiter[Owner comparable] struct {
	BurstCost time.Duration           // What an idle owner may cause at once; 0 selects 4 s.
	endTimes  map[Owner]time.Duration // When each owner's cost has elapsed.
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
	return l.GetRetryDelay(owner, now) > 0
}

// GetRetryDelay returns the time from now until owner is within its limit, or 0 if it already is.
func (l *CostLimiter[Owner]) GetRetryDelay(owner Owner, now time.Duration) time.Duration {
	return max(l.endTimes[owner]-now-cmp.Or(l.BurstCost, DefaultBurstCost), 0)
}

// CountOtherOwners returns the number of owners besides excluded whose cost has not elapsed at the time now.
func (l *CostLimiter[Owner]) CountOtherOwners(excluded Owner, now time.Duration) (count int) {
	for owner, endTime := range l.endTimes {
		if endTime <= now {
			delete(l.endTimes, owner)
		} else if owner != excluded {
			count++
		}
	}
	return count
}
