package query

import (
	"cmp"
	"slices"

	"github.com/salvora/salvora/internal/platform/host"
)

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
		t.isScheduled = false
		if t.scan() {
			t.schedule()
		}
	})
}

// taskQueue runs one task's background work at a time, which limits that kind of work to one core. It
// shares that core equally among requesters, by self-clocked fair queueing on the tasks' weights.
type taskQueue struct {
	run        func(t *task, done func()) // Must call done later, on the loop.
	tasks      []queuedTask               // Ascending by finishTag.
	finishTags map[requester]int          // Of each requester's last queued task.
	servedTag  int
	isRunning  bool
}

type queuedTask struct {
	*task
	finishTag int
}

func (q *taskQueue) push(t *task) {
	if q.finishTags == nil {
		q.finishTags = make(map[requester]int)
	}
	tag := max(q.finishTags[t.getRequester()], q.servedTag) + t.getWeight()
	index, _ := slices.BinarySearchFunc(q.tasks, tag, func(other queuedTask, tag int) int { return cmp.Or(cmp.Compare(other.finishTag, tag), -1) })
	q.finishTags[t.getRequester()], q.tasks = tag, slices.Insert(q.tasks, index, queuedTask{t, tag})
	if !q.isRunning {
		q.runNext()
	}
}

func (q *taskQueue) runNext() {
	for q.isRunning = false; !q.isRunning && len(q.tasks) > 0; {
		next := q.tasks[0]
		q.tasks[0], q.tasks, q.servedTag = queuedTask{}, q.tasks[1:], next.finishTag
		if q.finishTags[next.getRequester()] == next.finishTag {
			delete(q.finishTags, next.getRequester())
		}
		if q.isRunning = !next.isDone; q.isRunning {
			q.run(next.task, q.runNext)
		}
	}
}
