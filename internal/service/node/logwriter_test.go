package node

import (
	"bufio"
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestLogWriterCountsTheLinesThatAStalledReaderMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer, lines := NewLogWriter(output), bufio.NewScanner(reader)
		for _, line := range []string{"blocked\n", "dropped\n", "dropped\n"} {
			_, err := io.WriteString(writer, line)
			require.NoError(t, err)
		}
		require.True(t, lines.Scan())
		require.Equal(t, "blocked", lines.Text())
		synctest.Wait()
		go func() { _, _ = io.WriteString(writer, "next\n") }()
		require.True(t, lines.Scan())
		require.Contains(t, lines.Text(), "dropped_line_count=2")
		require.True(t, lines.Scan())
		require.Equal(t, "next", lines.Text())
	})
}

type lockedBuffer struct {
	sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.buffer.Write(data)
}

func TestFailedTLSHandshakesAreThrottledInTheLog(t *testing.T) {
	const handshakeCount = 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	chainPath, keyPath, _ := writeCertificate(t)
	access, err := NewAccess(new(protocol.Genesis), chainPath, keyPath, nil)
	require.NoError(t, err)
	var output lockedBuffer
	defer ServeHTTP(listener, http.NotFoundHandler(), access, slog.New(slog.NewTextHandler(&output, nil)), func(err error) { t.Error(err) })()
	for range handshakeCount {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = io.WriteString(conn, "not a TLS record")
		require.NoError(t, err)
		_, _ = io.ReadAll(conn) // The server logs before it closes.
		require.NoError(t, conn.Close())
	}
	output.Lock()
	defer output.Unlock()
	lineCount := strings.Count(output.buffer.String(), "TLS handshake error")
	require.Positive(t, lineCount)
	require.Less(t, lineCount, handshakeCount/10)
}
