// Package realtime owns waiting on the real clock. Deterministic cores use the timers of host.Host instead.
//
// A validator wakes hundreds of times per second for microseconds of work. Each runtime timer and each ordinary system
// call also wakes the runtime's monitor thread twice, which AfterFunc and WrapConn avoid on Linux. That thread preempts
// goroutines, so their users call EnablePreemption before long work. journal/experiments/validator-cpu.md has the measurements.
package realtime

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
