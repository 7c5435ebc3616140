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

	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// NewForwarder returns a transport for a proxy of LedgerService. It sends each request to a node of the
// client's choice, and does not verify the answer. A request with GetBody moves on to other nodes while they
// fail, are unavailable or refuse it for load, so that the proxy's callers are not confined to one node's limits.
func (c *Client) NewForwarder() http.RoundTripper {
	return forwarder{directory: c.directory, selector: &relaySelector{directory: c.directory}}
}

type forwarder struct {
	directory *directory
	selector  *relaySelector
}

// RoundTrip implements http.RoundTripper.
func (f forwarder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == salvorav1connect.LedgerServiceGetStateChunkProcedure {
		return f.forwardChunkRequest(request)
	}
	var node *endpoint
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		node = f.directory.selectAny(node, time.Now())
		if request.URL.Path == salvorav1connect.LedgerServiceGetEpochStateProcedure {
			readHash := hashForwardedRead(request)
			node = f.selector.selectReadNode(readHash, node)
			f.selector.recordRead(readHash, node)
		}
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

// forwardChunkRequest keeps to the entry node, because only a node that served the first chunk has pinned the state.
// A repeated request first tries another node, whose errors the caller never gets.
func (f forwarder) forwardChunkRequest(request *http.Request) (*http.Response, error) {
	entry, readHash := f.directory.selectEntry(nil, time.Now()), hashForwardedRead(request)
	if other := f.selector.selectReadNode(readHash, entry); other != entry && request.GetBody != nil {
		f.selector.recordRead(readHash, other)
		if response, err := f.sendRequest(other, request); err == nil {
			if response.StatusCode == http.StatusOK && cmp.Or(getGRPCStatus(response), "0") == "0" {
				return response, nil
			}
			_ = response.Body.Close()
		}
	}
	f.selector.recordRead(readHash, entry)
	return f.sendRequest(entry, request)
}

func hashForwardedRead(request *http.Request) protocol.Hash {
	var data []byte
	if request.GetBody != nil {
		if body, err := request.GetBody(); err == nil {
			data, _ = io.ReadAll(body) // sendRequest gets the same error.
			_ = body.Close()
		}
	}
	return hashRead(request.Header.Get("X-Forwarded-For"), request.URL.RequestURI(), string(data))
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
	return response.StatusCode == httpStatus || getGRPCStatus(response) == strconv.Itoa(int(code))
}

func getGRPCStatus(response *http.Response) string {
	const name = "Grpc-Status"
	return cmp.Or(response.Header.Get(name), response.Trailer.Get(name))
}
