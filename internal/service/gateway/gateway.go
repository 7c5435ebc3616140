// Package gateway runs a non-voting node. It follows every shard's final blocks as a light client of the
// public API, so it needs no seat and no key. It answers history and feed requests from its own store, and
// forwards the ledger API to validators. docs/gateway.md is its reference.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/dashboard"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/protocol"
)

// Config holds the settings of a gateway.
type Config struct {
	Genesis *protocol.Genesis
	// URLs lists the only nodes to contact. The default is every API URL in Genesis.
	URLs          []string
	DataDirectory string
	// Retention is the block time for which transfers are kept.
	Retention time.Duration
	Access    node.Access
	Logger    *slog.Logger
}

// Run serves on listener. It returns nil after ctx is canceled, or the cause of a local failure.
func Run(ctx context.Context, config Config, listener net.Listener) (err error) {
	ledger, err := client.New(client.Options{Genesis: config.Genesis, URLs: config.URLs, DisableDirect: len(config.URLs) > 0})
	if err != nil {
		return err
	}
	defer ledger.Close()
	store, err := paymentstore.Open(config.DataDirectory, ledger.GetNetworkID(), config.Genesis.Parameters.ShardCount, config.Logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	progress, err := store.GetProgress()
	if err != nil {
		return err
	}

	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s := &service{genesis: config.Genesis, ledger: ledger, store: store, timeline: newTimeline(len(progress.Cursor))}
	var followers sync.WaitGroup
	queuedBytes := semaphore.NewWeighted(maxQueuedBytes)
	for shard, offset := range progress.Cursor {
		f := &follower{config: &config, ledger: ledger, queuedBytes: queuedBytes, shard: protocol.ShardID(shard), nextHeight: offset.GetHeight()}
		w := &writer{store: store, timeline: s.timeline, retention: config.Retention}
		followers.Go(func() { stop(f.followBlocks(runCtx, w.writeDownload)) })
	}
	mux := api.NewGatewayMux(s, newLedgerProxy(ledger, config.Logger))
	mux.HandleFunc("GET /ready", s.serveReady)
	mux.Handle("/", dashboard.NewHandler())
	handler := &drainingHandler{next: mux}
	stopServer := node.ServeHTTP(listener, handler, config.Access, config.Logger, stop)
	config.Logger.Info("gateway started", "url", config.Access.GetScheme()+"://"+listener.Addr().String(), "retention", config.Retention)

	<-runCtx.Done()
	stopServer()
	handler.drainRequests()
	followers.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("gateway failed: %w", context.Cause(runCtx))
}

// newLedgerProxy forwards calls unchanged. Their callers verify the answers, as they would a validator's.
func newLedgerProxy(ledger *client.Client, logger *slog.Logger) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:       func(*httputil.ProxyRequest) {}, // The transport selects the node.
		Transport:     ledger.NewForwarder(),
		FlushInterval: -1,
		ErrorLog:      slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ErrorHandler:  api.WriteUnavailable,
		ModifyResponse: func(response *http.Response) error {
			// A validator must not be able to serve a page from the dashboard's origin.
			response.Header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
			return nil
		},
	}
}

// drainingHandler keeps the store open while a handler runs: a closed http.Server does not wait for its handlers.
type drainingHandler struct {
	next  http.Handler
	mutex sync.RWMutex
}

func (h *drainingHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !h.mutex.TryRLock() {
		api.WriteUnavailable(writer, request, errors.New("the gateway is stopping"))
		return
	}
	defer h.mutex.RUnlock()
	h.next.ServeHTTP(writer, request)
}

// drainRequests waits for the requests in progress, and refuses all later ones.
func (h *drainingHandler) drainRequests() { h.mutex.Lock() }
