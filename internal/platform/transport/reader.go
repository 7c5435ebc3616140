package transport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxUnbudgetedPayload is the largest payload that is read without a charge to the receiveBudget.
	maxUnbudgetedPayload = maxFragmentSize
	// payloadGrowthFactor bounds the buffer of a payload as a multiple of the bytes that have arrived.
	payloadGrowthFactor = 4
	// maxReceivingBytes bounds the larger payloads that are being read or are waiting for an inbox.
	maxReceivingBytes = 16 * protocol.MaxMessageSize
	// maxProtectedPeerBytes is what one peer may hold at the expense of others.
	maxProtectedPeerBytes = protocol.MaxMessageSize
)

var errReceiveBudget = errors.New("evicted when the budget for incomplete messages was exhausted")

// receiveBudget bounds the memory of incomplete messages. When it is exhausted, the connection with the oldest one
// is closed, first among the peers that hold over maxProtectedPeerBytes. A message is charged as it arrives, so to evict one,
// at least 16 other peers must deliver a quarter of the limit during its transfer. Waiting instead would let a few slow senders block all others.
type receiveBudget struct {
	limit int

	mutex        sync.Mutex
	reservations []reservation // oldest first; at most one for each connection and priority
	bytes        int
}

type reservation struct {
	connection *connection
	size       int
}

// reserve starts an empty reservation for a message of c.
func (b *receiveBudget) reserve(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservations = append(b.reservations, reservation{connection: c})
}

// growReservation adds size to the newest reservation of c, and returns the connections to close. They may include c.
func (b *receiveBudget) growReservation(c *connection, size int) (evicted []*connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := b.findNewestLocked(c)
	if index < 0 {
		return []*connection{c}
	}
	b.reservations[index].size += size
	c.peer.receivingBytes += size
	for b.bytes += size; b.bytes > b.limit; {
		oldest := b.selectEvictedLocked()
		for isReleased := true; isReleased; {
			isReleased = b.releaseLocked(oldest)
		}
		evicted = append(evicted, oldest)
	}
	return evicted
}

func (b *receiveBudget) selectEvictedLocked() *connection {
	index := slices.IndexFunc(b.reservations, func(r reservation) bool { return r.connection.peer.receivingBytes > maxProtectedPeerBytes })
	return b.reservations[max(index, 0)].connection
}

// release ends the newest reservation of c, unless c was evicted.
func (b *receiveBudget) release(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseLocked(c)
}

func (b *receiveBudget) releaseLocked(c *connection) (isReleased bool) {
	index := b.findNewestLocked(c)
	if index >= 0 {
		b.bytes -= b.reservations[index].size
		c.peer.receivingBytes -= b.reservations[index].size
		b.reservations = slices.Delete(b.reservations, index, index+1)
	}
	return index >= 0
}

// findNewestLocked returns the index of the newest reservation of c, or -1.
func (b *receiveBudget) findNewestLocked(c *connection) int {
	for index, r := range slices.Backward(b.reservations) {
		if r.connection == c {
			return index
		}
	}
	return -1
}

// readFrames is the goroutine of a connection. It runs until either side closes.
func (c *connection) readFrames() {
	err := c.readUntilFragment(priorityCount)
	if err == nil {
		err = fmt.Errorf("%w: fragment without a message", errInvalidFrame)
	}
	switch {
	case errors.Is(err, io.EOF):
		c.peer.finishConnection(c)
		return
	case errors.Is(err, errInvalidFrame):
		c.peer.transport.logWarning("closing peer connection", "peer", c.peer.id, "error", err)
		c.peer.addPenalty(err)
	}
	c.peer.closeConnection(c, err)
}

// readUntilFragment handles frames up to the header of a fragment. They interrupt a message of priority
// priorityLimit, so their own must be higher, which bounds the recursion.
func (c *connection) readUntilFragment(priorityLimit int) error {
	for {
		if _, err := io.ReadFull(c.stream, c.headerBuffer[:]); err != nil {
			return err
		}
		header, err := parseFrameHeader(c.headerBuffer)
		switch {
		case err != nil || header.frameType == frameFragment:
			return err
		case header.frameType == framePing:
			c.peer.answerPing(c)
		case header.frameType != frameMessage:
		case getPriority(header.kind) >= priorityLimit:
			return fmt.Errorf("%w: kind %d interrupts a message of priority %d", errInvalidFrame, header.kind, priorityLimit)
		default:
			if err := c.readMessage(header); err != nil {
				return err
			}
		}
	}
}

func (c *connection) readPayload(header frameHeader) ([]byte, error) {
	payload := make([]byte, min(header.size, maxUnbudgetedPayload))
	for offset := 0; ; {
		size, err := io.ReadFull(c.stream, payload[offset:min(len(payload), offset+maxFragmentSize)])
		if offset += size; err != nil || offset == header.size {
			return payload, err
		}
		if offset == len(payload) {
			if payload, err = c.growPayload(payload, min(payloadGrowthFactor*offset, header.size)); err != nil {
				return nil, err
			}
		}
		if err := c.readUntilFragment(getPriority(header.kind)); err != nil {
			return nil, err
		}
	}
}

func (c *connection) growPayload(payload []byte, size int) ([]byte, error) {
	for _, evicted := range c.peer.transport.receiving.growReservation(c, size-len(payload)) {
		evicted.peer.closeConnection(evicted, errReceiveBudget)
	}
	if err := c.ctx.Err(); err != nil {
		return nil, err
	}
	grown := make([]byte, size)
	copy(grown, payload)
	return grown, nil
}

func (c *connection) readMessage(header frameHeader) error {
	t := c.peer.transport
	if header.size > maxUnbudgetedPayload {
		t.receiving.reserve(c)
		defer t.receiving.release(c)
	}
	payload, err := c.readPayload(header)
	route := t.routes[header.kind].Load()
	if err != nil || route == nil || c.peer.id == UnregisteredID && !c.peer.admitProbeResponse(header) {
		return err
	}
	c.isReaderBlocked.Store(true)
	defer c.isReaderBlocked.Store(false)
	if realtime.Sleep(c.ctx, c.peer.getThrottleDelay()) {
		route.inbox.push(c.ctx, inboundMessage{sender: c.peer, kind: header.kind, payload: payload}, route.inbox.policy)
	}
	return c.ctx.Err()
}
