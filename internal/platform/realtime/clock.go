package realtime

import (
	"sync"
	"time"
)

const (
	// StepConfirmationTime is how long a step of the wall clock must last before a Clock follows it.
	StepConfirmationTime = time.Minute
	// maxImmediateStep covers the corrections of a time daemon. A wrong one delays blocks by as much.
	maxImmediateStep = time.Second
)

// Clock is the wall clock without its transient steps. Block time never decreases, so a network that followed a wrong
// forward step for one block would halt until that time. It is safe for concurrent use.
type Clock struct {
	startTime time.Time
	mutex     sync.Mutex
	filter    stepFilter
}

// NewClock returns a Clock that trusts the current wall time.
func NewClock() *Clock {
	now := time.Now()
	return &Clock{startTime: now, filter: stepFilter{origin: now.Round(0), suspendedTime: readSuspendedTime()}}
}

// Now returns the current time.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	return c.filter.filterTime(now.Round(0), now.Sub(c.startTime), readSuspendedTime)
}

type stepFilter struct {
	origin        time.Time     // The accepted wall time at monotonic time 0.
	suspendedTime time.Duration // Of the machine, as far as origin includes it.
	hasStep       bool
	stepStart     time.Duration // Monotonic.
}

func (f *stepFilter) filterTime(wall time.Time, elapsed time.Duration, readSuspendedTime func() time.Duration) time.Time {
	isStep := func() bool { return wall.Sub(f.origin.Add(elapsed)).Abs() > maxImmediateStep }
	if isStep() { // The monotonic clock stands still while the machine is suspended.
		total := readSuspendedTime()
		f.origin, f.suspendedTime = f.origin.Add(total-f.suspendedTime), total
	}
	if !f.hasStep {
		f.stepStart = elapsed
	}
	if f.hasStep = isStep() && elapsed-f.stepStart < StepConfirmationTime; !f.hasStep {
		f.origin = wall.Add(-elapsed)
	}
	return f.origin.Add(elapsed)
}
