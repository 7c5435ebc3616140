package scale

import (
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
// round-robin order, and each delivers its messages in order.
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
	onDone        func()
}

// addMessage drops the message if the backlog is full.
func (f *flow) addMessage(size int, onDone func()) {
	if f.queuedBytes < maxQueuedBytes {
		f.queue, f.queuedBytes = append(f.queue, transmission{size, onDone}), f.queuedBytes+size
	}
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

// transmitMessage calls onDone once the connection with peer has carried size more bytes.
func (l *link) transmitMessage(peer protocol.ValidatorID, size int, onDone func()) {
	if l.mbps == 0 {
		onDone()
		return
	}
	if f := l.flows[peer]; f != nil {
		f.addMessage(size, onDone)
		return
	}
	f := &flow{peer: peer}
	f.addMessage(size, onDone)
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
