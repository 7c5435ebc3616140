package hosttest

import (
	"container/heap"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Node is one incarnation of a validator process.
type Node struct {
	connections
	world          *World
	id             protocol.ValidatorID
	startTime      time.Duration
	clockOffset    time.Duration
	logger         *slog.Logger
	handlers       map[host.Kind]host.Handler
	stopped        bool
	paused         bool
	deferredEvents []*event
	err            error
}

// StartNode starts a new incarnation of validator id, and crashes the previous one if it still runs.
func (w *World) StartNode(id protocol.ValidatorID) *Node {
	if previous := w.nodes[id]; previous != nil {
		previous.Crash()
	}
	w.nodes[id] = &Node{
		world:       w,
		id:          id,
		startTime:   w.elapsed,
		logger:      w.logger.With("validator", id),
		connections: connections{map[string][]protocol.ValidatorID{}, map[*Node]time.Duration{}, map[protocol.ValidatorID]bool{}, map[protocol.ValidatorID]bool{}},
		handlers:    map[host.Kind]host.Handler{},
	}
	return w.nodes[id]
}

// ID returns the validator that the node runs.
func (n *Node) ID() protocol.ValidatorID { return n.id }

// NewLoop adds an event loop to the node.
func (n *Node) NewLoop() host.Host {
	return &loop{node: n, world: n.world, random: newRandom(n.world.random.Uint64())}
}

// Crash stops the node permanently. Messages that it has already sent stay in flight.
func (n *Node) Crash() {
	n.stopped, n.deferredEvents = true, nil
	clear(n.handlers)
}

// IsRunning reports whether the node has neither crashed nor failed.
func (n *Node) IsRunning() bool { return !n.stopped }

// Pause defers the node's timers and inbound messages until Resume. Its clocks keep running.
func (n *Node) Pause() { n.paused = true }

// Resume queues the deferred events in their original order.
func (n *Node) Resume() {
	for _, deferred := range n.deferredEvents {
		heap.Push(&n.world.events, deferred)
	}
	n.paused, n.deferredEvents = false, nil
}

// SetClockOffset sets the difference between the node's wall clock and the world's.
func (n *Node) SetClockOffset(offset time.Duration) { n.clockOffset = offset }

// Err returns the error that stopped the node through Host.Fail, or nil.
func (n *Node) Err() error { return n.err }

// loop implements host.Host. Callbacks take no simulated time.
type loop struct {
	node   *Node
	world  *World
	random *rand.Rand
}

func (l *loop) Now() protocol.Timestamp {
	return convertToTimestamp(l.world.elapsed + l.node.clockOffset)
}

func (l *loop) ReadWallClock() protocol.Timestamp { return l.Now() }

func (l *loop) Elapsed() time.Duration { return l.world.elapsed - l.node.startTime }
func (l *loop) Random() *rand.Rand     { return l.random }
func (l *loop) Logger() *slog.Logger   { return l.node.logger }
func (l *loop) Post(callback func())   { l.world.schedule(l.node, 0, callback) }

func (l *loop) After(delay time.Duration, callback func()) (cancel func()) {
	timer := l.world.schedule(l.node, delay, callback)
	return func() { timer.callback = nil }
}

// RunBackground runs work and done as separate events, so a crash can fall between them.
func (l *loop) RunBackground(work, done func()) {
	l.After(l.world.drawDelay(l.world.backgroundDelay), func() {
		work()
		l.After(l.world.drawDelay(l.world.backgroundDelay), done)
	})
}

func (l *loop) Send(message host.Message, peers ...protocol.ValidatorID) {
	if !l.node.stopped {
		l.world.sendMessage(l.node.id, message, peers)
	}
}

func (l *loop) Register(kind host.Kind, handler host.Handler) {
	if l.node.handlers[kind] != nil {
		panic(fmt.Sprintf("validator %d registered message kind %#x twice", l.node.id, kind))
	}
	l.node.handlers[kind] = handler
}

func (l *loop) Fail(err error) {
	if !l.node.stopped {
		l.node.err = err
		l.node.Crash()
	}
}
