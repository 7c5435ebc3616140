package nodepool

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// ConnectionTimeout bounds a dial, a TLS handshake, and the silence before and after a ping.
	ConnectionTimeout = 5 * time.Second
	// idleTimeout closes a connection that is not used.
	idleTimeout = 30 * time.Second
	// maxHostConnections bounds the concurrent HTTP/1.1 calls to one node.
	maxHostConnections = 256
)

// transport prefers HTTP/2, which carries all calls to a node on one connection. TLS negotiates the
// version. Without TLS nothing does, so a host that answers only HTTP/1.1, such as a reverse proxy, is remembered for
// idleTimeout.
type transport struct {
	negotiated, unencryptedHTTP2 *http.Transport
	http1Hosts                   sync.Map // To the time.Time of the fallback.
	probes                       singleflight.Group
}

func newHTTPClient(localAddress net.Addr) *http.Client {
	negotiated := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: ConnectionTimeout, KeepAlive: ConnectionTimeout, LocalAddr: localAddress, ControlContext: checkDialedAddress}).DialContext,
		ForceAttemptHTTP2:   true,
		TLSHandshakeTimeout: ConnectionTimeout,
		IdleConnTimeout:     idleTimeout,
		MaxConnsPerHost:     maxHostConnections,
		MaxIdleConnsPerHost: maxHostConnections,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: ConnectionTimeout, PingTimeout: ConnectionTimeout},
	}
	unencrypted := negotiated.Clone()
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
		return t.negotiated.RoundTrip(request)
	}
	response, err := t.unencryptedHTTP2.RoundTrip(request)
	if err == nil || request.Context().Err() != nil || request.GetBody == nil {
		return response, err
	}
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	if response, err = t.negotiated.RoundTrip(repeated); err == nil {
		t.http1Hosts.Store(request.URL.Host, time.Now())
		t.probes.DoChan(request.URL.Host, func() (any, error) { return nil, t.probeHTTP2(request.Context(), request.URL.Host) })
	}
	return response, err
}

// probeHTTP2 ends the fallback of a host that answers HTTP/2 again, as after a pause or a restart.
func (t *transport) probeHTTP2(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ConnectionTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodOptions, "http://"+host, http.NoBody)
	if err != nil {
		return err
	}
	response, err := t.unencryptedHTTP2.RoundTrip(request)
	if err != nil {
		return err
	}
	t.http1Hosts.Delete(host)
	return response.Body.Close()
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
