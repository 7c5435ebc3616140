package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// maxPeerConnections allows for a simultaneous dial while an older connection drains.
const maxPeerConnections = 3

var (
	errPingTimeout  = errors.New("ping was not answered")
	errWriteTimeout = errors.New("remote side did not read")
	errDrainTimeout = errors.New("remote side did not close")
	errRevoked      = errors.New("the registry no longer admits its identity")
	errSuperseded   = errors.New("superseded by newer connections")
)

// peer is the send queue and the connections of one remote validator.
type peer struct {
	transport *Transport
	id        protocol.ValidatorID
	probed    *probedPeer // nil for a registered validator
	// penaltyEnd is the time at which the penalties for invalid messages have all expired.
	penaltyEnd  atomic.Int64
	addressHint atomic.Pointer[string]
	// isAccepting is true from any connection until a dial is overdue, or fails isValidatorRunning.
	isAccepting atomic.Bool
	// receivingBytes is this peer's part of the receiveBudget, whose mutex guards it.
	receivingBytes int
	// downloadEnd is the time until which a response to a host.Download may be arriving.
	downloadEnd atomic.Int64
	// The result of the latest dial. Only the current dial uses it.
	hasSlowHandshake bool
	refusalExpiresAt time.Duration
	workingAddress   string // IP address of the latest successful dial

	mutex       sync.Mutex
	queue       sendQueue
	connections []*connection // oldest first
	isPinned    bool          // as of the last maintenance pass
	isDialing   bool
	nextDialAt  time.Duration
	backoff     time.Duration
}

func (p *peer) send(frame []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue.push(frame, p.transport.getElapsed())
	p.flushQueueLocked()
}

// getActiveLocked returns the connection that carries new messages. It is the newest, because a
// peer that dials again has usually lost the older ones.
func (p *peer) getActiveLocked() *connection {
	for _, c := range slices.Backward(p.connections) {
		if c.retiredAt == 0 {
			return c
		}
	}
	return nil
}

// flushQueueLocked starts the writer or the dial that queued messages need.
func (p *peer) flushQueueLocked() {
	if p.queue.isEmpty() {
		return
	}
	if active := p.getActiveLocked(); active != nil {
		active.startWriterLocked()
	} else {
		p.startDialLocked()
	}
}

// connect starts a dial if the peer has no active connection, and reports whether it did.
func (p *peer) connect() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getActiveLocked() == nil && p.startDialLocked()
}

func (p *peer) startDialLocked() bool {
	t := p.transport
	if endpoint := p.getEndpoint(); p.isDialing || t.ctx.Err() != nil || endpoint.Address == "" || endpoint.IsRevoked {
		return false
	}
	now := t.getElapsed()
	if now > p.nextDialAt+t.timing.handshakeTimeout {
		p.backoff = 0 // The previous dial is not recent, so this one is no retry.
	}
	delay := max(p.nextDialAt-now, 0)
	p.backoff = min(max(2*p.backoff, t.timing.minBackoff), t.timing.maxBackoff)
	p.nextDialAt = now + delay + p.backoff - rand.N(p.backoff/4)
	p.isDialing = true
	t.goroutines.Go(func() { p.dialAfter(delay) })
	return true
}

func (p *peer) dialAfter(delay time.Duration) {
	t := p.transport
	if realtime.Sleep(t.ctx, delay) {
		if err := t.dialIfNeeded(p); err != nil {
			t.logHandshakeError(p.getEndpoint().Address, err)
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDialing = false
	p.flushQueueLocked()
}

func (p *peer) needsConnection() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getActiveLocked() == nil && (p.isPinned || !p.queue.isEmpty())
}

func (p *peer) getEndpoint() Endpoint {
	if p.probed != nil {
		return Endpoint{Identity: p.probed.identity}
	}
	if endpoints := p.transport.registry.Load().endpoints; int(p.id) < len(endpoints) {
		return endpoints[p.id]
	}
	return Endpoint{}
}

// addConnection makes an authenticated connection the active one. It returns nil after Close.
func (p *peer) addConnection(s *socket, stream *tls.Conn, identity protocol.Address) *connection {
	t := p.transport
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if t.ctx.Err() != nil {
		_ = s.Close()
		return nil
	}
	p.isAccepting.Store(true)
	s.isEstablished = true
	isDialed := s.peer.Swap(p) != nil
	c := &connection{peer: p, identity: identity, socket: s, stream: stream, isDialed: isDialed, establishedAt: t.getElapsed()}
	c.ctx, c.cancel = context.WithCancel(t.ctx)
	p.connections = append(p.connections, c)
	if len(p.connections) > maxPeerConnections {
		p.closeConnectionLocked(p.connections[0], errSuperseded)
	}
	// A new goroutine does not inherit the large stack that the handshake grew.
	t.goroutines.Go(c.readFrames)
	p.flushQueueLocked()
	return c
}

// finishConnection handles the remote side's half-close of c.
func (p *peer) finishConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.isReadClosed = true
	if c.isWriteClosed {
		p.closeConnectionLocked(c, nil)
		return
	}
	c.retireLocked(p.transport.getElapsed())
	p.flushQueueLocked()
}

