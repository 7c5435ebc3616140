package connlimit

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"
)

const (
	// excessDivisor gives the part of a listener's limit that is kept for refusing connections with an answer.
	excessDivisor = 9
	// excessTimeout is the time in which an excess connection can finish its calls and read a refusal.
	excessTimeout = 5 * time.Second
)

// NewListener keeps at most limit connections open. A connection that a full Table evicts becomes excess: it stays
// open for up to excessTimeout, so that the server can answer that it is busy.
func NewListener(inner net.Listener, limit int) net.Listener {
	excessLimit := max(limit/excessDivisor, 1)
	return &listener{Listener: inner, admittedLimit: limit - excessLimit, excessLimit: excessLimit, admitted: Table{keepsOlderConnections: true}}
}

// IsExcess reports whether conn, from NewListener or a TLS listener around it, must get no further service.
func IsExcess(conn net.Conn) bool {
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		conn = encrypted.NetConn()
	}
	limited, isLimited := conn.(*limitedConn)
	return isLimited && limited.closeTimer.Load() != nil
}

type listener struct {
	net.Listener
	admittedLimit, excessLimit int
	admitted, excess           Table
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &limitedConn{Conn: inner, listener: l, reader: bufio.NewReader(inner)}
	if excess, isFull := l.admitted.Add(conn, l.admittedLimit).(*limitedConn); isFull {
		excess.closeTimer.Store(time.AfterFunc(excessTimeout, func() { _ = excess.Close() }))
		if evicted := l.excess.Add(excess, l.excessLimit); evicted != nil {
			_ = evicted.Close()
		}
	}
	return conn, nil
}

type limitedConn struct {
	net.Conn
	listener   *listener
	reader     *bufio.Reader
	closeTimer atomic.Pointer[time.Timer] // Nil unless the connection is excess.
}

// Read implements net.Conn. The HTTP/2 server would otherwise make two system calls for each frame.
func (c *limitedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

// Close implements net.Conn.
func (c *limitedConn) Close() error {
	if timer := c.closeTimer.Load(); timer != nil {
		timer.Stop()
	}
	defer c.listener.excess.Remove(c)
	defer c.listener.admitted.Remove(c)
	return c.Conn.Close()
}
