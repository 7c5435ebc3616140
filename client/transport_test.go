package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

func TestClientPaysThroughAnHTTP1Proxy(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	target, err := url.Parse(f.GetURL(1))
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle("POST /", httputil.NewSingleHostReverseProxy(target))
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)

	c := f.newClient(client.Options{URLs: []string{proxy.URL}, DisableDirect: true})
	_, err = c.Pay(f.ctx, f.payer, f.payee.Public(), 7)
	require.NoError(t, err)
	f.requireBalance(c, f.payee, initialBalance+7)
}

func TestFailedCallIsRepeatedOverHTTP2(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	var callCount atomic.Int64
	f.overrides.Store(salvorav1connect.LedgerServiceGetNetworkStatusProcedure, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if callCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		data, _ := proto.Marshal(&salvorav1.GetNetworkStatusResponse{Ready: request.ProtoMajor == 2})
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(data)
	}))
	c := f.newEntryClient(0)
	status, err := c.GetNetworkStatus(f.ctx, false)
	require.NoError(t, err)
	require.True(t, status.GetReady(), "the repeated call uses HTTP/2")
}
