package api

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
)

// clientBucketCount bounds the memory of a clientLimiter. Clients whose hashes collide share a bucket.
const clientBucketCount = 16384

// clientLimiter is a bounded.CostLimiter for any number of clients. It is safe for concurrent use.
type clientLimiter struct {
	seed      maphash.Seed
	startTime time.Time

	mutex   sync.Mutex
	buckets bounded.CostLimiter[uint64]
}

func newClientLimiter(burstCost time.Duration) *clientLimiter {
	return &clientLimiter{seed: maphash.MakeSeed(), startTime: time.Now(), buckets: bounded.CostLimiter[uint64]{BurstCost: burstCost}}
}

func (l *clientLimiter) getBucketIndex(client string) uint64 {
	return maphash.String(l.seed, client) % clientBucketCount
}

func (l *clientLimiter) addCost(client string, cost time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buckets.AddCost(l.getBucketIndex(client), cost, time.Since(l.startTime))
}

// admitCall adds cost and returns 0 if client is within its limit, and otherwise returns the time until it is.
func (l *clientLimiter) admitCall(client string, cost time.Duration) (retryDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, now := l.getBucketIndex(client), time.Since(l.startTime)
	if retryDelay = l.buckets.GetRetryDelay(index, now); retryDelay == 0 {
		l.buckets.AddCost(index, cost, now)
	}
	return retryDelay
}
