package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/platform/realtime"
)

// maxPendingHandshakes bounds the accepted connections that are not of a registered validator, beyond one for
// each validator. After a restart of the network, all of them dial each root member; a slow member that
// evicted their handshakes would spend all its CPU time on their retries.
const maxPendingHandshakes = 512

// Listen opens a listener for Config.Listener, or for clients. Its connections inherit the peers' congestion control.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, rawConn syscall.RawConn) error {
		return rawConn.Control(func(descriptor uintptr) {
			_ = requestCongestionControl(int(descriptor), getCongestionControl()) // See CheckCongestionControl.
		})
	}}
	config.SetMultipathTCP(false) // Go's default for listeners; such sockets refuse TCP_USER_TIMEOUT.
	return config.Listen(ctx, "tcp", address)
}

// evictableConn is an entry of Transport.handshakes. Its Close also ends a reader that waits for the probeBudget.
type evictableConn struct {
	net.Conn
	cancel context.CancelFunc
}

func (c *evictableConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (t *Transport) acceptConnections() {
	budget := connlimit.ReadBudget()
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
		limit := min(t.handshakeLimit+len(t.registry.Load().endpoints), budget.Handshakes)
		ctx, cancel := context.WithCancel(t.ctx)
		entry := &evictableConn{conn, cancel}
		if evicted := t.handshakes.Add(entry, limit); evicted != nil {
			_ = evicted.Close()
		}
		t.goroutines.Go(func() {
			defer cancel()
			defer t.handshakes.Remove(entry)
			if err := t.runHandshake(ctx, conn, nil); err != nil {
				t.logHandshakeError(conn.RemoteAddr().String(), err)
			}
		})
	}
}
