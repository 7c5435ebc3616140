package node

import (
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A loop is behind once it has had work for maxBusyDuration, during which the API has taken maxBusyCalls calls.
	// Without those calls, the API is not the cause.
	maxBusyDuration = 50 * time.Millisecond
	maxBusyCalls    = 32
	// After maxIntakePause the API takes maxBusyCalls more calls, so that a client takes the node for slow and not for dead.
	maxIntakePause     = 250 * time.Millisecond
	intakePollInterval = 10 * time.Millisecond
)

// intake stops reading from clients while their calls keep an event loop behind. The node thus finishes the work that it
// has accepted, and its votes, before it takes more. Even a refusal costs most of a call, so only TCP can hold a flood back.
type intake struct {
	callCount atomic.Int64
	loops     []*loopActivity // Complete before the first connection.

	// turn makes the connections wait in a queue, because the sum of separate timeouts would grow with their number.
	turn          chan struct{}
	freeCallCount atomic.Int64 // The callCount up to which no read waits.
}

// loopActivity tells since when a loop has had work.
type loopActivity struct {
	intake *intake
	busy   atomic.Pointer[busyPeriod] // Nil while the loop is idle.
}

type busyPeriod struct {
	startTime      time.Time
	startCallCount int64
}

func newIntake() *intake { return &intake{turn: make(chan struct{}, 1)} }

func (i *intake) addLoop() *loopActivity {
	activity := &loopActivity{intake: i}
	i.loops = append(i.loops, activity)
	return activity
}

func (a *loopActivity) markBusy() {
	if a.busy.Load() == nil {
		a.busy.Store(&busyPeriod{time.Now(), a.intake.callCount.Load()})
	}
}

func (a *loopActivity) markIdle() { a.busy.Store(nil) }

func (a *loopActivity) isBehind() bool {
	period := a.busy.Load()
	return period != nil && a.intake.callCount.Load()-period.startCallCount >= maxBusyCalls && time.Since(period.startTime) >= maxBusyDuration
}

func (i *intake) countCalls(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		i.callCount.Add(1)
		next.ServeHTTP(writer, request)
	})
}

func (i *intake) isPaused() bool {
	return i.callCount.Load() >= i.freeCallCount.Load() && slices.ContainsFunc(i.loops, (*loopActivity).isBehind)
}

func (i *intake) waitForLoops() {
	if len(i.turn) == 0 && !i.isPaused() {
		return
	}
	i.turn <- struct{}{}
	defer func() { <-i.turn }()
	runtime.Gosched() // The previous connection's calls must count.
	for pause := time.Duration(0); i.isPaused(); pause += intakePollInterval {
		if pause >= maxIntakePause {
			i.freeCallCount.Store(i.callCount.Load() + maxBusyCalls)
			return
		}
		time.Sleep(intakePollInterval)
	}
}

// intakeListener accepts connections whose reads wait for an intake.
type intakeListener struct {
	net.Listener
	intake *intake
}

func (l *intakeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &intakeConn{Conn: conn, intake: l.intake}, nil
}

type intakeConn struct {
	net.Conn
	intake *intake
}

// Read waits after the system call, which may have blocked for long. It then holds back at most one buffer.
func (c *intakeConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		c.intake.waitForLoops()
	}
	return count, err
}
