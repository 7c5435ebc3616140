package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// maxWriteSize is the plaintext size at which one system call takes no further fragment.
	maxWriteSize = 64 << 10
	// slowWriteDuration is the duration of a write after which the next one is limited to maxFragmentSize,
	// because nothing can interrupt a write.
	slowWriteDuration = 5 * time.Millisecond
)

// connection is an authenticated TLS connection. Its times are values of Transport.getElapsed.
type connection struct {
	identity     protocol.Address // that the handshake proved
	peer         *peer
	socket       *socket
	stream       *tls.Conn
	isDialed     bool
	ctx          context.Context // canceled when the connection closes
	cancel       context.CancelFunc
	headerBuffer [frameHeaderSize]byte
	// isReaderBlocked is set while backpressure or throttling may keep the reader from a ping reply.
	isReaderBlocked atomic.Bool

	// The peer's mutex guards the remaining fields.
	fragments       fragmenter
	establishedAt   time.Duration
	lastWriteAt     time.Duration
	writeStartedAt  time.Duration // zero unless a write is in progress
	unansweredSince time.Duration // the first write after the last read; outdated once a read follows it
	pingedAt        time.Duration // outdated in the same way
	retiredAt       time.Duration // nonzero once the connection takes no more messages
	needsPing       bool
	needsPingReply  bool
	isWriting       bool // the writer goroutine exists
	isWriteClosed   bool
	isReadClosed    bool
}

// writeBuffers are pooled, so that an idle connection holds none.
type writeBuffers struct {
	plaintext []byte
	records   []byte
}

func (c *connection) getLastReadAt() time.Duration { return time.Duration(c.socket.lastReadAt.Load()) }

func (c *connection) isPingOutstanding() bool { return c.pingedAt > c.getLastReadAt() }

// startWriterLocked makes sure that the writer goroutine runs.
func (c *connection) startWriterLocked() {
	if !c.isWriting && !c.isWriteClosed {
		c.isWriting = true
		c.peer.transport.goroutines.Go(c.writeFrames)
	}
}

// retireLocked starts a close that loses no message: the writer finishes its messages and half-closes,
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
	// The kernel takes maxUnsentKernelBytes without blocking. Each further write would wake both processes again.
	for writeSize := maxUnsentKernelBytes; ; {
		hasBatch, isRetired := c.takeBatch(buffers, writeSize)
		var err error
		if isRetired {
			err = c.closeWrite()
		} else if hasBatch {
			start := time.Now()
			err = c.write(buffers)
			writeSize = maxWriteSize
			if time.Since(start) > slowWriteDuration {
				writeSize = maxFragmentSize
			}
		}
		if err != nil {
			c.peer.closeConnection(c, err)
		}
		if err != nil || !hasBatch {
			return
		}
	}
}

// takeBatch moves about writeSize bytes of messages, and any control frames, to buffers.plaintext.
func (c *connection) takeBatch(buffers *writeBuffers, writeSize int) (hasBatch, isRetired bool) {
	p, t := c.peer, c.peer.transport
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := t.getElapsed()
	var queue *sendQueue
	if c == p.getActiveLocked() {
		queue = &p.queue
		queue.dropBefore(now - t.timing.maxMessageAge)
	}
	buffers.plaintext = buffers.plaintext[:0]
	for hasFragment := true; hasFragment && len(buffers.plaintext) < writeSize; {
		buffers.plaintext, hasFragment = c.fragments.appendNext(buffers.plaintext, queue)
	}
	c.writeStartedAt = now
	if c.retiredAt != 0 {
		return len(buffers.plaintext) > 0, len(buffers.plaintext) == 0
	}
	if len(buffers.plaintext) == 0 && !c.needsPing && !c.needsPingReply {
		c.isWriting, c.writeStartedAt = false, 0
		return false, false
	}
	c.lastWriteAt = now
	if c.unansweredSince <= c.getLastReadAt() {
		c.unansweredSince = now
	}
	// The kernel cannot detect a dead link behind a proxy that acknowledges bytes. A ping does, and
	// costs no packet when it accompanies messages.
	if (c.needsPing || now-c.unansweredSince >= t.timing.pingDelay) && !c.isPingOutstanding() {
		c.pingedAt = now
		buffers.plaintext = frameHeader{frameType: framePing}.appendTo(buffers.plaintext)
	}
	if c.needsPingReply {
		buffers.plaintext = frameHeader{frameType: framePingReply}.appendTo(buffers.plaintext)
	}
	c.needsPing, c.needsPingReply = false, false
	return true, false
}

// write sets no deadline, whose timer would wake the process long after the write. peer.maintain ends a
// write that blocks.
func (c *connection) write(buffers *writeBuffers) error {
	c.socket.startBuffering(&buffers.records)
	_, err := c.stream.Write(buffers.plaintext)
	return errors.Join(err, c.socket.flush())
}

func (c *connection) closeWrite() error {
	if err := c.stream.CloseWrite(); err != nil {
		return err
	}
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	c.isWriteClosed, c.writeStartedAt = true, 0
	if c.isReadClosed {
		c.peer.closeConnectionLocked(c, nil)
	}
	return nil
}
