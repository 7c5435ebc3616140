package transport

import (
	"crypto/tls"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

type unrequestedMessage struct{ testMessage }

func (*unrequestedMessage) Kind() host.Kind { return testKind + 1 }

func startProbingNode(t *testing.T) *testNode {
	return startNodes(t, 1, func(_ int, transport *Transport) {
		transport.timing.tick = time.Hour
		transport.SetProbes(map[host.Kind]host.Message{testKind: new(testMessage)})
	})[0]
}

// dialUnregistered returns an error unless a probe arrives.
func dialUnregistered(t *testing.T, node *testNode) (*tls.Conn, error) {
	certificate, err := newCertificate(crypto.NewSigningKey([32]byte{99}))
	require.NoError(t, err)
	stream, err := tls.Dial("tcp", node.config.Listener.Addr().String(), &tls.Config{
		Certificates: []tls.Certificate{certificate}, NextProtos: []string{getApplicationProtocol(node.config.Network)}, InsecureSkipVerify: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadFull(stream, make([]byte, frameHeaderSize))
	return stream, err
}

func TestUnregisteredPeerDeliversOnlyOneResponseToAProbe(t *testing.T) {
	node := startProbingNode(t)
	node.Register(testKind+1, node.inbox, func(protocol.ValidatorID, []byte) error { return nil })
	stream, err := dialUnregistered(t, node)
	require.NoError(t, err)
	for _, message := range []host.Message{new(unrequestedMessage), &testMessage{Sequence: 1}, &testMessage{Sequence: 2}} {
		frame, err := encodeFrame(message)
		require.NoError(t, err)
		_, err = stream.Write(frame)
		require.NoError(t, err)
	}
	require.NoError(t, stream.CloseWrite())
	_, err = io.Copy(io.Discard, stream) // The node closes after it has read every message.
	require.NoError(t, err)
	require.True(t, node.Dispatch(node.inbox))
	require.False(t, node.Dispatch(node.inbox))
	require.Equal(t, 1, node.received.Sequence)
	require.Equal(t, UnregisteredID, node.received.from)
}

func TestUnregisteredPeersAreBoundedInCountAndBytes(t *testing.T) {
	longtest.SkipIfShort(t)
	node := startProbingNode(t)
	for range maxProbedPeers {
		stream, err := dialUnregistered(t, node)
		require.NoError(t, err)
		_, err = stream.Write(slices.Repeat(append(frameHeader{size: maxFragmentSize}.appendTo(nil), make([]byte, maxFragmentSize)...), 2048))
		require.Error(t, err)
	}
	_, err := dialUnregistered(t, node)
	require.ErrorIs(t, err, io.EOF)
}

func TestProbedPeerReconnectsOnceItIsRegistered(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	founder, joiner, endpoints := nodes[0], nodes[1], nodes[0].registry.Load().endpoints
	founder.SetEndpoints(endpoints[:1])
	founder.SetProbes(map[host.Kind]host.Message{testKind: &testMessage{Sequence: 7}})
	joiner.KeepConnected("relays", []protocol.ValidatorID{0})
	require.Equal(t, 7, joiner.receiveMessage(t).Sequence)
	founder.SetEndpoints(endpoints)
	waitUntil(t, func() bool { return len(founder.listConnections(1)) > 0 })
}
