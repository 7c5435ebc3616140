package api

import (
	"sync"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxRelayedBytes bounds the memory of the transfers that a gateway keeps to verify the events of batches and streams.
	// Each counts relayedTransferBytes, and relayedPaymentBytes for each payment.
	maxRelayedBytes      = 256 << 20
	relayedTransferBytes = 768
	relayedPaymentBytes  = 96
	relayRetryAfterMs    = 500
)

// relayQuota gives each shard an equal part of a limit, so that a stalled one delays no other. A client gets half of what
// other clients leave free of that part. It is safe for concurrent use.
type relayQuota struct {
	shardLimit int

	mutex       sync.Mutex
	shardBytes  []int
	clientBytes map[relayQuotaKey]int
}

type relayQuotaKey struct {
	client string
	shard  protocol.ShardID
}

func newRelayQuota(limit, shardCount int) *relayQuota {
	return &relayQuota{shardLimit: limit / shardCount, shardBytes: make([]int, shardCount), clientBytes: make(map[relayQuotaKey]int)}
}

// reserveBytes returns nil if byteCount exceeds the share of client. Otherwise the caller must call release once.
func (q *relayQuota) reserveBytes(client string, shard protocol.ShardID, byteCount int) (release func()) {
	key := relayQuotaKey{client, shard}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.clientBytes[key]+byteCount > q.shardLimit-q.shardBytes[shard]-byteCount {
		return nil
	}
	q.clientBytes[key] += byteCount
	q.shardBytes[shard] += byteCount
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.shardBytes[shard] -= byteCount
		if q.clientBytes[key] -= byteCount; q.clientBytes[key] == 0 {
			delete(q.clientBytes, key)
		}
	}
}
