package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// A listener that never accepts is what a dialer sees of a paused process.
func TestPausedPeerStaysConnectedUntilItRefusesADial(t *testing.T) {
	longtest.SkipIfShort(t)
	const handshakeTimeout = 10 * time.Millisecond
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		transport.timing.handshakeTimeout, transport.timing.maxBackoff = handshakeTimeout, 200*time.Millisecond
	})
	dialer, endpoints := nodes[0], slices.Clone(nodes[0].registry.Load().endpoints)
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	endpoints[1].Address = listener.Addr().String()
	dialer.SetEndpoints(endpoints)
	require.False(t, dialer.IsConnected(1))

	dialer.KeepConnected("test", []protocol.ValidatorID{1})
	waitUntil(t, func() bool { return dialer.IsConnected(1) })
	require.Never(t, func() bool { return !dialer.IsConnected(1) }, 50*handshakeTimeout, time.Millisecond, "between two dials")
	require.NoError(t, listener.Close())
	waitUntil(t, func() bool { return !dialer.IsConnected(1) })
}

// The dialer's registry is reverted to before a replacement of the peer's key.
func TestS6PeerWithAnUnknownKeyAtItsAddressCountsAsConnected(t *testing.T) {
	nodes := startNodes(t, 2, func(int, *Transport) {})
	dialer, endpoints := nodes[0], slices.Clone(nodes[0].registry.Load().endpoints)
	endpoints[1].Identity = protocol.Address{1}
	dialer.SetEndpoints(endpoints)
	require.ErrorIs(t, dialer.dial(dialer.getPeer(1)), errUnregistered)
	require.True(t, dialer.IsConnected(1))
	require.False(t, dialer.HasConnection(1))
}
