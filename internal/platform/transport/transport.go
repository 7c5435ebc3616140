// Package transport owns the authenticated connections between validators.
//
// Each pair of validators shares one mutual TLS 1.3 connection, which either side opens on demand.
// Delivery is best effort: Send never blocks, and queues drop what is stale or over their bound. An
// idle connection costs one goroutine; a writer goroutine exists only while messages are queued.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// maxPinnedDialsPerTick spreads the handshakes for a large KeepConnected group over several ticks.
const maxPinnedDialsPerTick = 32

// Endpoint is the registry entry of one validator.
type Endpoint struct {
	Identity  protocol.Address
	Address   string // host:port; empty for a validator that accepts no connections
	IsRevoked bool   // treats the validator as unregistered
}

// ConnWrapper intercepts the bytes of a peer connection, below TLS. getPeer returns the remote
// validator; for an accepted connection it reports false until the handshake has completed.
type ConnWrapper func(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) net.Conn

// Config configures a Transport.
type Config struct {
	Network  protocol.NetworkID
	Self     protocol.ValidatorID
	Identity *crypto.SigningKey
	Listener net.Listener // nil for an outbound-only validator
	Logger   *slog.Logger
	WrapConn ConnWrapper // optional
}

// Transport sends and receives the peer messages of one validator. It is safe for concurrent use.
type Transport struct {
	config      Config
	timing      timing
	lookUpHost  func(ctx context.Context, hostName string) ([]string, error)
	certificate tls.Certificate
	startTime   time.Time
	ctx         context.Context // canceled by Close
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	registry       atomic.Pointer[registry]
	routes         [256]atomic.Pointer[route] // by host.Kind
	queuedBytes    atomic.Int64               // sum over all send queues
	receiving      receiveBudget
	handshakes     connlimit.Table // accepted connections that are not of a registered validator
	handshakeLimit int
	redials        *semaphore.Weighted // see maxRefusedRedials
	warnings       *rate.Limiter
	writeBuffers   sync.Pool

	probes      atomic.Pointer[host.Probes]
	probeBudget *probeBudget
	// probedAddresses holds each dialed address whose unregistered peer is still connected.
	probedAddresses sync.Map

	mutex       sync.Mutex
	peers       map[protocol.ValidatorID]*peer // at most one for each registry entry, and one for each unregistered connection
	probedCount protocol.ValidatorID
	groups      map[string][]protocol.ValidatorID
}

// registry is an immutable copy of the peer directory.
type registry struct {
	endpoints []Endpoint
	ids       map[protocol.Address]protocol.ValidatorID
	replaced  chan struct{} // closed by the next SetEndpoints
}

type route struct {
	inbox   *Inbox
	handler host.Handler
}

// New returns a transport with an empty peer directory. Call SetEndpoints, Register, then Start.
func New(config Config) (*Transport, error) {
	certificate, err := newCertificate(config.Identity)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config:         config,
		timing:         newTiming(),
		lookUpHost:     net.DefaultResolver.LookupHost,
		certificate:    certificate,
		startTime:      time.Now(),
		receiving:      receiveBudget{limit: maxReceivingBytes},
		handshakeLimit: maxPendingHandshakes,
		redials:        semaphore.NewWeighted(maxRefusedRedials),
		warnings:       rate.NewLimiter(1, 20),
		writeBuffers:   sync.Pool{New: func() any { return new(writeBuffers) }},
		probeBudget:    newProbeBudget(),
		peers:          make(map[protocol.ValidatorID]*peer),
		groups:         make(map[string][]protocol.ValidatorID),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.registry.Store(&registry{replaced: make(chan struct{})})
	return t, nil
}

// Start begins to accept and maintain connections.
func (t *Transport) Start() {
	if t.config.Listener != nil {
		t.goroutines.Go(t.acceptConnections)
	}
	t.goroutines.Go(func() {
		for realtime.Sleep(t.ctx, t.timing.tick) {
			t.maintainPeers()
		}
	})
}

// Close closes the listener and every connection, and waits for the transport's goroutines.
func (t *Transport) Close() {
	t.cancel()
	if t.config.Listener != nil {
		_ = t.config.Listener.Close()
	}
	for _, p := range t.listPeers() {
		p.closeConnections()
	}
	t.goroutines.Wait()
}

// SetEndpoints replaces the peer directory, which is indexed by validator ID, and keeps the slice.
// A changed address applies from the next dial, and a revocation or changed identity from the next tick.
func (t *Transport) SetEndpoints(endpoints []Endpoint) {
	ids := make(map[protocol.Address]protocol.ValidatorID, len(endpoints))
	for id, endpoint := range endpoints {
		if !endpoint.IsRevoked {
			ids[endpoint.Identity] = protocol.ValidatorID(id)
		}
	}
	close(t.registry.Swap(&registry{endpoints: endpoints, ids: ids, replaced: make(chan struct{})}).replaced)
}

