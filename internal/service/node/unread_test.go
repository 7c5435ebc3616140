package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/api"
)

// pipeListener accepts in-memory connections, whose deadlines follow the clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestServerEndsUnreadRefusalsOfTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, protocols := make(pipeListener), new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		defer ServeHTTP(listener, http.NotFoundHandler(), Access{rateLimit: 1}, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })()
		client := &http.Client{Transport: &http.Transport{
			Protocols: protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1},
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				listener <- remote
				return local, nil
			},
		}}
		var bodies []io.Reader
		for _, expected := range []int{http.StatusNotFound, http.StatusNotFound, http.StatusTooManyRequests} {
			response, err := client.Post("http://localhost/", "application/json", nil)
			require.NoError(t, err)
			t.Cleanup(func() { _ = response.Body.Close() })
			require.Equal(t, expected, response.StatusCode)
			bodies = append(bodies, response.Body)
		}
		time.Sleep(api.IOTimeout + time.Second)
		for _, body := range bodies {
			_, err := io.ReadAll(body)
			require.Error(t, err)
		}
	})
}
