package realtime

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// TimerResolution is the interval to whose multiples AfterFunc rounds a deadline up, so that timers share wakeups.
const TimerResolution = 2 * time.Millisecond

type timer struct {
	deadline time.Duration // since Timers.startTime
	callback func()
}

// Timers runs callbacks in order of their deadlines, from one alarm. A nil *Timers uses the runtime's timers
// instead, whose clock a test can control.
type Timers struct {
	startTime time.Time
	setAlarm  func(delay time.Duration)

	mutex  sync.Mutex
	timers []*timer // The earliest is last, so short timers move few others.
}

// GetProcessTimers returns the queue of the process, which like the runtime's timers is never closed.
var GetProcessTimers = sync.OnceValue(func() *Timers {
	now := time.Now()
	// Processes on one machine share timer interrupts if their deadlines are aligned.
	q := &Timers{startTime: now.Add(-time.Duration(now.UnixNano()) % TimerResolution)}
	q.setAlarm = newAlarm(q.runDueTimers)
	return q
})

// AfterFunc calls callback once delay has passed, unless cancel is called first. All callbacks share one
// goroutine, so they must not block. If delay is not positive, AfterFunc calls callback itself.
func (q *Timers) AfterFunc(delay time.Duration, callback func()) (cancel func()) {
	if delay <= 0 {
		callback()
		return func() {}
	}
	if q == nil {
		runtimeTimer := time.AfterFunc(delay, callback)
		return func() { runtimeTimer.Stop() }
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	deadline := time.Now().Add(delay).Add(TimerResolution - 1).Sub(q.startTime) // Sub saturates.
	t := &timer{deadline.Truncate(TimerResolution), callback}
	index := q.findDeadline(t.deadline)
	if q.timers = slices.Insert(q.timers, index, t); index == len(q.timers)-1 {
		q.updateAlarm()
	}
	return func() { q.removeTimer(t) }
}

// findDeadline returns the number of timers with a later deadline.
func (q *Timers) findDeadline(deadline time.Duration) int {
	return sort.Search(len(q.timers), func(index int) bool { return q.timers[index].deadline <= deadline })
}

func (q *Timers) updateAlarm() {
	if len(q.timers) > 0 {
		q.setAlarm(q.timers[len(q.timers)-1].deadline - time.Since(q.startTime))
	}
}

func (q *Timers) removeTimer(t *timer) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	start := q.findDeadline(t.deadline)
	if offset := slices.Index(q.timers[start:], t); offset >= 0 {
		if q.timers = slices.Delete(q.timers, start+offset, start+offset+1); start+offset == len(q.timers) {
			q.updateAlarm()
		}
	}
}

func (q *Timers) runDueTimers() {
	q.mutex.Lock()
	start := q.findDeadline(time.Since(q.startTime))
	var buffer [16]*timer
	due := append(buffer[:0], q.timers[start:]...)
	q.timers = slices.Delete(q.timers, start, len(q.timers))
	q.updateAlarm()
	q.mutex.Unlock()
	for _, t := range slices.Backward(due) {
		t.callback()
	}
}

// newRuntimeAlarm is newAlarm with a timer of the runtime.
func newRuntimeAlarm(onExpiry func()) (setAlarm func(delay time.Duration)) {
	alarm := time.NewTimer(time.Hour)
	go func() {
		for range alarm.C {
			onExpiry()
		}
	}()
	return func(delay time.Duration) { alarm.Reset(delay) }
}
