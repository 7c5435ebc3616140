package scale

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// maxInboxBytes bounds the messages that wait for one loop. A machine that is too slow drops the rest.
const maxInboxBytes = 2 << 20

// timedLoop is an event loop whose callbacks wait for the machine's CPU.
type timedLoop struct {
	host.Host
	machine    *machine
	process    *hosttest.Node
	thread     thread
	inboxBytes int
}

func newTimedLoop(m *machine) *timedLoop {
	return &timedLoop{Host: m.node.NewLoop(), machine: m, process: m.node, thread: thread{processor: m.processor, isLoop: true}}
}

func (l *timedLoop) runCallback(callback func()) {
	l.thread.runCallback(func() {
		if l.process.IsRunning() {
			callback()
		}
	})
}

// getUnpaidTime advances the clocks inside a callback, so that a validator can measure its own speed.
func (l *timedLoop) getUnpaidTime() time.Duration {
	if p := l.machine.processor; p.current != nil {
		return p.scaleTime(p.current.unpaidTime)
	}
	return 0
}

// Now implements host.Host.
func (l *timedLoop) Now() protocol.Timestamp {
	return hosttest.StartTime.Add(l.machine.world.Elapsed() + l.getUnpaidTime())
}

// Elapsed implements host.Host.
func (l *timedLoop) Elapsed() time.Duration { return l.Host.Elapsed() + l.getUnpaidTime() }

// After implements host.Host.
func (l *timedLoop) After(delay time.Duration, callback func()) (cancel func()) {
	cancelTimer := l.Host.After(delay+l.getUnpaidTime(), func() {
		l.runCallback(func() {
			if callback != nil {
				callback()
			}
		})
	})
	return func() {
		callback = nil
		cancelTimer()
	}
}

// Post implements host.Host.
func (l *timedLoop) Post(callback func()) {
	l.postEvent(func() { l.runCallback(callback) })
}

func (l *timedLoop) postEvent(event func()) {
	l.machine.processor.runAfterWork(0, func() { l.Host.Post(event) })
}

// RunBackground implements host.Host.
func (l *timedLoop) RunBackground(work, done func()) {
	background := &thread{processor: l.machine.processor}
	l.postEvent(func() {
		background.runCallback(func() {
			work()
			l.Post(done)
		})
	})
}

// KeepConnected implements host.Host.
func (l *timedLoop) KeepConnected(group string, peers []protocol.ValidatorID) {
	l.machine.sessions.pinnedGroups[group] = slices.Clone(peers)
}

// Register implements host.Host.
func (l *timedLoop) Register(kind host.Kind, handler host.Handler) {
	l.Host.Register(kind, func(from protocol.ValidatorID, payload []byte) error {
		m := l.machine
		handleMessage := func() {
			if err := handler(from, payload); err != nil && m.refusal == nil {
				m.refusal = hosttest.HandlerError{From: from, To: m.id, Kind: kind, Err: err}
			}
		}
		if from == m.id {
			l.runCallback(handleMessage)
		} else if l.inboxBytes < maxInboxBytes {
			l.inboxBytes += len(payload)
			l.runCallback(func() {
				l.inboxBytes -= len(payload)
				m.processor.addWork(receiveCost + receivedByteCost*time.Duration(len(payload)))
				handleMessage()
			})
		}
		return nil
	})
}
