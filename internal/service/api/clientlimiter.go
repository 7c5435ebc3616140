package api

import (
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
)

// clientLimiter is a bounded.CostLimiter on the real clock. It is safe for concurrent use.
type clientLimiter struct {
	startTime time.Time

	mutex   sync.Mutex
	buckets bounded.CostLimiter[string]
}

func newClientLimiter(burstCost time.Duration) *clientLimiter {
	return &clientLimiter{startTime: time.Now(), buckets: bounded.CostLimiter[string]{BurstCost: burstCost}}
}

func (l *clientLimiter) addCost(client string, cost time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buckets.AddCost(client, cost, time.Since(l.startTime))
}

// admitCall adds cost and returns 0 if client is within its limit, and otherwise returns the time until it is.
func (l *clientLimiter) admitCall(client string, cost time.Duration) (retryDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.startTime)
	if l.buckets.TryAddCost(client, cost, now) {
		return 0
	}
	return l.buckets.GetRetryDelay(client, now)
}
