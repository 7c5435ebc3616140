package hardware

import (
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// cpuQuantum is the CPU time by which the process may run ahead of its limit. A sleep costs CPU time
// itself, so sleeping more often would consume a noticeable part of a low limit.
const cpuQuantum = 500 * time.Microsecond

// Reading the CPU clock is a system call, so a reading serves for clockInterval, and for leadClockInterval
// in the comparison with maxCPULead. The next reading charges the work in between.
const (
	clockInterval     = cpuQuantum / 4
	leadClockInterval = 50 * time.Millisecond
)

// maxCPULead is the unpaid CPU time at which peer connections and tasks with a reserved share wait too.
// It exceeds the longest background computation.
const maxCPULead = time.Second

// maxLeadDuration bounds the time in which the emulated CPU repays a lead. At 0.03 cores, maxCPULead alone
// would let a process exceed its limit by half for a minute.
const maxLeadDuration = 5 * time.Second

// processor suspends goroutines while the process is ahead of the emulated CPU. They all resume
// together: with a timer for each, the wakeups alone would exhaust a low limit.
type processor struct {
	cores    float64 // 0 if unlimited
	schedule pacer
	timers   *realtime.Timers

	mutex     sync.Mutex
	cpuTime   time.Duration // of the process, at chargedAt
	chargedAt time.Time
	resumed   chan struct{} // closed at the end of the current suspension; nil if there is none
}

// GetProcessCPUTime covers all threads, so it includes system calls and garbage collection.
func GetProcessCPUTime() time.Duration {
	var value unix.Timespec
	if err := realtime.ReadClock(unix.CLOCK_PROCESS_CPUTIME_ID, &value); err != nil {
		panic(fmt.Sprintf("hardware: read the process CPU clock: %v", err))
	}
	return time.Duration(value.Nano())
}

// getSuspension returns nil, or a channel that closes when the emulated CPU has finished the work that
// the process has done.
func (p *processor) getSuspension() <-chan struct{} {
	if p.cores == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed == nil && p.chargeLocked() {
		p.resumed = make(chan struct{})
	}
	return p.resumed
}

// endSuspension extends the suspension instead if running goroutines have done more work during it.
func (p *processor) endSuspension() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.chargeLocked() {
		close(p.resumed)
		p.resumed = nil
	}
}

// getBusyUntil returns when the emulated CPU finishes the work that the process has done, and the
// CPU time of that work.
func (p *processor) getBusyUntil(maxClockAge time.Duration) (end time.Time, cpuTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end = p.scheduleWorkLocked(maxClockAge)
	return end, p.cpuTime
}

// scheduleWorkLocked schedules the CPU time used since its last call, unless that was within maxClockAge,
// and returns when all work ends.
func (p *processor) scheduleWorkLocked(maxClockAge time.Duration) time.Time {
	now := time.Now()
	if now.Sub(p.chargedAt) < maxClockAge {
		return p.schedule.busyUntil
	}
	used := GetProcessCPUTime() - p.cpuTime
	// The work has just ended. With several threads it took less wall time than CPU time.
	start := now.Add(-min(used, now.Sub(p.chargedAt)))
	p.cpuTime, p.chargedAt = p.cpuTime+used, now
	return p.schedule.reserve(start, p.scaleTime(used))
}

// chargeLocked starts the timer for endSuspension and returns true if the process is too far ahead.
func (p *processor) chargeLocked() bool {
	backlog := time.Until(p.scheduleWorkLocked(clockInterval))
	if backlog < max(p.scaleTime(cpuQuantum), minSleep) {
		return false
	}
	p.timers.AfterFunc(backlog, p.endSuspension)
	return true
}

func (p *processor) getLeadDuration() time.Duration {
	return min(p.scaleTime(maxCPULead), maxLeadDuration)
}

func (p *processor) scaleTime(cpuTime time.Duration) time.Duration {
	return time.Duration(float64(cpuTime) / p.cores)
}
