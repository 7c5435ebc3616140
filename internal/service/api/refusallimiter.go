package api

import (
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
)

const (
	// refusalCost is the time for which one invalid or refused transfer counts against its client. Such a
	// transfer costs a signature check and pays no fee.
	refusalCost = time.Millisecond
	// refusalBurstCost is the sum of refusalCost from which a client's submissions are refused unread.
	refusalBurstCost = 4 * ingress.MaxBatchTransfers * refusalCost
	// refusalBucketCount bounds a refusalLimiter. Clients whose hashes collide share a bucket.
	refusalBucketCount = 4096
)

// refusalLimiter bounds the rate at which a client submits transfers that no block can include. It is
// safe for concurrent use.
type refusalLimiter struct {
	seed      maphash.Seed
	startTime time.Time

	mutex   sync.Mutex
	buckets bounded.CostLimiter[uint64]
}

func newRefusalLimiter() *refusalLimiter {
	return &refusalLimiter{seed: maphash.MakeSeed(), startTime: time.Now(), buckets: bounded.CostLimiter[uint64]{BurstCost: refusalBurstCost}}
}

func (l *refusalLimiter) getBucketIndex(client string) uint64 {
	return maphash.String(l.seed, client) % refusalBucketCount
}

func (l *refusalLimiter) addCost(client string, cost time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buckets.AddCost(l.getBucketIndex(client), cost, time.Since(l.startTime))
}

func (l *refusalLimiter) chargeReport(client string, report *ingress.Report) {
	for index := range report.Events {
		if status := report.Events[index].Status; status == receipt.StatusInvalid || status == receipt.StatusRefused {
			l.addCost(client, refusalCost)
		}
	}
}

func (l *refusalLimiter) checkClient(client string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if delay := l.buckets.GetRetryDelay(l.getBucketIndex(client), time.Since(l.startTime)); delay > 0 {
		return fmt.Errorf("%w: client %s has sent over %d invalid or refused transfers per second; retry in %v",
			query.ErrBusy, client, time.Second/refusalCost, delay.Round(time.Millisecond))
	}
	return nil
}
