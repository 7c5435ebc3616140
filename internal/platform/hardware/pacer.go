package hardware

import (
	"sync"
	"time"
)

const (
	// minSleep is the resolution of the runtime's timers. A shorter wait is carried over to later work.
	minSleep = time.Millisecond
	// maxWakeupLag is the longest gap in the use of a resource that is attributed to a late timer.
	maxWakeupLag = 3 * time.Millisecond
)

// pacer is the schedule of one emulated resource, which serves work in order of arrival. Unlike a
// token bucket it earns no credit while idle, so an isolated request also takes its full time.
type pacer struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

// reserve schedules work of duration cost that arrived at start, and returns when it ends.
func (p *pacer) reserve(start time.Time, cost time.Duration) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if start.Sub(p.busyUntil) > maxWakeupLag {
		p.busyUntil = start
	}
	p.busyUntil = p.busyUntil.Add(cost)
	return p.busyUntil
}
