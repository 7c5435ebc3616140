package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const (
	// clientQueueCount is the number of queues over which the addresses of unregistered peers are hashed.
	clientQueueCount = 256
	// maxDiscardedBytes ends a connection whose frames reach no handler. Reading them costs about as much as its next handshake.
	maxDiscardedBytes = 256 << 10
)

// probeBudget bounds the cost of all unregistered peers together. Anybody can create keys, so it divides everything by client
// address, and has no slot that a connection can keep:
//
//   - An accepted connection stays in Transport.handshakes, where a new one evicts the oldest of the largest client.
//   - The inboxes hold one of their messages at a time. The clients take turns, and so do the connections of one client.
//   - The clients have equal shares of 1 MB/s. One that exceeds its share can still exchange proofs.
type probeBudget struct {
	seed maphash.Seed
	// Each channel is a lock that serves its waiters in order.
	clientLocks  [clientQueueCount]chan struct{}
	dispatchLock chan struct{}

	mutex sync.Mutex
	bytes bounded.CostLimiter[string] // By client.
}

func newProbeBudget() *probeBudget {
	b := &probeBudget{seed: maphash.MakeSeed(), dispatchLock: make(chan struct{}, 1)}
	for index := range b.clientLocks {
		b.clientLocks[index] = make(chan struct{}, 1)
	}
	return b
}

func (b *probeBudget) chargeBytes(client string, size int, now time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytes.AddSharedCost(client, time.Duration(size+messageOverhead)*bounded.ByteCost, 0, now)
}

func (b *probeBudget) isExceeded(client string, now time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.bytes.IsExceeded(client, now)
}

// probedPeer is the part of a peer that only an unregistered one has. It lasts for one connection.
type probedPeer struct {
	identity protocol.Address
	client   string
	// receivedKinds holds the ProofKinds that have arrived in this tick. The peer's mutex guards it.
	receivedKinds []host.Kind
	// discardedBytes belongs to the connection's reader.
	discardedBytes int
}

// SetProbes keeps probes. With nil, the handshake of each unregistered peer fails.
func (t *Transport) SetProbes(probes *host.Probes) { t.probes.Store(probes) }

// addProbedPeer gives the connection the next unused ID above MaxValidators.
func (t *Transport) addProbedPeer(s *socket, identity protocol.Address) *peer {
	p := &peer{transport: t, queue: sendQueue{totalBytes: &t.queuedBytes}}
	p.probed = &probedPeer{identity: identity, client: connlimit.IdentifyClient(s.RemoteAddr().String())}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for p.id == 0 || t.peers[p.id] != nil {
		t.probedCount++
		p.id = protocol.MaxValidators + 1 + t.probedCount%(2*protocol.MaxValidators)
	}
	t.peers[p.id] = p
	return p
}

// probePeer returns once the connection has ended. It closes it when identity becomes registered, so that the next dial authenticates it.
func (t *Transport) probePeer(ctx context.Context, s *socket, stream *tls.Conn, identity protocol.Address) {
	p := t.addProbedPeer(s, identity)
	defer t.removeProbedPeer(p)
	c := p.addConnection(s, stream, identity)
	for c != nil && c.ctx.Err() == nil && ctx.Err() == nil {
		probes, directory := t.probes.Load(), t.registry.Load()
		if _, isRegistered := directory.ids[identity]; isRegistered || probes == nil {
			return
		}
		p.mutex.Lock()
		p.probed.receivedKinds = nil
		p.mutex.Unlock()
		for _, request := range probes.Requests {
			t.Send(request, p.id)
		}
		select {
		case <-time.After(t.timing.tick):
		case <-directory.replaced:
		case <-c.ctx.Done():
		case <-ctx.Done():
		}
	}
}

func (t *Transport) removeProbedPeer(p *peer) {
	t.mutex.Lock()
	delete(t.peers, p.id)
	t.mutex.Unlock()
	p.closeConnections()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue.dropBefore(t.getElapsed() + 1)
}

// admitProof reports whether this is the first message of its kind in this tick.
func (p *peer) admitProof(kind host.Kind) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.Contains(p.probed.receivedKinds, kind) {
		return false
	}
	p.probed.receivedKinds = append(p.probed.receivedKinds, kind)
	return true
}

// discardFrame counts a frame with payloadSize bytes that reaches no handler. It fails only for an unregistered peer.
func (p *peer) discardFrame(payloadSize int) error {
	if p.probed == nil {
		return nil
	}
	if p.probed.discardedBytes += payloadSize + messageOverhead; p.probed.discardedBytes > maxDiscardedBytes {
		return fmt.Errorf("an unregistered peer has sent %d bytes without a use, expected at most %d", p.probed.discardedBytes, maxDiscardedBytes)
	}
	return nil
}

// deliverProbed passes the message of an unregistered peer to inbox, if the probes and the budget admit it, and waits for its handler.
func (c *connection) deliverProbed(inbox *Inbox, message inboundMessage) (isAdmitted bool) {
	t, client := c.peer.transport, c.peer.probed.client
	probes, budget := t.probes.Load(), t.probeBudget
	if probes == nil {
		return false
	}
	isProof := slices.Contains(probes.ProofKinds, message.kind)
	if isProof && !c.peer.admitProof(message.kind) || !isProof && !slices.Contains(probes.DownloadKinds, message.kind) {
		return false
	}
	for _, lock := range []chan struct{}{budget.clientLocks[maphash.String(budget.seed, client)%clientQueueCount], budget.dispatchLock} {
		select {
		case lock <- struct{}{}:
			defer func() { <-lock }()
		case <-c.ctx.Done():
			return false
		}
	}
	if (!isProof || len(message.payload) > maxUnbudgetedPayload) && budget.isExceeded(client, t.getElapsed()) {
		return false
	}
	budget.chargeBytes(client, len(message.payload), t.getElapsed())
	if message.handled = make(chan struct{}); inbox.push(c.ctx, message, DropOnOverflow) {
		select {
		case <-message.handled:
			realtime.Sleep(t.ctx, probes.MessageInterval)
		case <-t.ctx.Done():
		}
	}
	return true
}
