package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/salvora/salvora/internal/platform/realtime"
)

// maxPendingHandshakes bounds the accepted connections that are not authenticated yet, beyond one for
// each validator. After a restart of the network, all of them dial each root member; a slow member that
// evicted their handshakes would spend all its CPU time on their retries.
const maxPendingHandshakes = 512

// Listen opens a listener for Config.Listener.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // Go's default for listeners; such sockets refuse TCP_USER_TIMEOUT.
	return config.Listen(ctx, "tcp", address)
}

func (t *Transport) acceptConnections() {
	for {
		conn, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logWarning("cannot accept a peer connection", "error", err)
			realtime.Sleep(t.ctx, t.timing.minBackoff)
			continue
		}
		address := conn.RemoteAddr().String()
		source, _, _ := net.SplitHostPort(address)
		ctx, cancel := context.WithCancel(t.ctx)
		pending := &pendingHandshake{source: source, cancel: cancel}
		t.handshakes.add(pending, len(t.registry.Load().endpoints))
		t.goroutines.Go(func() {
			defer t.handshakes.remove(pending)
			if err := t.runHandshake(ctx, conn, nil); err != nil {
				t.logHandshakeError(address, err)
			}
		})
	}
}

type pendingHandshake struct {
	source string // remote IP address
	cancel context.CancelFunc
}

// handshakeTable bounds pending handshakes. When it is full, it cancels the oldest one from the
// address that has the most, so that connections that send nothing cannot lock out validators.
type handshakeTable struct {
	limit int

	mutex   sync.Mutex
	pending []*pendingHandshake // oldest first
}

func (h *handshakeTable) add(handshake *pendingHandshake, validatorCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pending = append(h.pending, handshake)
	if len(h.pending) <= h.limit+validatorCount {
		return
	}
	counts := make(map[string]int)
	for _, pending := range h.pending {
		counts[pending.source]++
	}
	h.removeLocked(slices.MaxFunc(h.pending, func(x, y *pendingHandshake) int { return counts[x.source] - counts[y.source] }))
}

func (h *handshakeTable) remove(handshake *pendingHandshake) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removeLocked(handshake)
}

func (h *handshakeTable) removeLocked(handshake *pendingHandshake) {
	handshake.cancel()
	h.pending = slices.DeleteFunc(h.pending, func(pending *pendingHandshake) bool { return pending == handshake })
}
