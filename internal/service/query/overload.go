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
	// maxBacklogAge is the default validity of a transfer. After an overload of that length, clients drain their backlog without
	// causing a queue, so the quiet time is that long too.
	maxBacklogAge = 30 * time.Second
	// maxHealthyQueueDuration bounds the total time with a queue in one queuePeriod. Clients keep their excess back at such a
	// queue, before any refusal or long wait at the leader.
	maxHealthyQueueDuration = 2 * time.Second
)

// overloadTracker holds each shard's latest queuePeriod. No header shows the payments that wait in clients, so a single
// root state cannot tell (journal/bugs/bug-scale4-2-healthy-while-payments-wait.md).
type overloadTracker map[protocol.ShardID]queuePeriod

// queuePeriod is a series of root states with refusals, long waits or a queue older than a round, until a quiet time without them.
type queuePeriod struct {
	startTime, endTime protocol.Timestamp
	queueDuration      time.Duration
	isOverload         bool
}

func (t overloadTracker) observeRoot(root *rootchain.State) {
	maxWait, round := max(maxHealthyWait, root.Parameters.LeaderTimeout*3/2), root.Parameters.RootInterval
	for index, record := range root.ListOpenShards() {
		shard, load := protocol.ShardID(index), &record.Head.Load
		queueAge, wait := time.Duration(load.QueueAgeMillis)*time.Millisecond, time.Duration(load.CommitP99Millis)*time.Millisecond
		if queueAge > 0 {
			wait = max(wait, queueAge+root.Timestamp.Sub(record.Head.Timestamp))
		}
		isOverload := load.RefusalRate > 0 || wait > maxWait
		if !isOverload && queueAge <= round {
			continue
		}
		period := t[shard]
		if root.Timestamp >= period.endTime {
			period = queuePeriod{startTime: root.Timestamp}
		}
		period.queueDuration += round
		period.isOverload = period.isOverload || isOverload || period.queueDuration > maxHealthyQueueDuration
		if period.endTime = root.Timestamp.Add(overloadQuietTime); root.Timestamp.Sub(period.startTime) >= maxBacklogAge {
			period.endTime = root.Timestamp.Add(maxBacklogAge)
		}
		t[shard] = period
	}
}

func (t overloadTracker) isOverloaded(root *rootchain.State, shard protocol.ShardID) bool {
	return t[shard].isOverload && root.Timestamp < t[shard].endTime
}
