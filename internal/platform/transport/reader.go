package transport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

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
	// guaranteedPeerCount is the number of peers that can always hold an equal part of the budget. It exceeds a faulty fifth.
	guaranteedPeerCount = 1024
	// downloadDuration is the time after a host.Download in which its response is protected.
	downloadDuration = 15 * time.Second
)

var errReceiveBudget = errors.New("evicted when the budget for incomplete messages was exhausted")

// receiveBudget bounds the memory of incomplete messages. Waiting for it would let a few slow senders block all others, so it
// closes a connection instead: that of the largest unregistered peer, or else that of the oldest message of a peer with over
// maxProtectedPeerBytes, or else of a peer with over its guaranteed part that was not asked for a download, or else one of the
// largest peer. A message is charged as it arrives.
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
func (b *receiveBudget) growReservation(c *connection, size int, now time.Duration) (evicted []*connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := b.findNewestLocked(c)
	if index < 0 {
		return []*connection{c}
	}
	b.reservations[index].size += size
	c.peer.receivingBytes += size
	for b.bytes += size; b.bytes > b.limit; {
		oldest := b.selectEvictedLocked(now)
		for isReleased := true; isReleased; {
			isReleased = b.releaseLocked(oldest)
		}
		evicted = append(evicted, oldest)
	}
	return evicted
}

func (b *receiveBudget) selectEvictedLocked(now time.Duration) *connection {
	getRank := func(r reservation) int {
		switch p := r.connection.peer; {
		case p.probed != nil:
			return maxProtectedPeerBytes + 3 + p.receivingBytes
		case p.receivingBytes > maxProtectedPeerBytes:
			return maxProtectedPeerBytes + 2
		case p.receivingBytes > b.limit/guaranteedPeerCount && now >= time.Duration(p.downloadEnd.Load()):
			return maxProtectedPeerBytes + 1
		default:
			return p.receivingBytes
		}
	}
	return slices.MaxFunc(b.reservations, func(left, right reservation) int { return cmp.Compare(getRank(left), getRank(right)) }).connection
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
		case header.frameType != frameMessage:
			if err := c.peer.discardFrame(0); err != nil {
				return err
			}
			if header.frameType == framePing {
				c.peer.answerPing(c)
			}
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
	for _, evicted := range c.peer.transport.receiving.growReservation(c, size-len(payload), c.peer.transport.getElapsed()) {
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
		if probes := t.probes.Load(); c.peer.probed != nil && (probes == nil || len(probes.DownloadKinds) == 0) {
			return fmt.Errorf("a message of %d bytes from an unregistered peer exceeds the limit of %d", header.size, maxUnbudgetedPayload)
		}
		t.receiving.reserve(c)
		defer t.receiving.release(c)
	}
	payload, err := c.readPayload(header)
	route := t.routes[header.kind].Load()
	if err != nil {
		return err
	}
	if route == nil {
		return c.peer.discardFrame(len(payload))
	}
	c.isReaderBlocked.Store(true)
	defer c.isReaderBlocked.Store(false)
	switch message := (inboundMessage{sender: c.peer, connection: c, kind: header.kind, payload: payload}); {
	case !realtime.Sleep(c.ctx, c.peer.getThrottleDelay()):
	case c.peer.probed != nil:
		if !c.deliverProbed(route.inbox, message) {
			return cmp.Or(c.ctx.Err(), c.peer.discardFrame(len(payload)))
		}
	default:
		route.inbox.push(c.ctx, message, route.inbox.policy)
	}
	return c.ctx.Err()
}
