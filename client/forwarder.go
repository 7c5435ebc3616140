package client

import (
	"bufio"
	"cmp"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
)

// NewForwarder returns a transport for a proxy of LedgerService. It sends each request to a node of the
// client's choice, and does not verify the answer. A request with GetBody moves on to other nodes while they
// fail, are unavailable or refuse it for load, so that the proxy's callers are not confined to one node's limits.
func (c *Client) NewForwarder() http.RoundTripper { return forwarder{directory: c.directory} }

type forwarder struct {
	directory *directory
}

// RoundTrip implements http.RoundTripper.
func (f forwarder) RoundTrip(request *http.Request) (*http.Response, error) {
	var node *endpoint
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		node = f.directory.selectAny(node, time.Now())
		response, err := f.sendRequest(node, request)
		isRetryable := err != nil || hasStatus(response, http.StatusTooManyRequests, connect.CodeResourceExhausted) ||
			hasStatus(response, http.StatusServiceUnavailable, connect.CodeUnavailable) && f.directory.canRetryUnavailable(startTime)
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
	response, err := f.directory.httpClient.Transport.RoundTrip(node.restrictDials(forwarded))
	if err != nil && request.Context().Err() == nil {
		f.directory.penalize(node, conditionSlow, time.Now()) // The caller's request body may be the cause.
	}
	if err == nil && request.GetBody != nil && strings.HasPrefix(response.Header.Get("Content-Type"), "application/grpc") {
		peekBody(response)
	}
	return response, err
}

// peekBody waits for the first byte of response. If its body is empty, that fills its trailers.
func peekBody(response *http.Response) {
	reader := bufio.NewReader(response.Body)
	_, _ = reader.Peek(1) // The next read repeats an error.
	response.Body = struct {
		io.Reader
		io.Closer
	}{reader, response.Body}
}

// hasStatus reports whether response has httpStatus, or is one of gRPC without a message and with code.
func hasStatus(response *http.Response, httpStatus int, code connect.Code) bool {
	const name = "Grpc-Status"
	return response.StatusCode == httpStatus || cmp.Or(response.Header.Get(name), response.Trailer.Get(name)) == strconv.Itoa(int(code))
}