// SetAddressHint sets the address that is dialed after the directory's address of id has failed. "" removes it.
func (t *Transport) SetAddressHint(id protocol.ValidatorID, address string) {
	if p := t.getPeer(id); p != nil {
		p.addressHint.Store(&address)
	}
}

// Register queues inbound messages of kind in inbox, from which Dispatch passes them to handler.
// Messages of an unregistered kind are dropped.
func (t *Transport) Register(kind host.Kind, inbox *Inbox, handler host.Handler) {
	t.routes[kind].Store(&route{inbox: inbox, handler: handler})
}

// Dispatch handles the next message of inbox on the calling goroutine, and reports false if there
// is none. A handler error counts against the sender; a throttled sender's messages are dropped,
// and so are those of a key that has lost its ID.
func (t *Transport) Dispatch(inbox *Inbox) bool {
	message, ok := inbox.pop()
	if !ok {
		return false
	}
	if message.handled != nil {
		defer close(message.handled)
	}
	if c := message.connection; message.sender.getThrottleDelay() > 0 || c != nil && c.identity != message.sender.getEndpoint().Identity {
		return true
	}
	if err := t.routes[message.kind].Load().handler(message.sender.id, message.payload); err != nil {
		t.logWarning("invalid peer message", "peer", message.sender.id, "kind", message.kind, "error", err)
		message.sender.addPenalty(err)
	}
	return true
}

// Send encodes message once and queues it for each of ids, which may include the local validator.
func (t *Transport) Send(message host.Message, ids ...protocol.ValidatorID) {
	if len(ids) == 0 {
		return
	}
	encoded, err := encodeFrame(message)
	if err != nil {
		t.logWarning("message not sent", "error", err)
		return
	}
	_, isDownload := message.(host.Download)
	for _, id := range ids {
		switch p := t.getPeer(id); {
		case p == nil:
		case p.probed != nil:
			t.probeBudget.chargeBytes(p.probed.client, len(encoded), t.getElapsed())
			p.send(encoded)
		case id != t.config.Self:
			if isDownload {
				p.downloadEnd.Store(int64(t.getElapsed() + downloadDuration))
			}
			p.send(encoded)
		default:
			if route := t.routes[message.Kind()].Load(); route != nil {
				local := inboundMessage{sender: p, kind: message.Kind(), payload: encoded[frameHeaderSize:]}
				route.inbox.push(t.ctx, local, DropOnOverflow)
			}
		}
	}
}

// KeepConnected replaces the named group of pinned peers. They are dialed ahead of any message, and
// their connections are never closed for idleness.
func (t *Transport) KeepConnected(group string, ids []protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(ids) == 0 {
		delete(t.groups, group)
	} else {
		t.groups[group] = slices.Clone(ids)
	}
}

// getPeer returns the state for id, or nil if id is not in the directory.
func (t *Transport) getPeer(id protocol.ValidatorID) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[id]
	if p == nil && int(id) < len(t.registry.Load().endpoints) {
		p = &peer{transport: t, id: id, queue: sendQueue{totalBytes: &t.queuedBytes}}
		t.peers[id] = p
	}
	return p
}

// listPeers returns the peers in map order, which varies, so that unreachable peers cannot use up
// maxPinnedDialsPerTick on every tick.
func (t *Transport) listPeers() []*peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]*peer, 0, len(t.peers)), maps.Values(t.peers))
}

// listPinned reports for each validator ID whether a KeepConnected group holds it.
func (t *Transport) listPinned() []bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pinned := make([]bool, len(t.registry.Load().endpoints))
	for _, ids := range t.groups {
		for _, id := range ids {
			if int(id) < len(pinned) && id != t.config.Self {
				pinned[id] = true
			}
		}
	}
	return pinned
}

// maintainPeers applies every timeout in one pass, so that connections need no timers of their own.
func (t *Transport) maintainPeers() {
	pinned := t.listPinned()
	for id, isPinned := range pinned {
		if isPinned {
			t.getPeer(protocol.ValidatorID(id))
		}
	}
	dialCount := 0
	for _, p := range t.listPeers() {
		isPinned := int(p.id) < len(pinned) && pinned[p.id]
		p.maintain(isPinned)
		if isPinned && dialCount < maxPinnedDialsPerTick && p.connect() {
			dialCount++
		}
	}
}

// getElapsed returns the monotonic time since New. It is positive, so zero can stand for "never".
func (t *Transport) getElapsed() time.Duration { return time.Since(t.startTime) + 1 }

// logWarning logs at a bounded rate, because peers can cause warnings at will.
func (t *Transport) logWarning(message string, attributes ...any) {
	if t.warnings.Allow() {
		t.config.Logger.Warn(message, attributes...)
	}
}
