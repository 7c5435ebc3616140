package api

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host/hosttest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// startPipeServer serves handler over HTTP/2, and returns a client with receiveWindow bytes for each stream, or the
// default for 0.
func startPipeServer(t *testing.T, handler http.Handler, receiveWindow int) *http.Client {
	listener, protocols := make(hosttest.PipeListener), new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{Handler: handler, Protocols: protocols, ReadTimeout: IOTimeout}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	return &http.Client{Transport: &http.Transport{
		Protocols: protocols, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: receiveWindow},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			listener <- remote
			return local, nil
		},
	}}
}

func TestIdleStreamEndsAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := salvorav1connect.NewLedgerServiceHandler(new(service))
		client := startPipeServer(t, newLedgerMux(handler), 0)

		startTime := time.Now()
		stream, err := salvorav1connect.NewLedgerServiceClient(client, "http://localhost").SubmitStream(t.Context())
		require.NoError(t, err)
		_, err = stream.Receive()
		require.NoError(t, stream.CloseRequest())
		require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err), err)
		require.Equal(t, streamIdleTimeout+IOTimeout, time.Since(startTime))
	})
}

// watchedBody counts the calls of Read that are running. Each returns late, so a handler that does not wait for it returns first.
type watchedBody struct {
	io.ReadCloser
	onRead    func()
	readCount atomic.Int32
}

func (b *watchedBody) Read(data []byte) (int, error) {
	b.readCount.Add(1)
	defer b.readCount.Add(-1)
	defer time.Sleep(50 * time.Millisecond)
	b.onRead()
	return b.ReadCloser.Read(data)
}

// receivingSource leaves a call of receive running, as StatusSource.ForwardStream may.
type receivingSource struct{ StatusSource }

func (receivingSource) ForwardStream(ctx context.Context, receive func() (*salvorav1.SubmitStreamRequest, []*protocol.Transfer, error),
	_ func(*protocol.Transfer) (func(), *salvorav1.TransferEvent), _ func(*salvorav1.SubmitStreamResponse) error,
) error {
	go func() { _, _, _ = receive() }()
	<-ctx.Done()
	return ctx.Err()
}

func TestStreamReadsNoRequestBodyAfterItsHandlerHasReturned(t *testing.T) {
	for name, ledger := range map[string]salvorav1connect.LedgerServiceHandler{"validator": new(service), "gateway": &statusProxy{source: receivingSource{}}} {
		t.Run(name, func(t *testing.T) {
			_, handler := salvorav1connect.NewLedgerServiceHandler(ledger)
			readCounts := make(chan int32, 1)
			client := startPipeServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				ctx, cancel := context.WithCancel(request.Context()) // Ends the call while it waits for a message.
				defer cancel()
				body, request := &watchedBody{ReadCloser: request.Body, onRead: cancel}, request.WithContext(ctx)
				request.Body = body
				newLedgerMux(handler).ServeHTTP(writer, request)
				readCounts <- body.readCount.Load()
			}), 0)
			stream, err := salvorav1connect.NewLedgerServiceClient(client, "http://localhost").SubmitStream(t.Context())
			require.NoError(t, err)
			require.Zero(t, <-readCounts)
			require.NoError(t, stream.CloseRequest())
			_, err = stream.Receive()
			require.Equal(t, connect.CodeCanceled, connect.CodeOf(err), err)
		})
	}
}
