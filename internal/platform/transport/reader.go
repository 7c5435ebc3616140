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
	reservations []reservation // oldest first; at most one for each connection and priority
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
		for isReleased := true; isReleased; {
			isReleased = b.releaseLocked(evicted)
		}
	}
	return evicted
}

// release ends the newest reservation of c, unless c was evicted.
func (b *receiveBudget) release(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseLocked(c)
}

func (b *receiveBudget) releaseLocked(c *connection) (isReleased bool) {
	for index, r := range slices.Backward(b.reservations) {
		if r.connection == c {
			b.bytes -= r.size
			b.reservations = slices.Delete(b.reservations, index, index+1)
			return true
		}
	}
	return false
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
	payload := make([]byte, header.size)
	for remainder := payload; ; {
		size, err := io.ReadFull(c.stream, remainder[:min(len(remainder), maxFragmentSize)])
		if remainder = remainder[size:]; err != nil || len(remainder) == 0 {
			return payload, err
		}
		if err := c.readUntilFragment(getPriority(header.kind)); err != nil {
			return nil, err
		}
	}
}

func (c *connection) readMessage(header frameHeader) error {
	t := c.peer.transport
	if header.size > maxUnbudgetedPayload {
		defer t.receiving.release(c)
		if evicted := t.receiving.reserve(c, header.size); evicted == c {
			return errReceiveBudget
		} else if evicted != nil {
			evicted.peer.closeConnection(evicted, errReceiveBudget)
		}
	}
	payload, err := c.readPayload(header)
	route := t.routes[header.kind].Load()
	if err != nil || route == nil {
		return err
	}
	c.isReaderBlocked.Store(true)
	defer c.isReaderBlocked.Store(false)
	if realtime.Sleep(c.ctx, c.peer.getThrottleDelay()) {
		route.inbox.push(c.ctx, inboundMessage{sender: c.peer, kind: header.kind, payload: payload}, route.inbox.policy)
	}
	return c.ctx.Err()
}
