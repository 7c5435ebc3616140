package hardware

import "time"

// Task paces one event loop on the emulated CPU. The host runs a long computation at full speed, and the
// process pays for it afterwards. A slow machine would instead preempt it for other runnable goroutines,
// so a task with a reserved share of the CPU waits only for its own work. It is not thread-safe.
type Task struct {
	limiter *Limiter
	share   float64

	cpuTime   time.Duration // of the process, at resumedAt
	resumedAt time.Time
	busyUntil time.Time // when the reserved share has paid for the task's work
}

// NewTask returns a task for which share of the CPU, in [0, 1), is reserved.
func (l *Limiter) NewTask(share float64) *Task { return &Task{limiter: l, share: share} }

// Resume sleeps until the emulated machine could run the task again.
func (t *Task) Resume() {
	m := t.limiter.machine.Load()
	if m == nil || m.cpu.cores == 0 {
		return
	}
	if t.share == 0 {
		m.waitForCPU(nil)
		return
	}
	if resumed := m.cpu.getSuspension(); resumed != nil {
		m.sleepUntil(t.busyUntil, resumed)
		m.waitForCPULead(nil)
	}
	end, cpuTime := m.cpu.getBusyUntil(clockInterval)
	if end.Before(t.busyUntil) {
		t.busyUntil = end // An otherwise idle machine gives the task its whole CPU.
	}
	t.cpuTime, t.resumedAt = cpuTime, time.Now()
}

// Pause charges the task for the CPU time of the whole process since Resume, which is an upper bound.
func (t *Task) Pause() {
	if m := t.limiter.machine.Load(); m != nil && m.cpu.cores > 0 && !t.resumedAt.IsZero() {
		_, cpuTime := m.cpu.getBusyUntil(clockInterval)
		cost := m.cpu.scaleTime(cpuTime - t.cpuTime)
		if t.busyUntil.Before(t.resumedAt) {
			t.busyUntil = t.resumedAt
		}
		t.busyUntil = t.busyUntil.Add(time.Duration(float64(cost) / t.share))
	}
	t.resumedAt = time.Time{}
}
