package transport

import (
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxUnbudgetedPayload is the largest payload that is read without a charge to the receiveBudget.
	maxUnbudgetedPayload = 16 << 10
	// maxReceivingBytes bounds the larger payloads that are being read or are waiting for an inbox.
	maxReceivingBytes = 16 * protocol.MaxMessageSize
)

var errReceiveBudget = errors.New("largest incomplete message when the receive budget was exhausted")

// receiveBudget bounds the memory of incomplete messages. When it is exhausted, the connection with
// the largest one is closed. Waiting instead would let a few slow senders block all others.
type receiveBudget struct {
	limit int

	mutex        sync.Mutex
	reservations []reservation // oldest first; at most one for each connection
	bytes        int
}

type reservation struct {
	connection *connection
	size       int
}

// reserve charges size to c, and returns the connection to close, if any. That may be c itself.
func (b *receiveBudget) reserve(c *connection, size int) (evicted *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reservations = append(b.reservations, reservation{connection: c, size: size})
	b.bytes += size
	if b.bytes > b.limit {
		evicted = slices.MaxFunc(b.reservations, func(x, y reservation) int { return x.size - y.size }).connection
		b.releaseLocked(evicted)
	}
	return evicted
}

func (b *receiveBudget) release(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseLocked(c)
}

func (b *receiveBudget) releaseLocked(c *connection) {
	if index := slices.IndexFunc(b.reservations, func(r reservation) bool { return r.connection == c }); index >= 0 {
		b.bytes -= b.reservations[index].size
		b.reservations = slices.Delete(b.reservations, index, index+1)
	}
}

// readFrames is the goroutine of a connection. It runs until either side closes.
func (c *connection) readFrames() {
	var err error
	for err == nil {
		err = c.readFrame()
	}
	switch {
	case errors.Is(err, io.EOF):
		c.peer.finishConnection(c)
		return
	case errors.Is(err, errInvalidFrame):
		c.peer.transport.logWarning("closing peer connection", "peer", c.peer.id, "error", err)
		c.peer.addPenalty()
	}
	c.peer.closeConnection(c, err)
}

func (c *connection) readFrame() error {
	if _, err := io.ReadFull(c.stream, c.headerBuffer[:]); err != nil {
		return err
	}
	header, err := parseFrameHeader(c.headerBuffer)
	switch {
	case err != nil:
		return err
	case header.frameType == frameMessage:
		return c.readMessage(header)
	case header.frameType == frameProbe:
		c.peer.answerProbe(c)
	}
	return nil
}

func (c *connection) readMessage(header frameHeader) error {
	t := c.peer.transport
	route := t.routes[header.kind].Load()
	if route == nil {
		_, err := io.CopyN(io.Discard, c.stream, int64(header.size))
		return err
	}
	if header.size > maxUnbudgetedPayload {
		defer t.receiving.release(c)
		if evicted := t.receiving.reserve(c, header.size); evicted == c {
			return errReceiveBudget
		} else if evicted != nil {
			evicted.peer.closeConnection(evicted, errReceiveBudget)
		}
	}
	payload := make([]byte, header.size)
	if _, err := io.ReadFull(c.stream, payload); err != nil {
		return err
	}
	c.isReaderBlocked.Store(true)
	defer c.isReaderBlocked.Store(false)
	if sleep(c.ctx, c.peer.getThrottleDelay()) {
		route.inbox.push(c.ctx, inboundMessage{sender: c.peer, kind: header.kind, payload: payload}, route.inbox.policy)
	}
	return c.ctx.Err()
}
