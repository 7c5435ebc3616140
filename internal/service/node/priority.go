package node

import (
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// priorityGate makes the other loops of a single-threaded process wait while the root loop has work.
// Go schedules goroutines without priorities, so they check it between their events.
type priorityGate struct {
	isEnabled atomic.Bool
	// reopened is nil while the gate is open. Only the root loop writes it.
	reopened atomic.Pointer[chan struct{}]
}

// closeIfEnabled reports whether the caller must call open.
func (g *priorityGate) closeIfEnabled() bool {
	if g.isEnabled.Load() && !g.isClosed() {
		g.reopened.Store(new(make(chan struct{})))
	}
	return g.isClosed()
}

func (g *priorityGate) isClosed() bool { return g.reopened.Load() != nil }

func (g *priorityGate) open() { close(*g.reopened.Swap(nil)) }

// waitUntilOpen reports false if timeout passes first.
func (g *priorityGate) waitUntilOpen(timers *realtime.Timers, timeout time.Duration) bool {
	reopened := g.reopened.Load()
	if reopened == nil {
		return true
	}
	expired := make(chan struct{})
	defer timers.AfterFunc(timeout, func() { close(expired) })()
	select {
	case <-*reopened:
		return true
	case <-expired:
		return false
	}
}
