package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/salvora/salvora/internal/service/api"
)

// Limits of the HTTP servers. There is no timeout for a whole request, because streams are long-lived.
const (
	maxHTTPConnections   = 4096 // leaves file descriptors for peers and storage
	maxHTTPStreams       = 1024 // on one HTTP/2 connection
	maxHTTPHeaderBytes   = 32 << 10
	httpHeaderTimeout    = 10 * time.Second
	httpIdleTimeout      = 2 * time.Minute
	httpStallTimeout     = 30 * time.Second // for an HTTP/2 peer that neither reads nor answers a ping
	httpShutdownDeadline = time.Second
)

// ServeHTTP serves HTTP/1.1 and HTTP/2 on listener, and reports a failure to onFailure.
// stop lets requests finish for up to httpShutdownDeadline.
func ServeHTTP(listener net.Listener, handler http.Handler, access Access, logger *slog.Logger, onFailure func(error)) (stop func()) {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:           api.TrustProxies(api.LimitRate(handler, access.rateLimit), access.TrustedProxies),
		Protocols:         &protocols,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxHTTPStreams,
			SendPingTimeout:      httpStallTimeout,
			PingTimeout:          httpStallTimeout,
			WriteByteTimeout:     httpStallTimeout,
		},
	}
	go func() {
		if err := server.Serve(access.wrapListener(api.LimitListener(listener, maxHTTPConnections))); !errors.Is(err, http.ErrServerClosed) {
			onFailure(fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err))
		}
	}()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), httpShutdownDeadline)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	}
}

func newAdminHandler(metricsHandler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metricsHandler)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
