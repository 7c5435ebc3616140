package scale

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

const (
	// segmentSize is the payload of one packet, which a connection transmits before the next one's turn.
	segmentSize = 1460
	// maxQueuedBytes is the backlog of one connection at which it drops new messages, as package transport does.
	maxQueuedBytes = 2 * protocol.MaxMessageSize
)

// link is one direction of a machine's network interface. Its connections share the bandwidth in
// round-robin order, and each delivers the messages of one priority in order.
type link struct {
	world       *hosttest.World
	mbps        float64 // 0 means unlimited.
	flows       map[protocol.ValidatorID]*flow
	activeFlows []*flow // The values of flows. The first one is transmitting.
}

// flow is the backlog of one connection.
type flow struct {
	peer        protocol.ValidatorID
	queue       []transmission
	queuedBytes int
}

type transmission struct {
	remainingSize int
	priority      int // 0 is the highest.
	onDone        func()
}

// addMessage queues message ahead of those with a lower priority, as package transport does. It drops message if the backlog is full.
func (f *flow) addMessage(message transmission) {
	if f.queuedBytes >= maxQueuedBytes {
		return
	}
	index := len(f.queue)
	for index > 0 && f.queue[index-1].priority > message.priority {
		index--
	}
	f.queue, f.queuedBytes = slices.Insert(f.queue, index, message), f.queuedBytes+message.remainingSize
}

// takeSegment removes one segment from the backlog, and returns the callbacks of the messages that end in it.
func (f *flow) takeSegment() (size int, callbacks []func()) {
	for len(f.queue) > 0 && size < segmentSize {
		part := min(f.queue[0].remainingSize, segmentSize-size)
		size += part
		if f.queue[0].remainingSize -= part; f.queue[0].remainingSize == 0 {
			callbacks = append(callbacks, bounded.PopFront(&f.queue).onDone)
		}
	}
	f.queuedBytes -= size
	return size, callbacks
}

func newLink(world *hosttest.World, mbps float64) *link {
	return &link{world: world, mbps: mbps, flows: map[protocol.ValidatorID]*flow{}}
}

// transmitMessage calls message.onDone once the connection with peer has carried message.
func (l *link) transmitMessage(peer protocol.ValidatorID, message transmission) {
	if l.mbps == 0 {
		message.onDone()
		return
	}
	if f := l.flows[peer]; f != nil {
		f.addMessage(message)
		return
	}
	f := &flow{peer: peer}
	f.addMessage(message)
	if l.flows[peer], l.activeFlows = f, append(l.activeFlows, f); len(l.activeFlows) == 1 {
		l.transmitSegment()
	}
}

func (l *link) transmitSegment() {
	size, callbacks := l.activeFlows[0].takeSegment()
	l.world.After(time.Duration(float64(8*size)/l.mbps*float64(time.Microsecond)), func() {
		for _, onDone := range callbacks {
			onDone()
		}
		if f := bounded.PopFront(&l.activeFlows); len(f.queue) == 0 {
			delete(l.flows, f.peer)
		} else {
			l.activeFlows = append(l.activeFlows, f)
		}
		if len(l.activeFlows) > 0 {
			l.transmitSegment()
		}
	})
}