func (p *peer) closeConnection(c *connection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeConnectionLocked(c, cause)
}

func (p *peer) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.connections) > 0 {
		p.closeConnectionLocked(p.connections[0], net.ErrClosed)
	}
}

// closeConnectionLocked closes c at once. Queued messages move to another connection.
func (p *peer) closeConnectionLocked(c *connection, cause error) {
	index := slices.Index(p.connections, c)
	if index < 0 {
		return
	}
	p.connections = slices.Delete(p.connections, index, index+1)
	c.cancel()
	_ = c.socket.Close()
	p.transport.config.Logger.Debug("peer connection closed", "peer", p.id, "cause", cause)
	p.flushQueueLocked()
}

func (p *peer) answerPing(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.needsPingReply = true
	c.startWriterLocked()
}

// maintain drops stale messages and applies the timeouts of each connection.
func (p *peer) maintain(isPinned bool) {
	t := p.transport
	keepAlive := t.timing.keepAlive
	if t.config.Listener == nil {
		keepAlive = t.timing.natKeepAlive
	}
	// After a simultaneous dial the two sides may disagree on the newest connection, so the lower ID
	// chooses. The higher ID acts later, when the duplicate must be one that the peer has lost.
	duplicateTimeout := t.timing.tick
	if t.config.Self > p.id {
		duplicateTimeout += t.timing.handshakeTimeout
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, endpoint := t.getElapsed(), p.getEndpoint()
	p.isPinned = isPinned
	p.queue.dropBefore(now - t.timing.maxMessageAge)
	for _, c := range slices.Backward(p.connections) { // Backward, because closing removes c.
		active := p.getActiveLocked()
		idleTime := now - max(c.lastWriteAt, c.getLastReadAt())
		switch {
		case endpoint.IsRevoked || endpoint.Identity != c.identity:
			p.closeConnectionLocked(c, errRevoked)
		case c.writeStartedAt != 0 && now-c.writeStartedAt > t.timing.writeTimeout:
			p.closeConnectionLocked(c, errWriteTimeout)
		case c.retiredAt != 0:
			if now-max(c.retiredAt, c.getLastReadAt()) > t.timing.drainTimeout {
				p.closeConnectionLocked(c, errDrainTimeout)
			}
		case c.isPingOutstanding():
			if c.isReaderBlocked.Load() {
				c.pingedAt = now
			} else if now-c.pingedAt > t.timing.pingTimeout {
				p.closeConnectionLocked(c, errPingTimeout)
			}
		case c != active:
			if now-active.establishedAt > duplicateTimeout {
				c.retireLocked(now)
			}
		case isPinned && idleTime > keepAlive:
			c.needsPing = true
			c.startWriterLocked()
		case idleTime > t.timing.idleTimeout:
			c.retireLocked(now)
		}
	}
	p.flushQueueLocked()
}

// addPenalty records an invalid message, whose handler returned err.
func (p *peer) addPenalty(err error) {
	penalty := p.transport.timing.penalty
	if errors.Is(err, protocol.ErrInvalidCertificate) {
		penalty *= certificatePenaltyFactor
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	start := max(time.Duration(p.penaltyEnd.Load()), p.transport.getElapsed())
	p.penaltyEnd.Store(int64(start + penalty))
}

// getThrottleDelay returns how long the peer stays throttled; it is positive only during throttling.
func (p *peer) getThrottleDelay() time.Duration {
	penaltyEnd := time.Duration(p.penaltyEnd.Load())
	if penaltyEnd == 0 {
		return 0
	}
	return penaltyEnd - p.transport.timing.penaltyThreshold - p.transport.getElapsed()
}
