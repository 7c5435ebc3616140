package api

import (
	"sync"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxProxiedBytes bounds the memory of the transfers that a gateway keeps to verify the events of batches and streams.
	// Each counts proxiedTransferBytes, and proxiedPaymentBytes for each payment.
	maxProxiedBytes      = 256 << 20
	proxiedTransferBytes = 768
	proxiedPaymentBytes  = 96
	proxyRetryAfterMs    = 500
)

// proxyQuota gives each shard an equal part of a limit, so that a stalled one delays no other. A client gets half of what
// other clients leave free of that part. It is safe for concurrent use.
type proxyQuota struct {
	mutex  sync.Mutex
	limit  int
	shards []*bounded.Quota // Up to the highest shard that has been active.
}

func newProxyQuota(limit, shardCount int) *proxyQuota {
	q := &proxyQuota{limit: limit}
	q.growTo(shardCount)
	return q
}

func (q *proxyQuota) growTo(shardCount int) {
	for len(q.shards) < shardCount {
		q.shards = append(q.shards, bounded.NewQuota(0))
	}
	for _, part := range q.shards {
		part.SetCapacity(q.limit / shardCount)
	}
}

// reserveBytes returns nil if byteCount exceeds the share of client. Otherwise the caller must call release.
func (q *proxyQuota) reserveBytes(client string, shard protocol.ShardID, byteCount int) (release func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if int(shard) >= len(q.shards) {
		q.growTo(int(shard) + 1)
	}
	reservation, err := q.shards[shard].Reserve(byteCount, nil, uint64(getClientID(client)))
	if err != nil {
		return nil
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		reservation.Release()
	}
}
