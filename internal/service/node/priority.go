package node

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// priorityGate makes the other loops and the client connections of a single-threaded process wait while the root loop
// has work. Go schedules goroutines without priorities, so they check it between their events.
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

// gatedListener accepts connections whose reads and writes yield to the root loop.
type gatedListener struct {
	net.Listener
	gate   *priorityGate
	timers *realtime.Timers
}

func (l *gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatedConn{Conn: conn, listener: l}, nil
}

// gatedConn waits after each system call, because TLS, parsing and the request handler run when it returns.
type gatedConn struct {
	net.Conn
	listener *gatedListener
	// timedOutAt is when a wait last reached rootnode.MaxPriorityDelay, or nil.
	timedOutAt atomic.Pointer[time.Time]
}

func (c *gatedConn) Read(buffer []byte) (int, error) {
	defer c.yieldToPriority()
	return c.Conn.Read(buffer)
}

func (c *gatedConn) Write(data []byte) (int, error) {
	defer c.yieldToPriority()
	return c.Conn.Write(data)
}

func (c *gatedConn) yieldToPriority() {
	if timedOutAt := c.timedOutAt.Load(); timedOutAt != nil && time.Since(*timedOutAt) < rootnode.MaxPriorityDelay {
		return
	}
	if !c.listener.gate.waitUntilOpen(c.listener.timers, rootnode.MaxPriorityDelay) {
		c.timedOutAt.Store(new(time.Now()))
	}
}
