package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// maxWriteSize is the most plaintext that one system call sends.
const maxWriteSize = 64 << 10

// connection is an authenticated TLS connection. Its times are values of Transport.getElapsed.
type connection struct {
	peer         *peer
	socket       *socket
	stream       *tls.Conn
	ctx          context.Context // canceled when the connection closes
	cancel       context.CancelFunc
	headerBuffer [frameHeaderSize]byte
	// isReaderBlocked is set while backpressure or throttling may keep the reader from a probe reply.
	isReaderBlocked atomic.Bool

	// The peer's mutex guards the remaining fields.
	establishedAt   time.Duration
	lastWriteAt     time.Duration
	unansweredSince time.Duration // the first write after the last read; outdated once a read follows it
	probedAt        time.Duration // outdated in the same way
	retiredAt       time.Duration // nonzero once the connection takes no more messages
	needsProbe      bool
	needsProbeReply bool
	isWriting       bool // the writer goroutine exists
	isWriteClosed   bool
	isReadClosed    bool
}

// writeBuffers are pooled, so that an idle connection holds none.
type writeBuffers struct {
	frames    [][]byte
	plaintext []byte
	records   []byte
}

func (c *connection) getLastReadAt() time.Duration { return time.Duration(c.socket.lastReadAt.Load()) }

func (c *connection) isProbeOutstanding() bool { return c.probedAt > c.getLastReadAt() }

// startWriterLocked makes sure that the writer goroutine runs.
func (c *connection) startWriterLocked() {
	if !c.isWriting && !c.isWriteClosed {
		c.isWriting = true
		c.peer.transport.goroutines.Go(c.writeFrames)
	}
}

// retireLocked starts a close that loses no message: the writer finishes its batch and half-closes,
// the remote side does the same when it reads the end of the stream, and then both close.
func (c *connection) retireLocked(now time.Duration) {
	if c.retiredAt == 0 {
		c.retiredAt = now
		c.startWriterLocked()
	}
}

// writeFrames is the writer goroutine. It exits when nothing is left to write.
func (c *connection) writeFrames() {
	pool := &c.peer.transport.writeBuffers
	buffers := pool.Get().(*writeBuffers)
	defer pool.Put(buffers)
	for {
		hasBatch, isRetired := c.takeBatch(buffers)
		var err error
		if isRetired {
			err = c.closeWrite()
		} else if hasBatch {
			err = c.writeBatch(buffers)
		}
		if err != nil {
			c.peer.closeConnection(c, err)
		}
		if err != nil || !hasBatch {
			return
		}
	}
}

// takeBatch moves control frames to buffers.plaintext and queued messages to buffers.frames.
func (c *connection) takeBatch(buffers *writeBuffers) (hasBatch, isRetired bool) {
	p, t := c.peer, c.peer.transport
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.retiredAt != 0 {
		return false, true
	}
	now := t.getElapsed()
	buffers.frames, buffers.plaintext = buffers.frames[:0], buffers.plaintext[:0]
	if c == p.getActiveLocked() {
		p.queue.dropBefore(now - t.timing.maxMessageAge)
		buffers.frames = p.queue.popBatch(buffers.frames, maxWriteSize)
	}
	if len(buffers.frames) == 0 && !c.needsProbe && !c.needsProbeReply {
		c.isWriting = false
		return false, false
	}
	c.lastWriteAt = now
	if c.unansweredSince <= c.getLastReadAt() {
		c.unansweredSince = now
	}
	// The kernel cannot detect a dead link behind a proxy that acknowledges bytes. A probe does, and
	// costs no packet when it accompanies messages.
	if (c.needsProbe || now-c.unansweredSince >= t.timing.probeDelay) && !c.isProbeOutstanding() {
		c.probedAt = now
		buffers.plaintext = frameHeader{frameType: frameProbe}.appendTo(buffers.plaintext)
	}
	if c.needsProbeReply {
		buffers.plaintext = frameHeader{frameType: frameProbeReply}.appendTo(buffers.plaintext)
	}
	c.needsProbe, c.needsProbeReply = false, false
	return true, false
}

// writeBatch copies small frames into one write. Only the last frame can exceed maxWriteSize; its
// remainder is written in place.
func (c *connection) writeBatch(buffers *writeBuffers) error {
	var remainder []byte
	for index, frame := range buffers.frames {
		if space := max(maxWriteSize-len(buffers.plaintext), 0); index == len(buffers.frames)-1 && len(frame) > space {
			frame, remainder = frame[:space], frame[space:]
		}
		buffers.plaintext = append(buffers.plaintext, frame...)
	}
	clear(buffers.frames)
	if err := c.write(buffers.plaintext, &buffers.records); err != nil {
		return err
	}
	for part := range slices.Chunk(remainder, maxWriteSize) {
		if err := c.write(part, &buffers.records); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) write(plaintext []byte, records *[]byte) error {
	if err := c.socket.SetWriteDeadline(time.Now().Add(c.peer.transport.timing.writeTimeout)); err != nil {
		return err
	}
	c.socket.startBuffering(records)
	_, err := c.stream.Write(plaintext)
	return errors.Join(err, c.socket.flush())
}

func (c *connection) closeWrite() error {
	if err := c.stream.CloseWrite(); err != nil {
		return err
	}
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	c.isWriteClosed = true
	if c.isReadClosed {
		c.peer.closeConnectionLocked(c, nil)
	}
	return nil
}
