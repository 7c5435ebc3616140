package bounded

import (
	"cmp"
	"maps"
	"time"
)

// DefaultBurstCost is the default of CostLimiter.BurstCost.
const DefaultBurstCost = 4 * time.Second

// ByteCost is the cost of serving one byte of stored blocks. It allows 1 MB/s, so that votes keep their uplink.
const ByteCost = time.Microsecond

// minScannedOwners is the number of owners below which AddCost removes none.
const minScannedOwners = 64

// CostLimiter limits each owner to one second of cost per second of a monotonic clock. It forgets the owners whose cost
// has elapsed. The zero value is ready for use.
type CostLimiter[Owner comparable] struct {
	BurstCost time.Duration           // What an idle owner may cause at once; 0 selects 4 s.
	endTimes  map[Owner]time.Duration // When each owner's cost has elapsed.
	keptCount int                     // The size of endTimes after the last removeIdleOwners.
}

// AddCost charges owner at the time now.
func (l *CostLimiter[Owner]) AddCost(owner Owner, cost, now time.Duration) {
	if l.endTimes == nil {
		l.endTimes = make(map[Owner]time.Duration)
	} else if len(l.endTimes) > 2*l.keptCount+minScannedOwners {
		l.removeIdleOwners(now)
	}
	l.endTimes[owner] = max(l.endTimes[owner], now) + cost
}

// AddSharedCost multiplies cost by the number of active owners, but charges at least minCost. All owners together then
// cause about one second of cost per second, in equal shares, and a new one is never refused.
func (l *CostLimiter[Owner]) AddSharedCost(owner Owner, cost, minCost, now time.Duration) (charged time.Duration) {
	l.removeIdleOwners(now)
	l.AddCost(owner, 0, now)
	charged = max(cost*time.Duration(len(l.endTimes)), minCost)
	l.AddCost(owner, charged, now)
	return charged
}

// TryAddCost charges owner and returns true, unless it is over its limit at the time now.
func (l *CostLimiter[Owner]) TryAddCost(owner Owner, cost, now time.Duration) bool {
	isAdmitted := !l.IsExceeded(owner, now)
	if isAdmitted {
		l.AddCost(owner, cost, now)
	}
	return isAdmitted
}

// IsExceeded reports whether owner is over its limit at the time now.
func (l *CostLimiter[Owner]) IsExceeded(owner Owner, now time.Duration) bool {
	return l.GetRetryDelay(owner, now) > 0
}

// GetRetryDelay returns the time from now until owner is within its limit, or 0 if it already is.
func (l *CostLimiter[Owner]) GetRetryDelay(owner Owner, now time.Duration) time.Duration {
	return max(l.endTimes[owner]-now-cmp.Or(l.BurstCost, DefaultBurstCost), 0)
}

func (l *CostLimiter[Owner]) removeIdleOwners(now time.Duration) {
	maps.DeleteFunc(l.endTimes, func(_ Owner, endTime time.Duration) bool { return endTime <= now })
	l.keptCount = len(l.endTimes)
}
