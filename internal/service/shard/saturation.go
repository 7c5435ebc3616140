package shard

import "time"

// idleWeight makes a member saturated only if blocks wait for it during over two thirds of the time.
const idleWeight = 2

// saturationMeter measures for how long a member has had blocks that wait only for its own execution. A leader can raise
// that time only by real work: a block without its parent does not count, and the idle time before a burst is subtracted.
type saturationMeter struct{ backlogTime, tickTime time.Duration }

// observeTick takes whether a block is executable at now. backlogTime stays within maxBacklogTime.
func (m *saturationMeter) observeTick(now time.Duration, hasBacklog bool, maxBacklogTime time.Duration) {
	elapsed := now - m.tickTime
	if !hasBacklog {
		elapsed *= -idleWeight
	}
	m.backlogTime, m.tickTime = min(max(m.backlogTime+elapsed, 0), maxBacklogTime), now
}
