package api

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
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

func TestIdleStreamEndsAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, protocols := make(pipeListener), new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		_, handler := salvorav1connect.NewLedgerServiceHandler(new(service))
		server := &http.Server{Handler: newLedgerMux(handler), Protocols: protocols, ReadTimeout: IOTimeout}
		go func() { _ = server.Serve(listener) }()
		defer func() { require.NoError(t, server.Close()) }()
		transport := &http.Transport{Protocols: protocols, DialContext: func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			listener <- remote
			return local, nil
		}}

		startTime := time.Now()
		stream, err := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, "http://localhost").SubmitStream(t.Context())
		require.NoError(t, err)
		_, err = stream.Receive()
		require.NoError(t, stream.CloseRequest())
		require.Equal(t, connect.CodeDeadlineExceeded, connect.CodeOf(err), err)
		require.Equal(t, streamIdleTimeout+IOTimeout, time.Since(startTime))
	})
}
