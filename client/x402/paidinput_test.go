package x402_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/client/x402"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/protocol"
)

func TestInvalidChunkHeaderFailsOnlyAHandlerThatReadsIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		handleRequest http.HandlerFunc
		status        int
		revenue       protocol.Amount
	}{
		"it decodes the valid chunk": {func(_ http.ResponseWriter, request *http.Request) {
			assert.NoError(t, json.NewDecoder(request.Body).Decode(new(struct{})))
		}, http.StatusOK, price},
		"it reads the whole body": {func(_ http.ResponseWriter, request *http.Request) {
			data, err := io.ReadAll(request.Body)
			assert.Error(t, err)
			assert.Equal(t, "{}", string(data))
		}, http.StatusServiceUnavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			status, revenue := sendInvalidChunk(t, testCase.handleRequest)
			require.Equal(t, testCase.status, status)
			require.Equal(t, testCase.revenue, revenue)
		})
	}
}

func TestHandlerThatDrainsAnInvalidBodyAfterItsWorkIsPaid(t *testing.T) {
	_, revenue := sendInvalidChunk(t, func(_ http.ResponseWriter, request *http.Request) {
		assert.NoError(t, json.NewDecoder(request.Body).Decode(new(struct{})))
		_, _ = io.Copy(io.Discard, request.Body)
	})
	knownbug.Expect(t, "clients7-1", knownbug.Checks{
		Fixed: func(t testing.TB) { require.EqualValues(t, price, revenue) },
		Bound: func(t testing.TB) { require.Zero(t, revenue) },
	})
}

// sendInvalidChunk pays for a request whose body is a JSON chunk and then an invalid chunk header.
func sendInvalidChunk(t *testing.T, handleRequest http.HandlerFunc) (status int, revenue protocol.Amount) {
	f := newFixture(t, x402.ServerOptions{})
	hold := f.openHold(client.HoldOptions{Amount: 100})
	agent := f.newAgent(x402.TransportOptions{Holds: []*protocol.Hold{hold}, Base: handlerTransport(func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.Body = io.NopCloser(httputil.NewChunkedReader(strings.NewReader("2\r\n{}\r\nz\r\n")))
		f.server.Load().RequirePayment(price, handleRequest).ServeHTTP(writer, request)
	})})
	return f.fetchStatus(agent, f.url), f.requireCaptured(hold)
}
