package query

import (
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// ScanTimer calls Scan every scanInterval while there is work, so an idle node sets no timer.
type ScanTimer struct {
	Loop        host.Host
	Scan        func() (hasWork bool)
	isScheduled bool
}

// Schedule starts the timer unless it is running.
func (t *ScanTimer) Schedule() {
	if t.isScheduled {
		return
	}
	t.isScheduled = true
	t.Loop.After(scanInterval, func() {
		t.isScheduled = false
		if t.Scan() {
			t.Schedule()
		}
	})
}

// taskQueue runs one task's background work at a time, which limits that work to one core. It shares that core
// equally among peers.
type taskQueue struct {
	run       func(t *task, done func()) // Must call done later, on the loop.
	tasks     bounded.FairQueue[protocol.ValidatorID, *task]
	isRunning bool
}

func (q *taskQueue) push(t *task) {
	q.tasks.Push(t.peer, t, 1)
	if !q.isRunning {
		q.runNext()
	}
}

func (q *taskQueue) runNext() {
	for q.isRunning = false; !q.isRunning && q.tasks.GetTotalWeight() > 0; {
		next := q.tasks.Pop()
		if q.isRunning = !next.isDone; q.isRunning {
			q.run(next, q.runNext)
		}
	}
}
