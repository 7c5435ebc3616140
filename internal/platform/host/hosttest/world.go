// Package hosttest owns a seeded, single-threaded, discrete-event implementation of host.Host: a
// simulated clock and network on which protocol cores run. One seed always gives one trace.
package hosttest

import (
	"container/heap"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/salvora/salvora/protocol"
)

// StartTime is the wall clock of a new World.
const StartTime protocol.Timestamp = 1_800_000_000_000

// World holds the clock, the event queue and the network of one simulation. It is not thread-safe.
type World struct {
	outboundOnly    []protocol.ValidatorID
	random          *rand.Rand
	elapsed         time.Duration
	events          eventQueue
	eventCount      uint64
	nodes           map[protocol.ValidatorID]*Node
	getLink         func(Packet) Link
	backgroundDelay time.Duration
	logger          *slog.Logger
	trace           hash.Hash64
	handlerErrors   []HandlerError
	traffic         map[protocol.ValidatorID]*trafficByKind
}

// NewWorld returns a world without nodes in which every link is DefaultLink.
func NewWorld(seed uint64) *World {
	return &World{
		random:          newRandom(seed),
		nodes:           map[protocol.ValidatorID]*Node{},
		backgroundDelay: 2 * time.Millisecond,
		logger:          slog.New(slog.DiscardHandler),
		trace:           fnv.New64a(),
		traffic:         map[protocol.ValidatorID]*trafficByKind{},
	}
}

func newRandom(seed uint64) *rand.Rand {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.New(rand.NewChaCha8(key))
}

// Now returns the wall clock of a node without a clock offset.
func (w *World) Now() protocol.Timestamp { return convertToTimestamp(w.elapsed) }

func convertToTimestamp(elapsed time.Duration) protocol.Timestamp {
	return protocol.Timestamp(int64(StartTime) + elapsed.Milliseconds())
}

// Elapsed returns the simulated time since NewWorld.
func (w *World) Elapsed() time.Duration { return w.elapsed }

// Random returns the world's seeded generator, for the test's own choices.
func (w *World) Random() *rand.Rand { return w.random }

// SetLogger sets the logger of nodes that start later. The default discards everything.
func (w *World) SetLogger(logger *slog.Logger) { w.logger = logger }

// SetBackgroundDelay sets the upper limit of the random delay before, and again after, the work of a
// RunBackground call. The default is 2 ms.
func (w *World) SetBackgroundDelay(limit time.Duration) { w.backgroundDelay = limit }

// After runs callback after delay, outside every node.
func (w *World) After(delay time.Duration, callback func()) { w.schedule(nil, delay, callback) }

// RunFor runs all events of the next duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds, which it checks after each event. It returns false if
// timeout passes first.
func (w *World) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := w.elapsed + timeout
	for !condition() {
		if len(w.events) == 0 || w.events[0].time > deadline {
			w.elapsed = deadline
			return condition()
		}
		w.runEvent(heap.Pop(&w.events).(*event))
	}
	return true
}

// GetTraceHash returns a digest of every event that ran and every message that was sent.
func (w *World) GetTraceHash() uint64 { return w.trace.Sum64() }

func (w *World) runEvent(next *event) {
	w.elapsed = max(w.elapsed, next.time)
	switch {
	case next.callback == nil, next.node != nil && next.node.stopped:
	case next.node != nil && next.node.paused:
		next.node.deferredEvents = append(next.node.deferredEvents, next)
	default:
		w.recordTrace(next.sequence, nil)
		next.callback()
	}
}

func (w *World) recordTrace(identifier uint64, payload []byte) {
	var entry [20]byte
	binary.LittleEndian.PutUint64(entry[:], uint64(w.elapsed))
	binary.LittleEndian.PutUint64(entry[8:], identifier)
	binary.LittleEndian.PutUint32(entry[16:], crc32.ChecksumIEEE(payload))
	_, _ = w.trace.Write(entry[:]) // A hash.Hash never returns an error.
}

func (w *World) schedule(node *Node, delay time.Duration, callback func()) *event {
	w.eventCount++
	scheduled := &event{time: w.elapsed + max(delay, 0), sequence: w.eventCount, node: node, callback: callback}
	heap.Push(&w.events, scheduled)
	return scheduled
}

// drawDelay returns a uniform duration in [0, limit].
func (w *World) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

type event struct {
	time     time.Duration
	sequence uint64
	node     *Node  // nil for an event of the world
	callback func() // nil once cancelled
}

// eventQueue is a heap ordered by time, then by scheduling order.
type eventQueue []*event

func (q *eventQueue) Len() int       { return len(*q) }
func (q *eventQueue) Swap(i, j int)  { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }

func (q *eventQueue) Less(i, j int) bool {
	left, right := (*q)[i], (*q)[j]
	return left.time < right.time || (left.time == right.time && left.sequence < right.sequence)
}

func (q *eventQueue) Pop() any {
	lastIndex := len(*q) - 1
	last := (*q)[lastIndex]
	(*q)[lastIndex] = nil
	*q = (*q)[:lastIndex]
	return last
}
