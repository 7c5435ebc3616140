package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (

	// answerTimeoutRounds is the first wait for a node's answer, in root intervals.
	answerTimeoutRounds = 6
	// The delay before a retry doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 64 * minRetryDelay
)

// endpoint is one node's API.
type endpoint struct {
	id                 retry.NodeID // The index in directory.endpoints.
	url                string       // Without credentials, so that errors can name it.
	credentials        *url.Userinfo
	httpClient         *http.Client
	needsPublicAddress bool
	getService         func() salvorav1connect.LedgerServiceClient
	livenessProbes     singleflight.Group
	// votingKeys holds those of the node's latest valid transitions. A reader takes it out while it uses it.
	votingKeys atomic.Pointer[protocol.KeyCache]

	// Guarded by directory.mutex.
	penalty        condition
	penaltyEnd     time.Time
	isProbing      bool
	confirmedRoute *route        // That the node serves according to a probe since its last failure, or nil.
	responseTime   time.Duration // Of the fastest probe.
}

// condition ranks an endpoint by its recent behavior, best first.
type condition int

const (
	conditionHealthy condition = iota
	// conditionSlow follows a timeout, which the network may have caused instead.
	conditionSlow
	// conditionFailed follows a broken connection or an invalid answer.
	conditionFailed
)

// newEndpoint takes an address that has passed validateURL.
func newEndpoint(httpClient *http.Client, address string) *endpoint {
	node := &endpoint{url: address, httpClient: httpClient}
	if parsed, err := url.Parse(address); err == nil && parsed.User != nil {
		node.credentials, parsed.User = parsed.User, nil
		node.url = parsed.String()
	}
	node.getService = sync.OnceValue(func() salvorav1connect.LedgerServiceClient {
		return salvorav1connect.NewLedgerServiceClient(node, node.url, connect.WithReadMaxBytes(2*protocol.MaxMessageSize))
	})
	return node
}

// Do implements connect.HTTPClient.
func (e *endpoint) Do(request *http.Request) (*http.Response, error) {
	e.setCredentials(request)
	response, err := e.httpClient.Do(e.restrictDials(request))
	if err == nil {
		response.Body = observeBody(request.Context(), response.Body)
	}
	return response, err
}

// restrictDials applies needsPublicAddress to request, unless a proxy gets it, which has its own policy and often a private address.
func (e *endpoint) restrictDials(request *http.Request) *http.Request {
	if e.needsPublicAddress {
		if proxy, _ := http.ProxyFromEnvironment(request); proxy == nil {
			return request.WithContext(context.WithValue(request.Context(), publicAddressKey{}, true))
		}
	}
	return request
}

// setCredentials adds the user and password of the node's URL to request.
func (e *endpoint) setCredentials(request *http.Request) {
	if e.credentials != nil {
		password, _ := e.credentials.Password()
		request.SetBasicAuth(e.credentials.Username(), password)
	}
}

func (e *endpoint) getCondition(now time.Time) condition {
	if now.Before(e.penaltyEnd) {
		return e.penalty
	}
	return conditionHealthy
}

// describeError returns text that is safe to print, although the node may have chosen part of it.
func (e *endpoint) describeError(err error) string {
	return e.url + ": " + receipt.SanitizeReason(err.Error())
}

func validateURL(address string) error {
	if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		if index := strings.LastIndex(address, "@"); index >= 0 {
			address = "..." + address[index:] // An invalid URL can also hold a password.
		}
		return fmt.Errorf("node URL %q is not of the form http://HOST:PORT or https://HOST:PORT", address)
	}
	return nil
}

// computeRetryDelay returns a randomized, exponentially growing delay after attemptCount attempts.
func computeRetryDelay(attemptCount int) time.Duration {
	limit := min(minRetryDelay<<min(attemptCount, 16), maxRetryDelay)
	return limit/4 + rand.N(limit/2)
}
