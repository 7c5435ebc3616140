package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const testHandshakeLimit = 8

type unrequestedMessage struct{ testMessage }

func (*unrequestedMessage) Kind() host.Kind { return testKind + 1 }

func newTestProbes(sequence int) *host.Probes {
	return &host.Probes{Requests: []host.Message{&testMessage{Sequence: sequence}}, ProofKinds: []host.Kind{testKind}}
}

func startProbingNode(t *testing.T, probes *host.Probes) *testNode {
	return startNodes(t, 1, func(_ int, transport *Transport) {
		transport.timing.tick, transport.handshakeLimit = time.Hour, testHandshakeLimit
		transport.SetProbes(probes)
	})[0]
}

// dialUnregistered returns once the first probe has arrived.
func dialUnregistered(t *testing.T, node *testNode) *tls.Conn {
	certificate, err := newCertificate(crypto.NewSigningKey([32]byte{99}))
	require.NoError(t, err)
	stream, err := tls.Dial("tcp", node.config.Listener.Addr().String(), &tls.Config{
		Certificates: []tls.Certificate{certificate}, NextProtos: []string{getApplicationProtocol(node.config.Network)}, InsecureSkipVerify: true,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.ReadFull(stream, make([]byte, frameHeaderSize))
	require.NoError(t, err)
	return stream
}

// deliverMessages returns the sequence numbers that reach a handler of node before it has closed stream.
func deliverMessages(t *testing.T, node *testNode, stream *tls.Conn, messages ...host.Message) (sequences []int) {
	for _, message := range messages {
		frame, err := encodeFrame(message)
		require.NoError(t, err)
		_, err = stream.Write(frame)
		require.NoError(t, err)
	}
	require.NoError(t, stream.CloseWrite())
	closed := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, stream)
		closed <- err
	}()
	for {
		select {
		case <-node.wakeup:
			for node.Dispatch(node.inbox) {
				require.True(t, host.IsUnregistered(node.received.from))
				sequences = append(sequences, node.received.Sequence)
			}
		case err := <-closed:
			require.NoError(t, err)
			return sequences
		}
	}
}

func TestUnregisteredPeerDeliversOnlyOneProofInATick(t *testing.T) {
	node := startProbingNode(t, newTestProbes(0))
	node.Register(testKind+1, node.inbox, func(protocol.ValidatorID, []byte) error { return nil })
	require.Equal(t, []int{1}, deliverMessages(t, node, dialUnregistered(t, node), new(unrequestedMessage), &testMessage{Sequence: 1}, &testMessage{Sequence: 2}))
}

func TestLargeMessageOfAnUnregisteredPeerNeedsADownloadKind(t *testing.T) {
	stream := dialUnregistered(t, startProbingNode(t, newTestProbes(0)))
	_, err := stream.Write(frameHeader{kind: testKind, size: maxUnbudgetedPayload + 1}.appendTo(nil))
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, stream)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestConnectionOfAnUnregisteredPeerEndsAfterUselessFrames(t *testing.T) {
	node := startProbingNode(t, newTestProbes(0))
	node.Register(testKind+1, node.inbox, func(protocol.ValidatorID, []byte) error { return nil })
	for name, frame := range map[string][]byte{
		"pings":              frameHeader{frameType: framePing}.appendTo(nil),
		"unrequested kind":   append(frameHeader{kind: testKind + 1, size: 1000}.appendTo(nil), make([]byte, 1000)...),
		"kind without route": append(frameHeader{kind: testKind + 2, size: 1000}.appendTo(nil), make([]byte, 1000)...),
	} {
		stream := dialUnregistered(t, node)
		_, _ = stream.Write(slices.Repeat(frame, (2<<20)/len(frame))) // The node may have closed already.
		_, err := io.Copy(io.Discard, stream)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, name)
	}
}

// The other peers have the holder's address, and have used up its bytes.
func TestS6UnregisteredPeersAreBoundedButCannotExcludeAProof(t *testing.T) {
	probes := newTestProbes(0)
	probes.DownloadKinds = []host.Kind{testKind + 1}
	node, downloadCount := startProbingNode(t, probes), 0
	node.Register(testKind+1, node.inbox, func(from protocol.ValidatorID, _ []byte) error {
		downloadCount, node.received = downloadCount+1, &testMessage{from: from}
		for range 8 { // The budget needs a minute for these bytes.
			node.Send(&testMessage{Data: make([]byte, protocol.MaxMessageSize-16)}, from)
		}
		return nil
	})
	deliverMessages(t, node, dialUnregistered(t, node), new(unrequestedMessage), new(unrequestedMessage))
	for range 4 * testHandshakeLimit {
		dialUnregistered(t, node)
	}
	waitUntil(t, func() bool { return len(node.listPeers()) == testHandshakeLimit+1 })
	require.Equal(t, []int{1}, deliverMessages(t, node, dialUnregistered(t, node), new(unrequestedMessage), &testMessage{Sequence: 1}))
	require.Equal(t, 1, downloadCount)
}

func TestS6PeersWithDifferentRegistriesExchangeProofs(t *testing.T) {
	for name, edit := range map[string]func(*Endpoint){
		"replaced": func(endpoint *Endpoint) { endpoint.Identity = protocol.Address{1} },
		"revoked":  func(endpoint *Endpoint) { endpoint.IsRevoked = true },
	} {
		for _, editors := range [][]int{{0}, {1}, {0, 1}} {
			t.Run(fmt.Sprint(name, editors), func(t *testing.T) {
				nodes := startNodes(t, 2, func(index int, transport *Transport) {
					endpoints, probes := slices.Clone(transport.registry.Load().endpoints), newTestProbes(7)
					if slices.Contains(editors, index) {
						edit(&endpoints[1-index])
					}
					transport.SetEndpoints(endpoints)
					transport.SetProbes(probes)
				})
				if name == "revoked" && len(editors) == 2 { // Neither dials the other, but only one registry can be right.
					endpoints := slices.Clone(nodes[0].registry.Load().endpoints)
					endpoints[1] = Endpoint{Identity: protocol.Address{1}, Address: endpoints[1].Address}
					nodes[0].SetEndpoints(endpoints)
				}
				dialer := 0
				if nodes[0].registry.Load().endpoints[1].IsRevoked {
					dialer = 1
				}
				nodes[dialer].KeepConnected("relays", []protocol.ValidatorID{protocol.ValidatorID(1 - dialer)})
				prober, responder := nodes[editors[0]], nodes[1-editors[0]]
				for request := responder.receiveMessage(t); prober.received == nil || prober.received.Sequence != 8; request = responder.receiveMessage(t) {
					responder.Send(&testMessage{Sequence: 8}, request.from)
					responder.SetProbes(&host.Probes{ProofKinds: []host.Kind{testKind}}) // Its requests have the kind of the response.
					prober.Dispatch(prober.inbox)
				}
				require.True(t, host.IsUnregistered(prober.received.from))
				require.False(t, prober.HasConnection(responder.config.Self))
			})
		}
	}
}

func TestProbedPeerReconnectsOnceItIsRegistered(t *testing.T) {
	nodes := startNodes(t, 2, nil)
	founder, joiner, endpoints := nodes[0], nodes[1], nodes[0].registry.Load().endpoints
	founder.SetEndpoints(endpoints[:1])
	founder.SetProbes(newTestProbes(7))
	joiner.KeepConnected("relays", []protocol.ValidatorID{0})
	require.Equal(t, 7, joiner.receiveMessage(t).Sequence)
	founder.SetEndpoints(endpoints)
	waitUntil(t, func() bool { return len(founder.listConnections(1)) > 0 })
}
