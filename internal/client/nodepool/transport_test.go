package nodepool

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
)

const (
	streamContentType = "application/connect+proto"
	unaryContentType  = "application/proto"
)

// sendCall returns the major HTTP version of the response.
func sendCall(ctx context.Context, client *http.Client, url, contentType string) (int, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader("request"))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	return response.ProtoMajor, response.Body.Close()
}

// newHoldingMux answers /held once release is closed, and /immediate at once.
func newHoldingMux(onHeld func(), release <-chan struct{}) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /held", func(http.ResponseWriter, *http.Request) {
		onHeld()
		<-release
	})
	mux.HandleFunc("POST /immediate", func(http.ResponseWriter, *http.Request) {})
	return mux
}

// startPipeServer returns a client of handler. A connection from before resumeTime never gets an answer.
func startPipeServer(t *testing.T, handler http.Handler, hasHTTP2 bool, resumeTime time.Time) *http.Client {
	listener, server := make(hosttest.PipeListener), &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(hasHTTP2)
	go func() { _ = server.Serve(listener) }()
	dialPipe := func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		if time.Now().Before(resumeTime) {
			go func() { _, _ = io.Copy(io.Discard, remote) }()
		} else {
			listener <- remote
		}
		return local, nil
	}
	client := newHTTPClient(nil)
	transports := client.Transport.(*transport)
	transports.negotiated.DialContext, transports.unencryptedHTTP2.DialContext = dialPipe, dialPipe
	t.Cleanup(func() {
		synctest.Wait() // A dial must not find the listener closed.
		require.NoError(t, server.Close())
		time.Sleep(2 * idleTimeout) // Ends the connections that have no server.
	})
	return client
}

func TestPauseCausesNoFallbackToHTTP1(t *testing.T) {
	// The first connection fails its ping after 2 * ConnectionTimeout, and the probe ends after another.
	for pause, isError := range map[time.Duration]bool{ConnectionTimeout: false, 5 * ConnectionTimeout / 2: true} {
		synctest.Test(t, func(t *testing.T) {
			client := startPipeServer(t, newHoldingMux(nil, nil), true, time.Now().Add(pause))
			ctx, cancel := context.WithTimeout(t.Context(), 4*ConnectionTimeout)
			defer cancel()
			version, err := sendCall(ctx, client, "http://localhost/immediate", streamContentType)
			if isError {
				require.Error(t, err)
				version, err = sendCall(ctx, client, "http://localhost/immediate", streamContentType)
			}
			require.NoError(t, err)
			require.Equal(t, 2, version)
		})
	}
}

func TestUnaryHTTP1CallsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heldCount atomic.Int64
		release := make(chan struct{})
		client := startPipeServer(t, newHoldingMux(func() { heldCount.Add(1) }, release), false, time.Time{})
		client.Transport.(*transport).http1Hosts.Store("localhost", time.Now())
		var calls errgroup.Group
		for range maxHostConnections + 1 {
			calls.Go(func() error {
				_, err := sendCall(t.Context(), client, "http://localhost/held", unaryContentType)
				return err
			})
		}
		synctest.Wait()
		concurrentCount := heldCount.Load()
		close(release)
		require.NoError(t, calls.Wait())
		require.EqualValues(t, maxHostConnections, concurrentCount)
	})
}

func TestHeldCallsBlockNoOtherCall(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasTLS      bool
		version     int
		contentType string
	}{
		"HTTP/1.1 streams":            {false, 1, streamContentType},
		"HTTP/1.1 streams with TLS":   {true, 1, streamContentType},
		"HTTP/2 unary calls with TLS": {true, 2, unaryContentType},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			arrivals, release := make(chan struct{}, 2*maxHostConnections), make(chan struct{})
			server, client := httptest.NewUnstartedServer(newHoldingMux(func() { arrivals <- struct{}{} }, release)), newHTTPClient(nil)
			if server.EnableHTTP2 = testCase.version == 2; testCase.hasTLS {
				server.StartTLS()
				client.Transport.(*transport).negotiated.TLSClientConfig.RootCAs = server.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
			} else {
				server.Start()
			}
			defer server.Close()
			defer client.CloseIdleConnections()
			releaseCalls := sync.OnceFunc(func() { close(release) })
			defer releaseCalls()
			calls, ctx := errgroup.WithContext(ctx)
			for index := range maxHostConnections + 1 {
				calls.Go(func() error {
					_, err := sendCall(ctx, client, server.URL+"/held", testCase.contentType)
					return err
				})
				select {
				case <-arrivals:
				case <-ctx.Done():
					t.Fatalf("call %d has not reached the server: %v", index, context.Cause(ctx))
				}
			}
			version, err := sendCall(ctx, client, server.URL+"/immediate", unaryContentType)
			require.NoError(t, err)
			require.Equal(t, testCase.version, version)
			releaseCalls()
			require.NoError(t, calls.Wait())
		})
	}
}
