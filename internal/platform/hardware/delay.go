package hardware

import (
	"errors"
	"math/bits"
	"net"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// maxDelayedBytes bounds the bytes in flight on one connection, as a TCP window does.
const maxDelayedBytes = 4 << 20

// delayBuffers recycles the copies of delayed bytes, by the bit length of their size. It carries no state from one
// use to the next.
var delayBuffers [bits.UintSize]sync.Pool

func getDelayBuffers(data []byte) *sync.Pool { return &delayBuffers[bits.Len(uint(len(data)))] }

type delayedWrite struct {
	data     *[]byte
	dueAt    time.Time
	deadline time.Time
}

// delayedConn emulates propagation delay: a write returns at once, and its bytes reach the socket
// later, in order. As on a real network, a later deadline or Close does not cancel bytes in flight.
type delayedConn struct {
	net.Conn
	timers *realtime.Timers
	closed chan struct{}

	mutex         sync.Mutex
	hasSpace      sync.Cond
	queue         []delayedWrite // deliverQueue runs or is scheduled exactly while it is not empty
	queuedBytes   int
	writeDeadline time.Time
	err           error // fails all further writes
}

func newDelayedConn(conn net.Conn) *delayedConn {
	c := &delayedConn{Conn: conn, closed: make(chan struct{})}
	c.hasSpace.L = &c.mutex
	return c
}

// writeAfter must not be called concurrently.
func (c *delayedConn) writeAfter(delay time.Duration, data []byte) (int, error) {
	c.mutex.Lock()
	if delay == 0 && len(c.queue) == 0 && c.err == nil {
		c.mutex.Unlock()
		return c.Write(data)
	}
	defer c.mutex.Unlock()
	for c.queuedBytes >= maxDelayedBytes && c.err == nil {
		c.hasSpace.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	buffer, isRecycled := getDelayBuffers(data).Get().(*[]byte)
	if !isRecycled {
		buffer = new([]byte)
	}
	*buffer = append((*buffer)[:0], data...)
	write := delayedWrite{data: buffer, dueAt: time.Now().Add(delay)}
	if !c.writeDeadline.IsZero() {
		write.deadline = c.writeDeadline.Add(delay)
	}
	c.queue, c.queuedBytes = append(c.queue, write), c.queuedBytes+len(data)
	if len(c.queue) == 1 {
		c.scheduleDelivery(delay)
	}
	return len(data), nil
}

func (c *delayedConn) scheduleDelivery(delay time.Duration) {
	c.timers.AfterFunc(delay, func() { go c.deliverQueue() })
}

// deliverQueue writes what is due, and schedules itself for the rest.
func (c *delayedConn) deliverQueue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) > 0 {
		write := c.queue[0]
		if delay := time.Until(write.dueAt); delay > 0 {
			c.scheduleDelivery(delay)
			return
		}
		c.mutex.Unlock()
		err := c.Conn.SetWriteDeadline(write.deadline)
		if err == nil {
			_, err = c.Write(*write.data)
		}
		c.mutex.Lock()
		c.queue[0] = delayedWrite{}
		c.queue, c.queuedBytes = c.queue[1:], c.queuedBytes-len(*write.data)
		getDelayBuffers(*write.data).Put(write.data)
		if err != nil {
			c.queue, c.queuedBytes, c.err = nil, 0, err
		}
		c.hasSpace.Signal()
	}
	if c.isClosed() {
		_ = c.Conn.Close()
	} else {
		_ = c.Conn.SetWriteDeadline(c.writeDeadline) // A failure also fails the next write.
	}
}

func (c *delayedConn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err != nil && c.isClosed() {
		err = net.ErrClosed
	}
	return count, err
}

func (c *delayedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *delayedConn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	if len(c.queue) > 0 {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}

// Close unblocks reads and writes at once. The socket closes after the bytes in flight.
func (c *delayedConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed() {
		return net.ErrClosed
	}
	close(c.closed)
	c.err = net.ErrClosed
	c.hasSpace.Signal()
	if len(c.queue) > 0 {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}
