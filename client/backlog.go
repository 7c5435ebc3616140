package client

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// A shard's queue drains by drainFactor times its arrivals in each scan, and at least by minDrainCount.
	drainFactor   = 3
	minDrainCount = 512
	// maxFIFOAge separates an outage from an overload. In order of arrival, no transfer waits much longer than
	// an outage lasted, but in an overload every transfer would wait until it expires.
	maxFIFOAge = 10 * time.Second
	// spareDivisor makes the scans of one round fill a third of the unused part of a block.
	spareDivisor = 8
)

// sendBacklog starts the attempts that are due and within their limits. It reports whether any were due.
func (t *tracker) sendBacklog(now time.Time) bool {
	maps.DeleteFunc(t.overShareTimes, func(_ protocol.Address, refusalTime time.Time) bool { return now.Sub(refusalTime) > maxFIFOAge })
	due := t.collectDue(now)
	for shard := range t.sender.shards {
		t.sender.shards[shard].hasQueue = false
	}
	overloadCounts := make([]int, len(t.sender.shards)) // Of the groups that share each shard's spare capacity.
	for group, submissions := range due {
		if t.isOverloadBacklog(group, submissions, now) {
			overloadCounts[group.shard]++
		}
	}
	for group, submissions := range due {
		progress, count := &t.sender.shards[group.shard], len(submissions)
		if group.kind == resendOrdinary || group.kind == resendQueued {
			count = min(count, progress.window.countFree())
		}
		isOverload := t.isOverloadBacklog(group, submissions, now)
		if isOverload {
			count = min(count, max(countSpareCapacity(progress.head)/overloadCounts[group.shard], 1))
		}
		if group.kind != resendQueued {
			count = t.resends.reserveResends(group, count)
		}
		if isOverload {
			t.parkSubmissions(group, submissions[:len(submissions)-count])
			submissions = submissions[len(submissions)-count:]
		}
		if group.kind != resendQueued || isOverload {
			t.resends.refundResends(group, count-t.sender.sendBatch(submissions[:count], now))
		} else {
			count = min(count, max(drainFactor*progress.arrivalCount, minDrainCount))
			if t.sender.sendBatch(submissions[:count], now) < len(submissions) && group.payer == (protocol.Address{}) {
				progress.hasQueue = true
			}
		}
	}
	for shard := range t.sender.shards {
		t.sender.shards[shard].arrivalCount = 0
	}
	if len(t.parkedGroups) > 0 {
		t.unparked = slices.DeleteFunc(t.unparked, func(s *submission) bool { return s.isParked })
	}
	return len(due) > 0
}

func (t *tracker) isOverloadBacklog(group resendGroup, due []*submission, now time.Time) bool {
	isBusy := group.kind == resendQueued || group.kind == resendOrdinary && group.status == StatusBusy
	return isBusy && (t.parkedGroups[group] || now.Sub(due[0].startTime) > maxFIFOAge)
}

func (t *tracker) parkSubmissions(group resendGroup, submissions []*submission) {
	for _, s := range submissions {
		s.isParked = true
	}
	if len(submissions) > 0 {
		t.parkedGroups[group] = true
	}
}

// countSpareCapacity returns how many transfers of an overload's backlog one scan may resend after head, which
// may be nil. The whole backlog would keep the committee overloaded long after the load has dropped.
func countSpareCapacity(head *protocol.ShardHeader) int {
	if head == nil || head.Load.RefusalRate > 0 {
		return resendsPerScan
	}
	unusedCount := min(int(head.Load.BlockLimit), protocol.MaxBlockPayments) - int(head.TransferCount) - int(head.Load.QueuedPayments)
	return resendsPerScan + max(unusedCount, 0)/spareDivisor
}

// collectDue ends overdue attempts, and returns the submissions that need another, in order of arrival.
func (t *tracker) collectDue(now time.Time) map[resendGroup][]*submission {
	due, lapsed := make(map[resendGroup][]*submission), make([][]*submission, t.client.shardCount)
	addIfDue := func(s *submission) {
		if s.isInFlight || now.Before(s.dueTime) {
			return
		}
		group := s.getResendGroup()
		if group.kind == resendQueued && !t.overShareTimes[s.Payer].IsZero() {
			group.payer = s.Payer // No other payer waits behind its backlog.
		}
		due[group] = append(due[group], s)
	}
	for _, s := range t.unparked {
		s.isParked = false
		if s.isInFlight {
			t.sender.checkTimeout(s, now)
		}
		head := t.sender.shards[s.receipt.Shard].head
		if s.isLapsed = head != nil && s.ValidUntil < head.Timestamp; s.isLapsed && !s.wasSwept {
			lapsed[head.Shard] = append(lapsed[head.Shard], s)
		} else {
			addIfDue(s)
		}
	}
	for shard, submissions := range lapsed {
		if len(submissions) > 0 && t.sweeper.takeLapsed(t.ctx, t.client, t.sender.shards[shard].head, submissions, now) {
			t.parkSubmissions(submissions[0].getResendGroup(), submissions)
			continue
		}
		for _, s := range submissions {
			addIfDue(s)
		}
	}
	return due
}
