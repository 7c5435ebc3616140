package transport

import (
	"crypto/tls"
	"maps"
	"time"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// UnregisteredID is the sender of each response to a probe. No message can be sent to it.
const UnregisteredID = protocol.ValidatorID(protocol.MaxValidators)

// Anybody can create a key, so these limits bound the cost of all unregistered peers together.
const (
	maxProbedPeers = 8
	// probeTicks is the time for which a connection counts toward maxProbedPeers, even if it closes earlier.
	probeTicks = 4
	// maxProbeBytes bounds what is read from one connection.
	maxProbeBytes = 2 << 20
	// probeBytesPerSecond bounds the responses above maxUnbudgetedPayload that reach a handler.
	probeBytesPerSecond = 512 << 10
)

// SetProbes sets the requests for each unregistered peer that dials this validator, by the kind of their responses. It keeps
// the map. In each tick, such a peer gets the requests, and can deliver one response to each and no other message. Without
// requests, its handshake fails.
func (t *Transport) SetProbes(requests map[host.Kind]host.Message) { t.probes.Store(&requests) }

func (t *Transport) getProbes() map[host.Kind]host.Message { return *t.probes.Load() }

// probePeer takes a connection that has acquired probedPeers. It closes it once identity is registered, so that the peer dials again.
func (t *Transport) probePeer(s *socket, stream *tls.Conn, identity protocol.Address) {
	defer t.probedPeers.Release(1)
	p := &peer{transport: t, id: UnregisteredID, queue: sendQueue{totalBytes: &t.queuedBytes}}
	p.addConnection(s, stream, identity)
	for range probeTicks {
		requests := t.getProbes()
		if _, isRegistered := t.registry.Load().ids[identity]; isRegistered || len(requests) == 0 {
			break
		}
		p.sendProbes(requests)
		if !realtime.Sleep(t.ctx, t.timing.tick) {
			break
		}
	}
	p.closeConnections()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue.dropBefore(t.getElapsed() + 1)
}

func (p *peer) sendProbes(requests map[host.Kind]host.Message) {
	p.mutex.Lock()
	p.openProbes = maps.Clone(requests)
	p.mutex.Unlock()
	for _, request := range requests {
		if frame, err := encodeFrame(request); err == nil {
			p.send(frame)
		}
	}
}

// admitProbeResponse reports whether the message of header from an unregistered peer may reach its handler.
func (p *peer) admitProbeResponse(header frameHeader) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, isRequested := p.openProbes[header.kind]
	delete(p.openProbes, header.kind)
	return isRequested && (header.size <= maxUnbudgetedPayload || p.transport.probeBytes.AllowN(time.Now(), header.size))
}
