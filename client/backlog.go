package client

import "time"

const (
	// A shard's queue drains by drainFactor times its arrivals in each scan, and at least by minDrainCount.
	drainFactor   = 3
	minDrainCount = 512
	// maxFIFOAge separates an outage from an overload. In order of arrival, no transfer waits much longer than
	// an outage lasted, but in an overload every transfer would wait until it expires.
	maxFIFOAge = 10 * time.Second
)

// sendBacklog starts the attempts that are due and within their limits. It reports whether any were due.
func (t *tracker) sendBacklog(now time.Time) bool {
	due := t.collectDue(now)
	for shard := range t.sender.shards {
		t.sender.shards[shard].hasQueue = false
	}
	for group, submissions := range due {
		progress, count := &t.sender.shards[group.shard], len(submissions)
		if group.kind == resendOrdinary || group.kind == resendQueued {
			count = min(count, progress.window.countFree())
		}
		switch {
		case group.kind != resendQueued:
			count = t.resends.reserveResends(group, count)
			t.resends.refundResends(group, count-t.sender.sendBatch(submissions[:count], now))
		case now.Sub(submissions[0].startTime) > maxFIFOAge:
			t.sender.sendBatch(submissions[len(submissions)-min(count, max(progress.arrivalCount, minDrainCount)):], now)
		default:
			count = min(count, max(drainFactor*progress.arrivalCount, minDrainCount))
			progress.hasQueue = t.sender.sendBatch(submissions[:count], now) < len(submissions)
		}
	}
	for shard := range t.sender.shards {
		t.sender.shards[shard].arrivalCount = 0
	}
	return len(due) > 0
}

// collectDue ends overdue attempts, and returns the submissions that need another, in order of arrival.
func (t *tracker) collectDue(now time.Time) map[resendGroup][]*submission {
	due, lapsed := make(map[resendGroup][]*submission), make([][]*submission, t.client.shardCount)
	addIfDue := func(s *submission) {
		if group := s.getResendGroup(); !s.isInFlight && !now.Before(s.dueTime) {
			due[group] = append(due[group], s)
		}
	}
	for _, s := range t.submissions {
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
		if len(submissions) > 0 && !t.sweeper.takeLapsed(t.ctx, t.client, t.sender.shards[shard].head, submissions, now) {
			for _, s := range submissions {
				addIfDue(s)
			}
		}
	}
	return due
}
