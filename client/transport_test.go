package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/query/querytest"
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
