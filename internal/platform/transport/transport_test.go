package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	testTimeout = 20 * time.Second
	testKind    = host.KindBaseShard
)

type testMessage struct {
	Sequence int
	Data     []byte
	from     protocol.ValidatorID
}

func (*testMessage) Kind() host.Kind { return testKind }

func (m *testMessage) Code(c *codec.Codec) {
	codec.Uint(c, &m.Sequence)
	c.Bytes(&m.Data, protocol.MaxMessageSize)
}

type testNode struct {
	*Transport
	inbox    *Inbox
	wakeup   chan struct{}
	received *testMessage
}

// startNodes starts count transports on loopback. configure runs before each one starts.
func startNodes(t testing.TB, count int, configure func(index int, transport *Transport)) []*testNode {
	nodes := make([]*testNode, count)
	endpoints := make([]Endpoint, count)
	for index := range nodes {
		listener, err := Listen(t.Context(), "127.0.0.1:0")
		require.NoError(t, err)
		identity := crypto.NewSigningKey([32]byte{byte(index), byte(index >> 8)})
		transport, err := New(Config{
			Self: protocol.ValidatorID(index), Identity: identity, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(transport.Close)
		transport.timing.tick = 10 * time.Millisecond
		node := &testNode{Transport: transport, wakeup: make(chan struct{}, 1)}
		node.inbox = NewInbox(BlockOnOverflow, func() {
			select {
			case node.wakeup <- struct{}{}:
			default:
			}
		})
		transport.Register(testKind, node.inbox, func(from protocol.ValidatorID, payload []byte) error {
			node.received = &testMessage{from: from}
			return codec.Decode(payload, node.received)
		})
		nodes[index], endpoints[index] = node, Endpoint{Identity: identity.Public(), Address: listener.Addr().String()}
	}
	for index, node := range nodes {
		node.SetEndpoints(endpoints)
		if configure != nil {
			configure(index, node.Transport)
		}
	}
	for _, node := range nodes {
		node.Start()
	}
	return nodes
}

func (n *testNode) receiveMessage(t testing.TB) *testMessage {
	timeout := time.After(testTimeout)
	for !n.Dispatch(n.inbox) {
		select {
		case <-n.wakeup:
		case <-timeout:
			require.FailNow(t, "no message arrived")
		}
	}
	return n.received
}

func (n *testNode) listConnections(id protocol.ValidatorID) []*connection {
	p := n.getPeer(id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return append([]*connection(nil), p.connections...)
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond)
}

func TestDeliversEverySizeInOrder(t *testing.T) {
	nodes := startNodes(t, 3, nil)
	sizes := []int{0, 1, maxUnbudgetedPayload, maxWriteSize - 11, 3, maxWriteSize, 1 << 20, protocol.MaxMessageSize - 5}
	data := make([]byte, protocol.MaxMessageSize)
	for index := range data {
		data[index] = byte(index % 251)
	}
	nodes[0].Send(&testMessage{Data: data}, 0, 1, 2) // Exceeds the limit once encoded.
	for sequence, size := range sizes {
		nodes[0].Send(&testMessage{Sequence: sequence, Data: data[:size]}, 0, 1, 2, 99)
	}
	for _, node := range nodes {
		for sequence, size := range sizes {
			message := node.receiveMessage(t)
			require.Equal(t, sequence, message.Sequence)
			require.Zero(t, message.from)
			require.True(t, string(data[:size]) == string(message.Data), "payload of %d bytes differs", size)
		}
	}
}

func TestSimultaneousDialsLoseNothingAndLeaveOneConnection(t *testing.T) {
	const messageCount = 200
	var dialsStarted sync.WaitGroup
	dialsStarted.Add(2)
	nodes := startNodes(t, 2, func(_ int, transport *Transport) {
		markStarted := sync.OnceFunc(dialsStarted.Done)
		transport.config.WrapConn = func(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) net.Conn {
			if _, isDialed := getPeer(); isDialed {
				markStarted()
				dialsStarted.Wait()
			}
			return conn
		}
	})
	for sequence := range messageCount {
		nodes[0].Send(&testMessage{Sequence: sequence}, 1)
		nodes[1].Send(&testMessage{Sequence: sequence}, 0)
		time.Sleep(time.Millisecond)
	}
	for index, node := range nodes {
		sequences := make(map[int]bool)
		for range messageCount {
			sequences[node.receiveMessage(t).Sequence] = true
		}
		require.Len(t, sequences, messageCount)
		waitUntil(t, func() bool { return len(node.listConnections(protocol.ValidatorID(1-index))) == 1 })
	}
}

func TestIdleConnectionClosesUnlessPinned(t *testing.T) {
	longtest.SkipIfShort(t)
	nodes := startNodes(t, 3, func(_ int, transport *Transport) {
		transport.timing.idleTimeout, transport.timing.keepAlive = time.Second, 50*time.Millisecond
	})
	nodes[0].KeepConnected("committee", []protocol.ValidatorID{0, 1})
	waitUntil(t, func() bool { return len(nodes[1].listConnections(0)) == 1 })
	pinned := nodes[1].listConnections(0)[0]
	nodes[0].Send(&testMessage{}, 2)
	nodes[2].receiveMessage(t)

	waitUntil(t, func() bool { return len(nodes[0].listConnections(2))+len(nodes[2].listConnections(0)) == 0 })
	require.NoError(t, pinned.ctx.Err())
	nodes[2].Send(&testMessage{Sequence: 7}, 0)
	require.Equal(t, 7, nodes[0].receiveMessage(t).Sequence)
}

// lossyConn discards writes and ignores Close once its generation has passed, like a NAT that has
// lost its mapping.
type lossyConn struct {
	net.Conn
	generation        int64
	currentGeneration *atomic.Int64
}

func (c *lossyConn) Write(data []byte) (int, error) {
	if c.generation != c.currentGeneration.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *lossyConn) Close() error {
	if c.generation != c.currentGeneration.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func configureLossyLinks(transport *Transport, generation *atomic.Int64) {
	transport.timing.pingDelay, transport.timing.pingTimeout = 20*time.Millisecond, 300*time.Millisecond
	transport.config.WrapConn = func(conn net.Conn, _ func() (protocol.ValidatorID, bool)) net.Conn {
		return &lossyConn{Conn: conn, generation: generation.Load(), currentGeneration: generation}
	}
}

// sendUntilReceived repeats a message until one copy arrives.
func sendUntilReceived(t *testing.T, sender, receiver *testNode, sequence int) {
	t.Helper()
	waitUntil(t, func() bool {
		sender.Send(&testMessage{Sequence: sequence}, receiver.config.Self)
		return receiver.Dispatch(receiver.inbox) && receiver.received.Sequence == sequence
	})
}

func TestHomeNetworkSilentlyDeadLinkIsReplaced(t *testing.T) {
	var generation atomic.Int64
	nodes := startNodes(t, 2, func(_ int, transport *Transport) { configureLossyLinks(transport, &generation) })
	sendUntilReceived(t, nodes[1], nodes[0], 1)
	generation.Add(1)
	sendUntilReceived(t, nodes[1], nodes[0], 2)
	sendUntilReceived(t, nodes[0], nodes[1], 3)
}

func TestHomeNetworkOutboundOnlyNodeStaysReachable(t *testing.T) {
	var generation atomic.Int64
	nodes := startNodes(t, 2, func(index int, transport *Transport) {
		configureLossyLinks(transport, &generation)
		if index == 1 {
			require.NoError(t, transport.config.Listener.Close())
			transport.config.Listener = nil
			transport.registry.Load().endpoints[1].Address = ""
			transport.timing.natKeepAlive = 50 * time.Millisecond
		}
	})
	nodes[1].KeepConnected("committee", []protocol.ValidatorID{0})
	sendUntilReceived(t, nodes[0], nodes[1], 1)
	generation.Add(1)
	sendUntilReceived(t, nodes[0], nodes[1], 2)
}

func TestHomeNetworkChangedAddressIsDialed(t *testing.T) {
	nodes := startNodes(t, 3, nil)
	endpoints := nodes[0].registry.Load().endpoints
	nodes[0].SetEndpoints([]Endpoint{endpoints[0], {Identity: endpoints[1].Identity, Address: endpoints[2].Address}, endpoints[2]})
	require.ErrorContains(t, nodes[0].dial(nodes[0].getPeer(1)), "peer is validator 2, expected validator 1")
	nodes[0].Send(&testMessage{Sequence: 5}, 1)
	nodes[0].SetEndpoints(endpoints)
	require.Equal(t, 5, nodes[1].receiveMessage(t).Sequence)
	require.False(t, nodes[2].Dispatch(nodes[2].inbox))
}

func TestS13RevokedPeerIsDisconnectedAndRefused(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	nodes[1].Send(&testMessage{}, 0)
	nodes[0].receiveMessage(t)
	endpoints := nodes[0].registry.Load().endpoints
	revoked := endpoints[1]
	revoked.IsRevoked = true
	nodes[0].SetEndpoints([]Endpoint{endpoints[0], revoked})
	waitUntil(t, func() bool { return len(nodes[0].listConnections(1)) == 0 })
	require.ErrorContains(t, nodes[0].dial(nodes[0].getPeer(1)), "not the identity of another registered validator")
}

func TestS13ReusedIDClosesTheConnectionOfItsFormerOwner(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	nodes[1].Send(&testMessage{}, 0)
	nodes[0].receiveMessage(t)
	endpoints := nodes[0].registry.Load().endpoints
	nodes[0].SetEndpoints([]Endpoint{endpoints[0], {Identity: protocol.Address{1}}})
	waitUntil(t, func() bool { return len(nodes[0].listConnections(1)) == 0 })
}

// getStream returns the TLS stream from sender to receiver, for writing raw frames.
func getStream(t *testing.T, sender, receiver *testNode) *tls.Conn {
	require.NoError(t, sender.dial(sender.getPeer(receiver.config.Self)))
	waitUntil(t, func() bool { return len(receiver.listConnections(sender.config.Self)) == 1 })
	return sender.listConnections(receiver.config.Self)[0].stream
}

func TestOversizedFrameClosesTheConnection(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	_, err := getStream(t, nodes[0], nodes[1]).Write(frameHeader{kind: testKind, size: protocol.MaxMessageSize + 1}.appendTo(nil))
	require.NoError(t, err)
	waitUntil(t, func() bool { return len(nodes[1].listConnections(0)) == 0 })
}

func TestIncompleteMessageCannotHoldTheReceiveBudget(t *testing.T) {
	const completeSize = 1 << 20
	for _, incompleteSize := range []int{protocol.MaxMessageSize, 4 * maxFragmentSize} {
		nodes := startNodes(t, 3, func(_ int, transport *Transport) { transport.receiving.limit = completeSize })
		_, err := getStream(t, nodes[1], nodes[0]).Write(append(frameHeader{kind: testKind, size: incompleteSize}.appendTo(nil), make([]byte, maxFragmentSize)...))
		require.NoError(t, err)
		budget := &nodes[0].receiving
		waitUntil(t, func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return budget.bytes > 0
		})
		nodes[2].Send(&testMessage{Data: make([]byte, completeSize)}, 0)
		require.EqualValues(t, 2, nodes[0].receiveMessage(t).from)
		require.Empty(t, nodes[0].listConnections(1))
	}
}

func TestHeaderWithoutPayloadHoldsNoReceiveBudget(t *testing.T) {
	nodes := startNodes(t, 3, func(_ int, transport *Transport) { transport.receiving.limit = protocol.MaxMessageSize })
	_, err := getStream(t, nodes[1], nodes[0]).Write(frameHeader{kind: testKind, size: protocol.MaxMessageSize}.appendTo(nil))
	require.NoError(t, err)
	budget := &nodes[0].receiving
	require.Never(t, func() bool {
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		return budget.bytes > 0
	}, 200*time.Millisecond, 10*time.Millisecond)
	nodes[2].Send(&testMessage{Data: make([]byte, 1<<20)}, 0)
	require.EqualValues(t, 2, nodes[0].receiveMessage(t).from)
}

func TestInvalidMessagesThrottleOnlyTheirSender(t *testing.T) {
	nodes := startNodes(t, 3, func(_ int, transport *Transport) {
		transport.timing.penalty, transport.timing.penaltyThreshold = time.Hour, 10*time.Hour
	})
	var handledCounts [3]int
	nodes[0].Register(testKind, nodes[0].inbox, func(from protocol.ValidatorID, _ []byte) error {
		handledCounts[from]++
		if from == 1 {
			return errors.New("invalid")
		}
		return nil
	})
	for handledCounts[1] < 11 || handledCounts[2] < 100 {
		nodes[1].Send(&testMessage{}, 0)
		nodes[2].Send(&testMessage{}, 0)
		nodes[0].receiveMessage(t)
	}
	require.Equal(t, 11, handledCounts[1])
}
