package metrics

import (
	"fmt"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Peers counts the connections and the traffic between validators. It is safe for concurrent use.
type Peers struct {
	sentBytes, receivedBytes prometheus.Counter
	writes, opened           prometheus.Counter
	connections              prometheus.Gauge
	messages, messageBytes   *prometheus.CounterVec
}

// NewPeers registers the peer metrics.
func NewPeers(registry prometheus.Registerer) *Peers {
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newKindCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"kind"})
	}
	return &Peers{
		sentBytes:     newCounter("salvora_peer_sent_bytes_total", "Bytes written to peer connections, TLS included."),
		receivedBytes: newCounter("salvora_peer_received_bytes_total", "Bytes read from peer connections, TLS included."),
		writes:        newCounter("salvora_peer_writes_total", "Writes to peer connections."),
		opened:        newCounter("salvora_peer_connections_opened_total", "Peer connections dialed or accepted."),
		connections:   factory.NewGauge(prometheus.GaugeOpts{Name: "salvora_peer_connections", Help: "Open peer connections."}),
		messages:      newKindCounter("salvora_peer_messages_total", "Peer messages handled, by message kind."),
		messageBytes:  newKindCounter("salvora_peer_message_bytes_total", "Payload bytes of the peer messages handled, by message kind."),
	}
}

// WrapConn counts conn until it is closed, and the bytes that pass through it.
func (p *Peers) WrapConn(conn net.Conn) net.Conn {
	p.opened.Inc()
	p.connections.Inc()
	return &countedConn{Conn: conn, peers: p, release: sync.OnceFunc(p.connections.Dec)}
}

// WrapHandler counts the messages that handler receives.
func (p *Peers) WrapHandler(kind host.Kind, handler host.Handler) host.Handler {
	label := fmt.Sprintf("0x%02x", uint8(kind))
	messages, messageBytes := p.messages.WithLabelValues(label), p.messageBytes.WithLabelValues(label)
	return func(from protocol.ValidatorID, payload []byte) error {
		messages.Inc()
		messageBytes.Add(float64(len(payload)))
		return handler(from, payload)
	}
}

type countedConn struct {
	net.Conn
	peers   *Peers
	release func()
}

// Read implements net.Conn.
func (c *countedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.peers.receivedBytes.Add(float64(count))
	return count, err
}

// Write implements net.Conn.
func (c *countedConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data)
	c.peers.writes.Inc()
	c.peers.sentBytes.Add(float64(count))
	return count, err
}

// Close implements net.Conn.
func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}
