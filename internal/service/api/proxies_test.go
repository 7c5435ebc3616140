package api

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/connlimit"
)

func TestOnlyCallersOfATrustedProxyGetRateLimitsOfTheirOwn(t *testing.T) {
	for proxy, expected := range map[string]string{"192.0.2.1:1": "198.51.100.7/32", "203.0.113.1:1": "203.0.113.1/32"} {
		var actual string
		handler := TrustProxies(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			actual = connlimit.IdentifyClient(request.RemoteAddr)
		}), []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.RemoteAddr = proxy
		request.Header.Set("X-Forwarded-For", "198.51.100.1, 198.51.100.7")
		handler.ServeHTTP(httptest.NewRecorder(), request)
		require.Equal(t, expected, actual)
	}
}
