package nodepool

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
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	// BatchTimeout outlasts the time for which a node follows a transfer.
	BatchTimeout = 40 * time.Second
	// answerTimeoutRounds is the first wait for a node's answer, in root intervals.
	answerTimeoutRounds = 6
	// The delay before a retry doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 25 * time.Millisecond
	maxRetryDelay = 64 * minRetryDelay
)

// Endpoint is one node's API.
type Endpoint struct {
	ID                 retry.NodeID // The index in Pool.endpoints.
	URL                string       // Without credentials, so that errors can name it.
	credentials        *url.Userinfo
	httpClient         *http.Client
	needsPublicAddress bool
	GetService         func() salvorav1connect.LedgerServiceClient
	livenessProbes     singleflight.Group
	// VotingKeys holds those of the node's latest valid transitions. A reader takes it out while it uses it.
	VotingKeys atomic.Pointer[protocol.KeyCache]

	// Guarded by Pool.mutex.
	penalty        Condition
	penaltyEnd     time.Time
	isProbing      bool
	confirmedRoute *route        // That the node serves according to a probe since its last failure, or nil.
	responseTime   time.Duration // Of the fastest probe.
}

// Condition ranks an endpoint by its recent behavior, best first.
type Condition int

const (
	conditionHealthy Condition = iota
	// ConditionSlow follows a timeout, which the network may have caused instead.
	ConditionSlow
	// ConditionFailed follows a broken connection or an invalid answer.
	ConditionFailed
)

// newEndpoint takes an address that has passed validateURL.
func newEndpoint(httpClient *http.Client, address string) *Endpoint {
	node := &Endpoint{URL: address, httpClient: httpClient}
	if parsed, err := url.Parse(address); err == nil && parsed.User != nil {
		node.credentials, parsed.User = parsed.User, nil
		node.URL = parsed.String()
	}
	node.GetService = sync.OnceValue(func() salvorav1connect.LedgerServiceClient {
		return salvorav1connect.NewLedgerServiceClient(node, node.URL, connect.WithReadMaxBytes(2*protocol.MaxMessageSize))
	})
	return node
}

// Do implements connect.HTTPClient.
func (e *Endpoint) Do(request *http.Request) (*http.Response, error) {
	e.setCredentials(request)
	response, err := e.httpClient.Do(e.restrictDials(request))
	if err == nil {
		response.Body = observeBody(request.Context(), response.Body)
	}
	return response, err
}

// restrictDials applies needsPublicAddress to request, unless a proxy gets it, which has its own policy and often a private address.
func (e *Endpoint) restrictDials(request *http.Request) *http.Request {
	if e.needsPublicAddress {
		if proxy, _ := http.ProxyFromEnvironment(request); proxy == nil {
			return request.WithContext(context.WithValue(request.Context(), publicAddressKey{}, true))
		}
	}
	return request
}

// setCredentials adds the user and password of the node's URL to request.
func (e *Endpoint) setCredentials(request *http.Request) {
	if e.credentials != nil {
		password, _ := e.credentials.Password()
		request.SetBasicAuth(e.credentials.Username(), password)
	}
}

func (e *Endpoint) getCondition(now time.Time) Condition {
	if now.Before(e.penaltyEnd) {
		return e.penalty
	}
	return conditionHealthy
}

// DescribeError returns text that is safe to print, although the node may have chosen part of it.
func (e *Endpoint) DescribeError(err error) string {
	return e.URL + ": " + receipt.SanitizeReason(err.Error())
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

// ComputeRetryDelay returns a randomized, exponentially growing delay after attemptCount attempts.
func ComputeRetryDelay(attemptCount int) time.Duration {
	limit := min(minRetryDelay<<min(attemptCount, 16), maxRetryDelay)
	return limit/4 + rand.N(limit/2)
}

// CallSubmitBatch passes each message of node's answer to onMessage, until that fails.
func CallSubmitBatch(
	ctx context.Context, node *Endpoint, request *salvorav1.SubmitStreamRequest, onMessage func(context.Context, *salvorav1.SubmitStreamResponse) error,
) error {
	ctx, cancel := context.WithTimeout(ctx, BatchTimeout)
	defer cancel()
	call, err := node.GetService().SubmitBatch(ctx, request)
	if err != nil {
		return err
	}
	defer func() {
		cancel() // Close would otherwise wait for the node.
		_ = call.Close()
	}()
	for call.Receive() {
		if err := onMessage(ctx, call.Msg()); err != nil {
			return err
		}
	}
	return call.Err()
}
