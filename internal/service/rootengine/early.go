package rootengine

import "github.com/salvora/salvora/protocol"

const (
	maxEarlyMessagesPerPeer = 16
	// Only messages above smallMessageSize count toward maxEarlyBytes, so that peers that fill the
	// buffer with blocks cannot displace votes and certificates.
	smallMessageSize = 512
	maxEarlyBytes    = 2 * protocol.MaxMessageSize
)

// earlyMessages buffers messages of the next epoch, which cannot be verified before it starts.
type earlyMessages struct {
	deliveries  []func()
	countByPeer map[protocol.ValidatorID]int
	byteCount   int
}

// add buffers the delivery of a message of size bytes, unless a bound is reached.
func (b *earlyMessages) add(from protocol.ValidatorID, size int, deliver func()) {
	if size <= smallMessageSize {
		size = 0
	}
	if b.countByPeer[from] >= maxEarlyMessagesPerPeer || b.byteCount+size > maxEarlyBytes {
		return
	}
	if b.countByPeer == nil {
		b.countByPeer = map[protocol.ValidatorID]int{}
	}
	b.countByPeer[from]++
	b.byteCount += size
	b.deliveries = append(b.deliveries, deliver)
}

// takeAll empties the buffer and returns its deliveries in arrival order.
func (b *earlyMessages) takeAll() []func() {
	deliveries := b.deliveries
	*b = earlyMessages{}
	return deliveries
}
