package query

import (
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxHealthyWait is the longest wait of a healthy committee's payments, unless the rounds are far above the default.
	maxHealthyWait = 3 * time.Second
	// overloadQuietTime is the time without refusals or a queue that ends an overload. Clients hold back their backlog, and open
	// their windows only gradually, so the leader's queue is empty for seconds while payments still wait.
	overloadQuietTime = 15 * time.Second
)

// overloadTracker holds the end of each shard's latest overload, in block time. No header shows the payments that wait in
// clients after a refusal, so a single root state cannot tell (journal/bugs/bug-scale4-2-healthy-while-payments-wait.md).
type overloadTracker map[protocol.ShardID]protocol.Timestamp

func (t overloadTracker) observeRoot(root *rootchain.State) {
	maxWait := max(maxHealthyWait, root.Parameters.LeaderTimeout*3/2)
	for index, record := range root.ListOpenShards() {
		shard, load := protocol.ShardID(index), &record.Head.Load
		queueAge, wait := time.Duration(load.QueueAgeMillis)*time.Millisecond, time.Duration(load.CommitP99Millis)*time.Millisecond
		if queueAge > 0 {
			wait = max(wait, queueAge+root.Timestamp.Sub(record.Head.Timestamp))
		}
		if load.RefusalRate > 0 || wait > maxWait || t.isOverloaded(root, shard) && queueAge > root.Parameters.RootInterval {
			t[shard] = root.Timestamp.Add(overloadQuietTime)
		}
	}
}

func (t overloadTracker) isOverloaded(root *rootchain.State, shard protocol.ShardID) bool {
	return root.Timestamp < t[shard]
}
