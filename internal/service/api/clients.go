package api

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
)

const (
	// refusalCost is the time for which one invalid or refused transfer counts against its client. Such a
	// transfer costs a signature check and pays no fee.
	refusalCost = time.Millisecond
	// maxRefusalDebt is the sum of refusalCost from which a client's submissions are refused unread.
	maxRefusalDebt = 4 * ingress.MaxBatchTransfers * refusalCost
	// debtBucketCount bounds a refusalLimiter. Clients whose hashes collide share a bucket.
	debtBucketCount = 4096
)

// getClient returns the client of a handler's context.
func getClient(ctx context.Context) string {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	return connlimit.IdentifyClient(call.Peer().Addr)
}

// clientSlots divides a number of concurrent uses among clients. One client gets at most half of what
// the others leave free. A few addresses can thus take all, so a reserve of half as many again serves the
// first use of each further client. It is safe for concurrent use.
type clientSlots struct {
	mutex        sync.Mutex
	quota        *bounded.Quota[string]
	useCounts    map[string]int
	reserveCount int
}

func newClientSlots(count int) *clientSlots {
	return &clientSlots{quota: bounded.NewQuota[string]("client", count), useCounts: make(map[string]int), reserveCount: count / 2}
}

// acquireSlot returns nil if the client at remoteAddress has used up its share.
func (s *clientSlots) acquireSlot(remoteAddress string) (release func()) {
	client := connlimit.IdentifyClient(remoteAddress)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needsReserve := s.quota.Reserve(client, 1) != nil
	if needsReserve {
		if s.useCounts[client] > 0 || s.reserveCount == 0 {
			return nil
		}
		s.reserveCount--
	}
	s.useCounts[client]++
	return sync.OnceFunc(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.useCounts[client]--; s.useCounts[client] == 0 {
			delete(s.useCounts, client)
		}
		if needsReserve {
			s.reserveCount++
		} else {
			s.quota.Release(client, 1)
		}
	})
}

// refusalLimiter bounds the rate at which a client submits transfers that no block can include. It is
// safe for concurrent use.
type refusalLimiter struct {
	seed      maphash.Seed
	startTime time.Time

	mutex sync.Mutex
	// debtEnds holds the time since startTime at which each bucket's debt has been repaid.
	debtEnds [debtBucketCount]time.Duration
}

func newRefusalLimiter() *refusalLimiter {
	return &refusalLimiter{seed: maphash.MakeSeed(), startTime: time.Now()}
}

// addDebt returns the client's debt, including cost.
func (l *refusalLimiter) addDebt(client string, cost time.Duration) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, end := time.Since(l.startTime), &l.debtEnds[maphash.String(l.seed, client)%debtBucketCount]
	*end = max(*end, now) + cost
	return *end - now
}

func (l *refusalLimiter) chargeReport(client string, report *ingress.Report) {
	for index := range report.Events {
		if status := report.Events[index].Status; status == receipt.StatusInvalid || status == receipt.StatusRefused {
			l.addDebt(client, refusalCost)
		}
	}
}

func (l *refusalLimiter) checkClient(client string) error {
	if debt := l.addDebt(client, 0); debt > maxRefusalDebt {
		return fmt.Errorf("%w: client %s has sent over %d invalid or refused transfers per second; retry in %v",
			query.ErrBusy, client, time.Second/refusalCost, (debt - maxRefusalDebt).Round(time.Millisecond))
	}
	return nil
}
