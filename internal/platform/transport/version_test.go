package transport

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeerOfFormat1IsRefusedByName(t *testing.T) {
	nodes := startNodes(t, 2, func(int, *Transport) {})
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	old := &tls.Config{NextProtos: []string{"salvora/1/0123"}, Certificates: []tls.Certificate{nodes[1].certificate}, InsecureSkipVerify: true}
	requireRefusal := func(newPeer func(net.Conn, *tls.Config) *tls.Conn, dialed *peer, expectedError string) {
		peerConn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer peerConn.Close()
		go func() { _ = newPeer(peerConn, old).HandshakeContext(t.Context()) }()
		conn, err := listener.Accept()
		require.NoError(t, err)
		require.ErrorContains(t, nodes[0].runHandshake(t.Context(), conn, dialed), expectedError)
	}
	requireRefusal(tls.Client, nil, "it has protocol version 1 on network 0123")
	requireRefusal(tls.Server, nodes[0].getPeer(1), "peer is incompatible with protocol version 4")
}
