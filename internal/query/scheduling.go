package query

import "github.com/salvora/salvora/internal/host"

// scanTimer calls scan every scanInterval while there is work, so an idle node sets no timer.
type scanTimer struct {
	loop        host.Host
	scan        func() (hasWork bool)
	isScheduled bool
}

func (t *scanTimer) schedule() {
	if t.isScheduled {
		return
	}
	t.isScheduled = true
	t.loop.After(scanInterval, func() {
		if t.isScheduled = false; t.scan() {
			t.schedule()
		}
	})
}

// taskQueue runs one task's background work at a time, which limits that kind of work to one core.
type taskQueue struct {
	run       func(t *task, done func()) // Must call done later, on the loop.
	tasks     []*task
	isRunning bool
}

func (q *taskQueue) push(t *task) {
	if q.tasks = append(q.tasks, t); !q.isRunning {
		q.runNext()
	}
}

func (q *taskQueue) runNext() {
	for q.isRunning = false; !q.isRunning && len(q.tasks) > 0; {
		next := q.tasks[0]
		q.tasks[0], q.tasks = nil, q.tasks[1:]
		if q.isRunning = !next.isDone; q.isRunning {
			q.run(next, q.runNext)
		}
	}
}
