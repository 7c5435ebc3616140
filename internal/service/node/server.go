package node

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/api"
)

// Limits of the HTTP servers. There is no timeout for a whole response, because streams are long-lived.
const (
	maxHTTPStreams       = 1024 // on one HTTP/2 connection
	maxHTTPHeaderBytes   = 32 << 10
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
		Handler: access.wrapHandler(handler),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		Protocols:      &protocols,
		MaxHeaderBytes: maxHTTPHeaderBytes,
		ReadTimeout:    api.IOTimeout, // Also covers a body that the server discards after a refusal.
		IdleTimeout:    httpIdleTimeout,
		ErrorLog:       log.New(&httpErrorWriter{logger: logger}, "", 0),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxHTTPStreams,
			SendPingTimeout:      httpStallTimeout,
			PingTimeout:          httpStallTimeout,
			WriteByteTimeout:     httpStallTimeout,
		},
	}
	go func() {
		if err := server.Serve(access.wrapListener(listener)); !errors.Is(err, http.ErrServerClosed) {
			onFailure(fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err))
		}
	}()
	stopWatching := func() {}
	if access.certificate != nil {
		stopWatching = access.certificate.watchFiles(logger)
	}
	return func() {
		stopWatching()
		ctx, cancel := context.WithTimeout(context.Background(), httpShutdownDeadline)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
	}
}

// connKey is the context key of a request's net.Conn.
type connKey struct{}

func refuseExcessConnections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if connlimit.IsExcess(request.Context().Value(connKey{}).(net.Conn)) {
			writer.Header().Set("Connection", "close")
			api.WriteBusy(writer, request, errors.New("the client has used up its share of the server's connections"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func newAdminHandler(metricsHandler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", metricsHandler)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
