package client

import (
	"net/http"
	"net/url"
	"time"

	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

// NewForwarder returns a transport for a proxy of LedgerService. It sends each request to a node of the
// client's choice, once, and does not verify the answer.
func (c *Client) NewForwarder() http.RoundTripper { return forwarder{c.directory} }

type forwarder struct{ directory *directory }

// RoundTrip implements http.RoundTripper.
func (f forwarder) RoundTrip(request *http.Request) (*http.Response, error) {
	selectNode := f.directory.selectAny
	if request.URL.Path == salvorav1connect.LedgerServiceGetStateChunkProcedure {
		selectNode = f.directory.selectEntry // Only the node that served the first chunk has pinned the state.
	}
	node := selectNode(nil, time.Now())
	target, err := url.Parse(node.url + request.URL.RequestURI())
	if err != nil {
		return nil, err
	}
	forwarded := request.Clone(request.Context())
	forwarded.URL, forwarded.Host = target, target.Host
	response, err := f.directory.httpClient.Transport.RoundTrip(forwarded)
	if err != nil && request.Context().Err() == nil {
		f.directory.penalize(node, conditionSlow, time.Now()) // The caller's request body may be the cause.
	}
	return response, err
}
