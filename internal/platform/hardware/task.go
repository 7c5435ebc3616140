package hardware

import "time"

// Task paces one event loop on the emulated CPU. The host runs a long computation at full speed, and the
// process pays for it afterwards. A slow machine would instead preempt it for other runnable goroutines,
// so a task waits only for its own work, at an equal share with every goroutine that waits for the CPU and
// with one more for background work. It is not thread-safe.
type Task struct {
	// HasPriority must be set only if the other tasks and the connections of WrapListener start no work while this
	// one runs. It then shares the CPU only with peers' handshakes and with a computation that was already in progress.
	HasPriority bool
	limiter     *Limiter

	cpuTime   time.Duration // of the process, at resumedAt
	resumedAt time.Time
	busyUntil time.Time // when its share has paid for the task's work
}

// NewTask returns the task of one event loop.
func (l *Limiter) NewTask() *Task { return &Task{limiter: l} }

// Resume sleeps until the emulated machine could run the task again.
func (t *Task) Resume() {
	m := t.limiter.machine.Load()
	if m == nil || m.cpu.cores == 0 {
		return
	}
	m.waiterCount.Add(1)
	if time.Until(t.busyUntil) >= minSleep { // A suspension costs a wakeup even if nothing waits for it.
		if resumed := m.cpu.getSuspension(); resumed != nil {
			m.sleepUntil(t.busyUntil, resumed)
		}
	}
	m.waitForCPULead(nil)
	m.waiterCount.Add(-1)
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
		sharerCount := 2 + m.handshakeCount.Load()
		if !t.HasPriority {
			sharerCount += m.waiterCount.Load()
		}
		t.busyUntil = t.busyUntil.Add(cost * time.Duration(sharerCount))
	}
	t.resumedAt = time.Time{}
}
