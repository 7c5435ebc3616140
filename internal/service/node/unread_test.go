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

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/api"
)

func TestServerEndsUnreadRefusalsOfTheRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, protocols := make(hosttest.PipeListener), new(http.Protocols)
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
