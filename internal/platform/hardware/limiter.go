package hardware

import (
	"log/slog"
	"net"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// ReloadSignal makes a process read its limits file again. Its default action is to ignore it, so it
// cannot end a process that has not installed its handler yet.
const ReloadSignal = syscall.SIGWINCH

// Limiter enforces Limits on one process, by making goroutines sleep. Without limits, it has no
// timer and makes no system call. It is safe for concurrent use.
type Limiter struct {
	Timers  *realtime.Timers // Optional; set before the first use.
	self    protocol.ValidatorID
	machine atomic.Pointer[machine] // nil without limits
}

// NewLimiter returns a limiter without limits for the validator self.
func NewLimiter(self protocol.ValidatorID) *Limiter { return &Limiter{self: self} }

// setLimits applies valid limits at once, to open connections too.
func (l *Limiter) setLimits(limits Limits) {
	var next *machine
	if limits != (Limits{}) {
		next = newMachine(limits)
		next.cpu.timers = l.Timers
	}
	if previous := l.machine.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// WatchFile applies the limits file at path now and on each ReloadSignal. A reload of an invalid file
// is logged and changes nothing. stop removes all limits.
func (l *Limiter) WatchFile(path string, logger *slog.Logger) (stop func(), err error) {
	var current Limits
	applyFile := func() error {
		limits, err := ReadLimits(path)
		if err == nil && limits != current {
			current = limits
			l.setLimits(limits)
			logger.Info("hardware limits changed", "limits", limits)
		}
		return err
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, ReloadSignal) // Before the first read, so that no change is missed.
	if err := applyFile(); err != nil {
		signal.Stop(signals)
		return nil, err
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for range signals {
			if err := applyFile(); err != nil {
				logger.Warn("hardware limits are unchanged", "error", err)
			}
		}
	})
	return func() {
		signal.Stop(signals)
		close(signals)
		watcher.Wait()
		l.setLimits(Limits{})
	}, nil
}

// WrapConn applies the limits to a peer connection. getPeer reports false while the remote validator
// is unknown, and nothing is delayed until then.
func (l *Limiter) WrapConn(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) net.Conn {
	return l.newConn(conn, getPeer)
}

func (l *Limiter) newConn(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) *limitedConn {
	_, isDialed := getPeer()
	delayed := newDelayedConn(conn)
	delayed.timers = l.Timers
	return &limitedConn{delayedConn: delayed, limiter: l, getPeer: getPeer, isConnecting: isDialed}
}

// WrapListener applies the CPU and bandwidth limits, but no delay, to the connections of clients.
func (l *Limiter) WrapListener(listener net.Listener) net.Listener {
	return &limitedListener{Listener: listener, limiter: l}
}

type limitedListener struct {
	net.Listener
	limiter *Limiter
}

// Accept leaves connections in the kernel's backlog while the process is far ahead of its CPU limit.
func (l *limitedListener) Accept() (net.Conn, error) {
	if m := l.limiter.machine.Load(); m != nil {
		m.waitForCPULead(nil)
	}
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limited := l.limiter.newConn(conn, func() (protocol.ValidatorID, bool) { return 0, false })
	limited.isClient = true
	return limited, nil
}
