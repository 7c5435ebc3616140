package transport

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/salvora/salvora/internal/lab/longtest"
)

// setPacketLoss makes the kernel drop, or stop dropping, every packet that arrives at socket.
func setPacketLoss(t *testing.T, socket any, isDropping bool) {
	rawConn, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		if isDropping {
			program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
		} else {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
	}))
	if err != nil {
		t.Skipf("socket filters are unavailable: %v", err)
	}
}

func TestConnectionsUseTheRequestedCongestionControl(t *testing.T) {
	t.Setenv(congestionControlVariable, "reno") // Linux allows it to every process.
	nodes := startNodes(t, 2, nil)
	nodes[0].Send(&testMessage{}, 1)
	nodes[1].receiveMessage(t)
	require.Equal(t, "reno", readCongestionControl(t, nodes[0].listConnections(1)[0].socket.Conn))
}

func readCongestionControl(t *testing.T, conn net.Conn) (algorithm string) {
	rawConn, err := conn.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		algorithm, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	require.NoError(t, err)
	return algorithm
}

func TestClientConnectionsUseTheRequestedCongestionControl(t *testing.T) {
	t.Setenv(congestionControlVariable, "reno")
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, "reno", readCongestionControl(t, accepted))
}

func TestRefusedCongestionControlIsReportedAndKeepsConnections(t *testing.T) {
	t.Setenv(congestionControlVariable, "reno")
	require.NoError(t, CheckCongestionControl())
	t.Setenv(congestionControlVariable, "missing")
	require.ErrorContains(t, CheckCongestionControl(), `algorithm "missing" is refused`)
	nodes := startNodes(t, 2, nil)
	nodes[0].Send(&testMessage{}, 1)
	nodes[1].receiveMessage(t)
}

func TestPartitionIsDetectedWithoutPings(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	nodes := startNodes(t, 2, func(_ int, transport *Transport) { transport.timing.pingDelay = time.Hour })
	sendUntilReceived(t, nodes[0], nodes[1], 1)
	setPacketLoss(t, nodes[1].config.Listener, true)
	setPacketLoss(t, nodes[1].listConnections(0)[0].socket.Conn, true)
	nodes[0].Send(&testMessage{}, 1)
	waitUntil(t, func() bool { return len(nodes[0].listConnections(1)) == 0 })
	setPacketLoss(t, nodes[1].config.Listener, false)
	sendUntilReceived(t, nodes[0], nodes[1], 2)
	sendUntilReceived(t, nodes[1], nodes[0], 3)
}
