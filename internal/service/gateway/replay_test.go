package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// startReplayingProxy returns the URL of a proxy that answers its first call of procedure with the gateway's response to other.
func (f *fixture) startReplayingProxy(procedure string, other proto.Message) string {
	target, err := url.Parse(f.url)
	require.NoError(f.t, err)
	body, err := proto.Marshal(other)
	require.NoError(f.t, err)
	if procedure == salvorav1connect.GatewayServiceWatchPaymentsProcedure {
		body = append([]byte{0, 0, 0, 0, byte(len(body))}, body...) // The envelope of a stream's message.
	}
	var replay sync.Once
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); request.In.URL.Path == procedure {
			replay.Do(func() {
				request.Out.Body, request.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			})
		}
	}})
	f.t.Cleanup(proxy.Close)
	return proxy.URL
}

func TestResponseToAnotherRequestSkipsNoEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	genesis, paid := protocol.NewGenesisCursor(shardCount), f.payMerchant(0)
	f.requireFeed(f.url, genesis, paid)
	merchant, other, now := f.merchant.String(), protocol.Address(f.network.GetAccount(1, 1).Public()).String(), f.getCursor()

	for name, request := range map[string]*salvorav1.WatchPaymentsRequest{
		"another account": {Address: other, Cursor: genesis.String()},
		"a later cursor":  {Address: merchant, Cursor: now.String()},
	} {
		t.Run("feed of "+name, func(t *testing.T) {
			ids, err := f.readFeed(f.startReplayingProxy(salvorav1connect.GatewayServiceWatchPaymentsProcedure, request), genesis)
			require.NoError(t, err)
			require.Equal(t, []protocol.TransferID{paid}, ids)
		})
	}
	for name, request := range map[string]*salvorav1.GetHistoryRequest{
		"another account":   {Subject: &salvorav1.GetHistoryRequest_Address{Address: other}, Cursor: now.String()},
		"an earlier cursor": {Subject: &salvorav1.GetHistoryRequest_Address{Address: merchant}, Cursor: genesis.String()},
	} {
		t.Run("history of "+name, func(t *testing.T) {
			page, err := f.newReader(f.startReplayingProxy(salvorav1connect.GatewayServiceGetHistoryProcedure, request)).GetHistory(f.ctx, f.merchant, now, 10)
			require.NoError(t, err)
			require.Equal(t, []protocol.TransferID{paid}, listIDs(page))
		})
	}
}

func TestGapOfAnotherRequestEndsNoHistory(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.retention = 1
	f.startGateway()
	f.payMerchant(0)
	old := f.getCursor()
	for err := error(nil); !errors.Is(err, client.ErrPruned); {
		_, err = f.newReader(f.url).GetHistory(f.ctx, f.merchant, old, 10)
		require.NoError(t, context.Cause(f.ctx))
	}
	request := &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}, Cursor: old.String()}
	reader := f.newReader(f.startReplayingProxy(salvorav1connect.GatewayServiceGetHistoryProcedure, request))
	_, err := reader.GetHistory(f.ctx, f.merchant, protocol.NewGenesisCursor(shardCount), 10)
	require.NoError(t, err)
}
