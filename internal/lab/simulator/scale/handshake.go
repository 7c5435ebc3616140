package scale

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

// The rules of package transport for idle connections.
const (
	maintenanceInterval   = time.Second
	idleTimeout           = 120 * time.Second
	excessIdleTimeout     = 15 * time.Second
	excessConnectionCount = 200
)

// sessionTable holds one machine's TLS sessions. Opening one takes two round trips, and handshakeCost on a
// thread of its own at each end. It never fails: a stopped peer drops the messages instead.
type sessionTable struct {
	network      *network
	machine      *machine
	sessions     map[protocol.ValidatorID]*session
	pinnedGroups map[string][]protocol.ValidatorID
}

type session struct {
	isOpen, isDialed bool
	useTime          time.Duration
	queuedSends      []func()
}

func newSessionTable(n *network, m *machine) *sessionTable {
	t := &sessionTable{n, m, map[protocol.ValidatorID]*session{}, map[string][]protocol.ValidatorID{}}
	m.world.After(time.Duration(m.world.Random().Int64N(int64(maintenanceInterval))), t.maintainSessions)
	return t
}

// runWhenOpen calls send once the session with peer is open, and dials if there is none.
func (t *sessionTable) runWhenOpen(peer protocol.ValidatorID, send func()) {
	if t.sessions[peer] == nil {
		t.dialPeer(peer)
	}
	s := t.sessions[peer]
	if s.useTime = t.machine.world.Elapsed(); s.isOpen {
		send()
	} else {
		s.queuedSends = append(s.queuedSends, send)
	}
}

func (t *sessionTable) dialPeer(peer protocol.ValidatorID) {
	t.sessions[peer] = &session{isDialed: true}
	dialer, acceptor := t.machine, t.network.machines[peer]
	dialer.world.After(t.network.getRoundTrip(dialer.id, peer), func() {
		t.network.runAtPeer(dialer.id, peer, func() {
			acceptor.sessions.completeHandshake(dialer.id, func() {
				t.network.runAtPeer(peer, dialer.id, func() { t.completeHandshake(peer, func() {}) })
			})
		})
	})
}

func (t *sessionTable) completeHandshake(peer protocol.ValidatorID, onDone func()) {
	cpu := t.machine.processor
	(&thread{processor: cpu}).runCallback(func() {
		cpu.runAfterWork(handshakeCost, func() {
			if t.sessions[peer] == nil {
				t.sessions[peer] = new(session)
			}
			s := t.sessions[peer]
			s.isOpen, s.useTime = true, t.machine.world.Elapsed()
			for len(s.queuedSends) > 0 {
				bounded.PopFront(&s.queuedSends)()
			}
			onDone()
		})
	})
}

func (t *sessionTable) recordReceipt(peer protocol.ValidatorID) {
	if s := t.sessions[peer]; s != nil {
		s.useTime = t.machine.world.Elapsed()
	}
}

func (t *sessionTable) maintainSessions() {
	m, timeout := t.machine, idleTimeout
	m.world.After(maintenanceInterval, t.maintainSessions)
	for _, group := range slices.Sorted(maps.Keys(t.pinnedGroups)) {
		for _, peer := range t.pinnedGroups[group] {
			if peer != m.id {
				t.runWhenOpen(peer, func() {})
			}
		}
	}
	if len(t.sessions) > excessConnectionCount {
		timeout = excessIdleTimeout
	}
	for _, peer := range slices.Sorted(maps.Keys(t.sessions)) {
		if s := t.sessions[peer]; s.isOpen && s.isDialed && m.world.Elapsed()-s.useTime > timeout {
			delete(t.sessions, peer)
			t.network.runAtPeer(m.id, peer, func() { t.network.machines[peer].sessions.closeSession(m.id) })
		}
	}
}

func (t *sessionTable) closeSession(peer protocol.ValidatorID) {
	if s := t.sessions[peer]; s != nil && s.isOpen {
		delete(t.sessions, peer)
	}
}
