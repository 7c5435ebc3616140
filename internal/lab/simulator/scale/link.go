package scale

import (
	"time"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// segmentSize is the number of bytes that one connection transmits before the next one's turn.
const segmentSize = 1460

// link is one direction of a machine's network interface. Its connections share the bandwidth in
// round-robin order, and each delivers its messages in order and without loss.
type link struct {
	world       *hosttest.World
	mbps        float64 // 0 means unlimited.
	queues      map[protocol.ValidatorID][]transmission
	activePeers []protocol.ValidatorID // The keys of queues. The first one is transmitting.
}

type transmission struct {
	remainingSize int
	onDone        func()
}

func newLink(world *hosttest.World, mbps float64) *link {
	return &link{world: world, mbps: mbps, queues: map[protocol.ValidatorID][]transmission{}}
}

// transmitMessage calls onDone once the connection with peer has carried size more bytes.
func (l *link) transmitMessage(peer protocol.ValidatorID, size int, onDone func()) {
	if l.mbps == 0 {
		onDone()
		return
	}
	if l.queues[peer] = append(l.queues[peer], transmission{size, onDone}); len(l.queues[peer]) > 1 {
		return
	}
	if l.activePeers = append(l.activePeers, peer); len(l.activePeers) == 1 {
		l.transmitSegment()
	}
}

func (l *link) transmitSegment() {
	peer := l.activePeers[0]
	size := min(l.queues[peer][0].remainingSize, segmentSize)
	l.world.After(time.Duration(float64(8*size)/l.mbps*float64(time.Microsecond)), func() {
		queue := l.queues[peer]
		queue[0].remainingSize -= size
		if queue[0].remainingSize == 0 {
			l.world.After(0, queue[0].onDone)
			queue = queue[1:]
		}
		l.activePeers = l.activePeers[1:]
		if len(queue) == 0 {
			delete(l.queues, peer)
		} else {
			l.queues[peer], l.activePeers = queue, append(l.activePeers, peer)
		}
		if len(l.activePeers) > 0 {
			l.transmitSegment()
		}
	})
}
