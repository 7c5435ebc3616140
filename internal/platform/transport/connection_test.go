package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// stalledConn blocks each write after isStalled is set, until Close.
type stalledConn struct {
	net.Conn
	isStalled *atomic.Bool
	closed    chan struct{}
}

func (c *stalledConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.closed
	}
	return c.Conn.Write(data)
}

func (c *stalledConn) Close() error {
	defer close(c.closed)
	return c.Conn.Close()
}

func TestWriteTimeoutClosesOnlyABlockedConnection(t *testing.T) {
	longtest.SkipIfShort(t)
	var isStalled atomic.Bool
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		transport.timing.writeTimeout, transport.timing.pingDelay = time.Second, time.Hour
		transport.config.WrapConn = func(conn net.Conn, _ func() (protocol.ValidatorID, bool)) net.Conn {
			return &stalledConn{conn, &isStalled, make(chan struct{})}
		}
	})
	nodes[0].Send(&testMessage{}, 1)
	nodes[1].receiveMessage(t)
	time.Sleep(1200 * time.Millisecond)
	require.Len(t, nodes[0].listConnections(1), 1)
	isStalled.Store(true)
	nodes[0].Send(&testMessage{}, 1)
	waitUntil(t, func() bool { return len(nodes[0].listConnections(1)) == 0 })
}
