package metrics

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

func scrapeMetrics(t *testing.T, registry *prometheus.Registry) string {
	t.Helper()
	recorder := httptest.NewRecorder()
	NewHandler(registry).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Equal(t, http.StatusOK, recorder.Code)
	return recorder.Body.String()
}

func TestPeersCountsConnectionsBytesAndMessages(t *testing.T) {
	registry := NewRegistry()
	peers := NewPeers(registry)
	left, right := net.Pipe()
	sender, receiver := peers.WrapConn(left), peers.WrapConn(right)
	go func() {
		_, _ = sender.Write([]byte("hello"))
		_ = sender.Close()
	}()
	_, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.NoError(t, sender.Close())
	handler := peers.WrapHandler(host.KindBaseShard, func(protocol.ValidatorID, []byte) error { return io.EOF })
	require.ErrorIs(t, handler(1, make([]byte, 7)), io.EOF)

	text := scrapeMetrics(t, registry)
	for _, expected := range []string{
		"salvora_peer_sent_bytes_total 5\n", "salvora_peer_received_bytes_total 5\n", "salvora_peer_connections 1\n",
		"salvora_peer_connections_opened_total 2\n", `salvora_peer_message_bytes_total{kind="0x40"} 7`, "go_goroutines ",
	} {
		require.Contains(t, text, expected)
	}
}
