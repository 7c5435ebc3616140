package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
)

const (
	// addressHintPath serves rootnode.Node.GetAddressHint on the API's port. If every validator has moved, only an operator's
	// bootstrap_urls can name a working address.
	addressHintPath    = "/peer-address"
	maxAddressHintSize = 1024
)

func addAddressHintRoute(next http.Handler, getHint func() []byte) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != addressHintPath {
			next.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(getHint()) // Fails only if the client has gone.
	})
}

// fetchAddressHint returns no bytes if the validator at url has not moved.
func fetchAddressHint(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+addressHintPath, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := (&http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s has status %d, expected %d", addressHintPath, response.StatusCode, http.StatusOK)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxAddressHintSize))
}
