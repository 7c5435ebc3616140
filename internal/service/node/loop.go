package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/internal/service/compute"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// A loop handles peer messages for as long as its latest timers and posted calls took, within these bounds. With
// less, a leader that builds large blocks would leave their votes in its inbox.
const (
	messageTimeSlice    = 5 * time.Millisecond
	maxMessageTimeSlice = 250 * time.Millisecond
)

// yieldInterval is the time between two checks of the priorityGate.
const yieldInterval = time.Millisecond

// loopGroup is what the event loops of one validator share.
type loopGroup struct {
	ctx        context.Context // canceled by Fail or by shutdown
	cancel     context.CancelCauseFunc
	transport  *transport.Transport
	traffic    *metrics.Peers
	limiter    *hardware.Limiter
	logger     *slog.Logger
	startTime  time.Time
	clock      *realtime.Clock
	loops      []*loop
	gate       priorityGate
	intake     *intake
	engine     compute.Cached
	goroutines sync.WaitGroup // the loops and their background work
}

func newLoopGroup(peers *transport.Transport, traffic *metrics.Peers, limiter *hardware.Limiter, logger *slog.Logger) *loopGroup {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &loopGroup{ctx: ctx, cancel: cancel, transport: peers, traffic: traffic, limiter: limiter, logger: logger, startTime: time.Now(), clock: realtime.NewClock(), intake: newIntake()}
}

// addLoop returns a loop that runs from start onwards.
func (g *loopGroup) addLoop(policy transport.OverflowPolicy) *loop {
	l := &loop{Engine: &g.engine, group: g, random: rand.New(rand.NewChaCha8(crypto.GenerateSeed())), wakeup: make(chan struct{}, 1)}
	l.inbox, l.task, l.activity = transport.NewInbox(policy, l.wake), g.limiter.NewTask(), g.intake.addLoop()
	g.loops = append(g.loops, l)
	return l
}

func (g *loopGroup) start() {
	for _, l := range g.loops {
		g.goroutines.Go(l.run)
	}
}

// stop returns when no callback or background work runs, so nothing writes to disk afterwards.
func (g *loopGroup) stop() {
	g.cancel(nil)
	g.goroutines.Wait()
}

// loop implements host.Host with one goroutine, the system clock and the peer transport.
type loop struct {
	compute.Engine
	group    *loopGroup
	inbox    *transport.Inbox
	task     *hardware.Task
	activity *loopActivity
	random   *rand.Rand
	wakeup   chan struct{}
	// workTime is the duration of the loop's calls since it last enabled preemption, up to measuredAt.
	workTime, measuredAt time.Duration
	hasPriority          bool
	nextYieldTime        time.Duration

	mutex  sync.Mutex
	posted []func() // bounded by its callers: timers, other loops and the API's request limits
}

var _ host.Host = (*loop)(nil)

// run handles messages before timers, so that a timeout that expired during a long callback does
// not overtake the queued message that would have canceled it.
func (l *loop) run() {
	var callbacks []func()
	var callbackTime time.Duration
	for {
		select {
		case <-l.wakeup:
		case <-l.group.ctx.Done():
			return
		}
		l.activity.markBusy()
		wakeupTime := l.Elapsed()
		holdsGate := l.hasPriority && l.group.gate.closeIfEnabled()
		l.task.HasPriority = holdsGate
		l.task.Resume()
		l.yieldToPriority()
		l.measuredAt = l.Elapsed()
		sliceEnd := l.measuredAt + min(messageTimeSlice+callbackTime+l.measuredAt-wakeupTime, maxMessageTimeSlice)
		for l.isRunning() && l.group.transport.Dispatch(l.inbox) {
			if l.measureWork(); l.measuredAt > sliceEnd {
				l.wake()
				break
			}
		}

		l.mutex.Lock()
		callbacks, l.posted = l.posted, callbacks[:0]
		l.mutex.Unlock()
		callbackStart := l.measuredAt
		for _, callback := range callbacks {
			if l.isRunning() {
				callback()
				l.measureWork()
			}
		}
		callbackTime = l.measuredAt - callbackStart
		clear(callbacks)
		l.task.Pause()
		if holdsGate {
			l.releaseGate()
		}
		if len(l.wakeup) == 0 {
			l.activity.markIdle()
		}
	}
}

// releaseGate opens the gate once an emulated CPU has finished this loop's work, unless more has arrived.
func (l *loop) releaseGate() {
	l.task.Resume()
	l.task.Pause()
	if len(l.wakeup) == 0 {
		l.group.gate.open()
	}
}

func (l *loop) yieldToPriority() {
	gate := &l.group.gate
	if l.hasPriority || !gate.isEnabled.Load() || l.Elapsed() < l.nextYieldTime {
		return
	}
	l.task.Pause()
	interval := yieldInterval
	if !gate.waitUntilOpen(l.group.limiter.Timers, rootnode.MaxPriorityDelay) {
		interval = rootnode.MaxPriorityDelay
	}
	l.task.Resume()
	l.measuredAt = l.Elapsed()
	l.nextYieldTime = l.measuredAt + interval
}

// measureWork enables preemption after each messageTimeSlice of work, so that a busy loop starves no goroutine.
func (l *loop) measureWork() {
	now := l.Elapsed()
	l.workTime, l.measuredAt = l.workTime+now-l.measuredAt, now
	if l.workTime >= messageTimeSlice {
		l.workTime = 0
		realtime.EnablePreemption()
	}
	l.yieldToPriority()
}

func (l *loop) isRunning() bool { return l.group.ctx.Err() == nil }

func (l *loop) wake() {
	l.activity.markBusy()
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

func (l *loop) Now() protocol.Timestamp { return protocol.NewTimestamp(l.group.clock.Now()) }

func (l *loop) ReadWallClock() protocol.Timestamp { return protocol.NewTimestamp(time.Now()) }

func (l *loop) Elapsed() time.Duration { return time.Since(l.group.startTime) }

func (l *loop) After(delay time.Duration, callback func()) (cancel func()) {
	isCanceled := false // The timer may have posted its call already.
	cancelTimer := l.group.limiter.Timers.AfterFunc(delay, func() {
		l.Post(func() {
			if !isCanceled {
				callback()
			}
		})
	})
	return func() {
		isCanceled = true
		cancelTimer()
	}
}

func (l *loop) Post(callback func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, callback)
	l.mutex.Unlock()
	l.wake()
}

func (l *loop) RunBackground(work, done func()) {
	l.group.goroutines.Go(func() {
		if !l.hasPriority {
			l.group.gate.waitUntilOpen(l.group.limiter.Timers, rootnode.MaxPriorityDelay)
		}
		if l.isRunning() {
			realtime.EnablePreemption()
			work()
			l.Post(done)
		}
	})
}

func (l *loop) Send(message host.Message, peers ...protocol.ValidatorID) {
	// A peer sees a result only when an emulated CPU would have computed it.
	l.task.Pause()
	l.task.Resume()
	if l.isRunning() {
		l.group.transport.Send(message, peers...)
	}
}

func (l *loop) Register(kind host.Kind, handler host.Handler) {
	l.group.transport.Register(kind, l.inbox, l.group.traffic.WrapHandler(kind, handler))
}

func (l *loop) KeepConnected(group string, peers []protocol.ValidatorID) {
	l.group.transport.KeepConnected(group, peers)
}

func (l *loop) Random() *rand.Rand { return l.random }

func (l *loop) Logger() *slog.Logger { return l.group.logger }

func (l *loop) Fail(err error) { l.group.cancel(err) }
