package node

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestBodyDeadlineEndsSlowBodiesButNoStreamOrLongWait(t *testing.T) {
	longtest.SkipIfShort(t)
	var handler http.Handler
	network := apitest.NewNetwork(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		handler = next
		return next
	}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer ServeHTTP(listener, handler, Access{}, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	url, protocols := "http://"+listener.Addr().String(), new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	http2Client := &http.Client{Transport: &http.Transport{Protocols: protocols}}
	transfer := codec.Encode(network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 1, func(transfer *protocol.Transfer) {
		transfer.AnchorTime = protocol.GetAnchorTime(protocol.NewTimestamp(time.Now().Add(time.Minute)))
	}))

	var calls errgroup.Group
	var statuses [2]salvorav1.Status
	for index, httpClient := range []*http.Client{http.DefaultClient, http2Client} {
		calls.Go(func() error {
			response, err := salvorav1connect.NewLedgerServiceClient(httpClient, url).AwaitStatus(ctx, &salvorav1.AwaitStatusRequest{
				Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: transfer}, WaitFor: salvorav1.Status_STATUS_SETTLED, TimeoutMs: 30_000,
			})
			statuses[index] = response.GetResult().GetStatus()
			return err
		})
	}
	stream, err := salvorav1connect.NewLedgerServiceClient(http2Client, url).SubmitStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(new(salvorav1.SubmitStreamRequest)))

	time.Sleep(api.IOTimeout / 10)
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, err = io.WriteString(conn, "POST /absent HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n")
	require.NoError(t, err)
	_, err = io.ReadAll(conn)
	require.NoError(t, err, "the server has not closed the connection")

	require.NoError(t, stream.Send(&salvorav1.SubmitStreamRequest{Transfers: [][]byte{transfer}}))
	require.NoError(t, calls.Wait())
	require.Equal(t, [2]salvorav1.Status{salvorav1.Status_STATUS_SETTLED, salvorav1.Status_STATUS_SETTLED}, statuses)
}
