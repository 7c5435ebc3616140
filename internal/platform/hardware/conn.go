package hardware

import (
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// connectDelayCount is the number of one-way delays that the first write of a dialed connection takes:
// two for the TCP handshake, its own, and that of the reply, whose sender does not know its peer yet.
const connectDelayCount = 4

// maxDeferredWait bounds the wait for the link that a write returns ahead of. New limits do not shorten that wait.
const maxDeferredWait = 100 * time.Millisecond

// limitedConn passes its bytes through the emulated CPU and link.
type limitedConn struct {
	*delayedConn
	limiter  *Limiter
	getPeer  func() (protocol.ValidatorID, bool)
	isClient bool

	writeMutex   sync.Mutex // keeps the segments of one write together
	isConnecting bool
	sentAt       time.Time // when the link will have carried the latest segment
}

func (c *limitedConn) Read(buffer []byte) (int, error) {
	if m := c.limiter.machine.Load(); m != nil {
		buffer = m.download.getSegment(buffer)
	}
	count, err := c.delayedConn.Read(buffer)
	if m := c.limiter.machine.Load(); m != nil && count > 0 { // The limits can change during the read.
		m.sleepUntil(m.download.reserveBytes(count), c.closed)
		c.waitForCPU(m)
	}
	return count, err
}

func (c *limitedConn) Write(data []byte) (written int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for written < len(data) && err == nil {
		segment, delay := data[written:], time.Duration(0)
		if m := c.limiter.machine.Load(); m != nil {
			segment, delay = m.upload.getSegment(segment), c.getDelay(m)
			c.waitForCPU(m)
			delay += c.reserveUpload(m, len(segment), delay > 0)
		}
		var count int
		count, err = c.writeAfter(delay, segment)
		written, c.isConnecting = written+count, false
	}
	return written, err
}

// reserveUpload returns the time until the link has carried size more bytes. It sleeps for that time instead, unless the wait
// is short and the segment is delayed anyway: each sleep costs the process a wakeup, which counts against its CPU limit.
func (c *limitedConn) reserveUpload(m *machine, size int, isDelayed bool) time.Duration {
	m.sleepUntil(c.sentAt, c.closed) // A connection has one segment on the link at a time.
	c.sentAt = m.upload.reserveBytes(size)
	if wait := time.Until(c.sentAt); isDelayed && wait <= maxDeferredWait {
		return max(wait, 0)
	}
	m.sleepUntil(c.sentAt, c.closed)
	c.sentAt = time.Time{}
	return 0
}

// waitForCPU holds back clients and accepted handshakes until the emulated machine has computed their
// results. Peer messages wait in the Task of their event loop instead, since all loops share a connection.
func (c *limitedConn) waitForCPU(m *machine) {
	switch _, isPeer := c.getPeer(); {
	case isPeer:
		m.waitForCPULead(c.closed)
	case c.isClient:
		m.waitForCPU(&m.waiterCount, c.closed)
	default:
		m.waitForCPU(&m.handshakeCount, c.closed)
	}
}

func (c *limitedConn) getDelay(m *machine) time.Duration {
	peer, isKnown := c.getPeer()
	if !isKnown {
		return 0
	}
	delay := m.getSendDelay(c.limiter.self, peer)
	if c.isConnecting {
		delay *= connectDelayCount
	}
	return delay
}
