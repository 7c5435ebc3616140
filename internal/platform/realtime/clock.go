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
	startTime      time.Time
	mutex          sync.Mutex
	filter         stepFilter
	wasStepIgnored bool // At the latest ObserveBlockTime.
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

// RequireBlockTime makes c ignore a forward step of over StepConfirmationTime, however long it lasts, until ObserveBlockTime confirms it.
func (c *Clock) RequireBlockTime() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filter.needsBlockTime = true
}

// ObserveBlockTime takes the timestamp of each final block. It reports true once for each lasting step that c ignores.
func (c *Clock) ObserveBlockTime(blockTime time.Time) (isStepIgnored bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filter.blockTime = blockTime
	isStepIgnored, c.wasStepIgnored = c.filter.isStepIgnored && !c.wasStepIgnored, c.filter.isStepIgnored
	return isStepIgnored
}

type stepFilter struct {
	origin        time.Time     // The accepted wall time at monotonic time 0.
	suspendedTime time.Duration // Of the machine, as far as origin includes it.
	hasStep       bool
	stepStart     time.Duration // Monotonic.

	needsBlockTime, isStepIgnored bool
	blockTime                     time.Time // Of the latest final block.
	// backwardOffset is how far followed steps have put origin below its highest value.
	backwardOffset time.Duration
}

// isPlausible reports whether a lasting step from accepted to wall may be followed. If wall is wrong, that either halts the network for
// at most StepConfirmationTime, returns to a time that was accepted before, or replaces one that a final block has proved wrong.
func (f *stepFilter) isPlausible(accepted, wall time.Time) bool {
	return !f.needsBlockTime || wall.Sub(accepted) <= StepConfirmationTime+f.backwardOffset || wall.Sub(f.blockTime) <= StepConfirmationTime ||
		f.blockTime.Sub(accepted) > StepConfirmationTime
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
	isLasting := elapsed-f.stepStart >= StepConfirmationTime
	f.isStepIgnored = isLasting && !f.isPlausible(f.origin.Add(elapsed), wall)
	if f.hasStep = isStep() && !isLasting || f.isStepIgnored; !f.hasStep {
		f.backwardOffset = max(f.backwardOffset+f.origin.Add(elapsed).Sub(wall), 0)
		f.origin = wall.Add(-elapsed)
	}
	return f.origin.Add(elapsed)
}
