package nodepool

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
)

const (
	// ConnectionTimeout bounds a dial, a TLS handshake, and the silence before and after a ping.
	ConnectionTimeout = 5 * time.Second
	// idleTimeout closes a connection that is not used.
	idleTimeout = 30 * time.Second
	// maxHostConnections bounds the dials and the unary HTTP/1.1 calls that are in progress at one node.
	maxHostConnections = 256
)

// transport prefers HTTP/2, which carries all calls to a node on one connection. TLS negotiates the
// version. Without TLS nothing does, so a host that answers only HTTP/1.1, such as a reverse proxy, is remembered for
// idleTimeout.
type transport struct {
	negotiated, unencryptedHTTP2 *http.Transport
	http1Hosts                   sync.Map // To the time.Time of the fallback.
	probes                       singleflight.Group
	hostSlots                    sync.Map // To a *semaphore.Weighted of maxHostConnections.
}

func newHTTPClient(localAddress net.Addr) *http.Client {
	negotiated := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: ConnectionTimeout, KeepAlive: ConnectionTimeout, LocalAddr: localAddress, ControlContext: checkDialedAddress}).DialContext,
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: ConnectionTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxIdleConnsPerHost: maxHostConnections,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: ConnectionTimeout, PingTimeout: ConnectionTimeout},
	}
	unencrypted := negotiated.Clone()
	unencrypted.MaxConnsPerHost = maxHostConnections
	unencrypted.Protocols = new(http.Protocols)
	unencrypted.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{
		// A node must not be able to send the client to another host.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport:     &transport{negotiated: negotiated, unencryptedHTTP2: unencrypted},
	}
}

// RoundTrip implements http.RoundTripper. It may send request twice, which every call of the API allows.
func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if address, found := request.Context().Value(callerAddressKey{}).(string); found {
		request = request.Clone(request.Context())
		request.Header.Set("X-Forwarded-For", address)
	}
	fallbackTime, needsHTTP1 := t.http1Hosts.Load(request.URL.Host)
	needsHTTP1 = needsHTTP1 && time.Since(fallbackTime.(time.Time)) < idleTimeout
	if proxy, err := t.negotiated.Proxy(request); needsHTTP1 || request.URL.Scheme != "http" || proxy != nil || err != nil {
		return t.sendNegotiated(request)
	}
	response, err := t.unencryptedHTTP2.RoundTrip(request)
	if err == nil || request.Context().Err() != nil || request.GetBody == nil {
		return response, err
	}
	needsHTTP1, probeErr := t.awaitProbe(request.Context(), request.URL)
	if probeErr != nil {
		return nil, cmp.Or(request.Context().Err(), err)
	}
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if !needsHTTP1 {
		return t.unencryptedHTTP2.RoundTrip(repeated)
	}
	if response, err = t.sendNegotiated(repeated); err == nil {
		t.http1Hosts.Store(request.URL.Host, time.Now())
	}
	return response, err
}

// sendNegotiated applies maxHostConnections. http.Transport.MaxConnsPerHost would also count streams, which keep an HTTP/1.1
// connection for as long as they last, so every later call would wait without an error.
func (t *transport) sendNegotiated(request *http.Request) (*http.Response, error) {
	stored, _ := t.hostSlots.LoadOrStore(request.URL.Host, semaphore.NewWeighted(maxHostConnections))
	slots := stored.(*semaphore.Weighted)
	if err := slots.Acquire(request.Context(), 1); err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // http.RoundTripper requires it.
		}
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	defer releaseSlot()
	isStream := strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if conn, isTLS := info.Conn.(*tls.Conn); isStream || isTLS && conn.ConnectionState().NegotiatedProtocol == "h2" {
			releaseSlot()
		}
	}}
	return t.negotiated.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
}

// awaitProbe shares one probeHTTP2 among the failed calls to a host.
func (t *transport) awaitProbe(ctx context.Context, target *url.URL) (needsHTTP1 bool, _ error) {
	select {
	case result := <-t.probes.DoChan(target.Host, func() (any, error) { return t.probeHTTP2(ctx, target) }):
		return result.Val.(bool), result.Err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// probeHTTP2 reports whether target's host accepts a new connection and then refuses HTTP/2 on it. A failed dial or a timeout
// is an error, because a stopped or paused host shows nothing about its versions.
func (t *transport) probeHTTP2(ctx context.Context, target *url.URL) (needsHTTP1 bool, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ConnectionTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, "http://"+target.Host, http.NoBody)
	if err != nil {
		return false, err
	}
	conn, err := t.unencryptedHTTP2.NewClientConn(ctx, "http", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), "80")))
	if err != nil {
		return false, err
	}
	defer func() { _ = conn.Close() }()
	response, err := conn.RoundTrip(request)
	if err != nil {
		return true, ctx.Err()
	}
	_ = response.Body.Close() // Only the version matters.
	return false, nil
}

// CloseIdleConnections serves http.Client.CloseIdleConnections.
func (t *transport) CloseIdleConnections() {
	t.negotiated.CloseIdleConnections()
	t.unencryptedHTTP2.CloseIdleConnections()
}

type callerAddressKey struct{}

// WithCallerAddress returns a context whose calls send address as X-Forwarded-For, for a proxy.
func WithCallerAddress(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, callerAddressKey{}, address)
}
