package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

func TestHandshakeRefusals(t *testing.T) {
	useKey := func(seed byte) func(*Transport) {
		return func(transport *Transport) {
			certificate, err := newCertificate(crypto.NewSigningKey([32]byte{seed}))
			require.NoError(t, err)
			transport.certificate = certificate
		}
	}
	for name, test := range map[string]struct {
		configureDialer func(*Transport)
		expectedError   string
	}{
		"other network":    {func(transport *Transport) { transport.config.Network[0] = 1 }, "it has protocol version 4 on network 01"},
		"unregistered key": {useKey(99), "not the identity of another registered validator"},
		"listener's key":   {useKey(1), "not the identity of another registered validator"},
		"certificate without its private key": {func(transport *Transport) {
			transport.certificate.PrivateKey = crypto.NewSigningKey([32]byte{99}).Standard()
		}, "invalid signature"},
		"oversized certificate chain": {func(transport *Transport) {
			transport.certificate.Certificate = append(transport.certificate.Certificate, make([]byte, 200<<10))
		}, "handshake exceeds the limit"},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startNodes(t, 2, func(index int, transport *Transport) {
				if index == 0 {
					test.configureDialer(transport)
				}
			})
			listener, err := Listen(t.Context(), "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			dialed, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			go func() { _ = nodes[0].runHandshake(t.Context(), dialed, nodes[0].getPeer(1)) }()
			accepted, err := listener.Accept()
			require.NoError(t, err)
			require.ErrorContains(t, nodes[1].runHandshake(t.Context(), accepted, nil), test.expectedError)
			require.Empty(t, nodes[1].listConnections(0))
		})
	}
}

func TestIdleUnauthenticatedConnectionsDoNotLockOutPeers(t *testing.T) {
	const limit = 4
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		transport.handshakeLimit, transport.timing.handshakeTimeout = limit, time.Hour
	})
	var conns []net.Conn
	for range limit + len(nodes) {
		conn, err := net.Dial("tcp", nodes[1].config.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		conns = append(conns, conn)
	}
	sendUntilReceived(t, nodes[0], nodes[1], 1)
	require.NoError(t, conns[0].SetReadDeadline(time.Now().Add(testTimeout)))
	_, err := conns[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

// slowConn delays each write.
type slowConn struct {
	net.Conn
	delay time.Duration
}

func (c slowConn) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

func TestPeerThatAlwaysExceedsTheHandshakeTimeoutConnects(t *testing.T) {
	longtest.SkipIfShort(t)
	const handshakeTimeout = 200 * time.Millisecond
	nodes := startNodes(t, 2, func(index int, transport *Transport) {
		transport.timing.handshakeTimeout = handshakeTimeout
		if index == 1 {
			transport.config.WrapConn = func(conn net.Conn, _ func() (protocol.ValidatorID, bool)) net.Conn {
				return slowConn{conn, 2 * handshakeTimeout}
			}
		}
	})
	sendUntilReceived(t, nodes[0], nodes[1], 1)
}

func TestQueuedMessageOfAReplacedKeyIsDropped(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	nodes[1].Send(&testMessage{}, 0)
	<-nodes[0].wakeup
	nodes[0].SetEndpoints([]Endpoint{nodes[0].registry.Load().endpoints[0], {Identity: protocol.Address{1}}})
	require.True(t, nodes[0].Dispatch(nodes[0].inbox))
	require.Nil(t, nodes[0].received)
}
