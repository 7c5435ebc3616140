package nodepool

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestRegistryOfAPublicNetworkCannotNameAPrivateAddress(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for founderURL, isPrivate := range map[string]bool{"https://founder.invalid": false, "http://192.0.2.1:7400": false, "http://10.0.0.1:7400": true} {
		genesis := &protocol.Genesis{Validators: []protocol.ValidatorInfo{{APIURL: founderURL}, {APIURL: "http://127.0.0.1:7400"}, {}}}
		p, err := New(t.Context(), Options{Genesis: genesis})
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, http.NoBody)
		require.NoError(t, err)
		request.GetBody = func() (io.ReadCloser, error) { return http.NoBody, nil }
		if response, err := p.addEndpoint(server.URL, true).Do(request); isPrivate {
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		} else {
			require.ErrorContains(t, err, "expected a public IP address")
		}
	}
}
