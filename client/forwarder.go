package client

import (
	"net/http"
	"net/url"
	"time"

	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

// NewForwarder returns a transport for a proxy of LedgerService. It sends each request to a node of the
// client's choice, and does not verify the answer. A request with GetBody moves on to other nodes while they
// fail, are unavailable or refuse it for load, so that the proxy's callers are not confined to one node's limits.
func (c *Client) NewForwarder() http.RoundTripper { return forwarder{c.directory} }

type forwarder struct{ directory *directory }

// RoundTrip implements http.RoundTripper.
func (f forwarder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == salvorav1connect.LedgerServiceGetStateChunkProcedure {
		return f.sendRequest(f.directory.selectEntry(nil, time.Now()), request) // Only the node that served the first chunk has pinned the state.
	}
	var node *endpoint
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		node = f.directory.selectAny(node, time.Now())
		response, err := f.sendRequest(node, request)
		isRetryable := err != nil || response.StatusCode == http.StatusTooManyRequests ||
			response.StatusCode == http.StatusServiceUnavailable && f.directory.canRetryUnavailable(startTime)
		if request.GetBody == nil || attempt == maxRefusals || !isRetryable {
			return response, err
		}
		if err == nil {
			_ = response.Body.Close()
		}
	}
}

func (f forwarder) sendRequest(node *endpoint, request *http.Request) (*http.Response, error) {
	target, err := url.Parse(node.url + request.URL.RequestURI())
	if err != nil {
		return nil, err
	}
	ctx, stopWatch := f.directory.watchLiveness(request.Context(), node)
	defer stopWatch()
	forwarded := request.Clone(ctx)
	forwarded.URL, forwarded.Host = target, target.Host
	node.setCredentials(forwarded)
	if request.GetBody != nil {
		if forwarded.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	response, err := f.directory.httpClient.Transport.RoundTrip(forwarded)
	if err != nil && request.Context().Err() == nil {
		f.directory.penalize(node, conditionSlow, time.Now()) // The caller's request body may be the cause.
	}
	return response, err
}
