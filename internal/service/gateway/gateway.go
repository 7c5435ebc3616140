// Package gateway runs a non-voting node. It follows every shard's final blocks as a light client of the
// public API, so it needs no seat and no key. It answers history and feed requests from its own store, and
// forwards the ledger API to validators.
//
// A follower stays at each shard's head and skips a long backlog. A backfiller downloads what is missing, from the
// newest block backwards, so each block is proved by the hash in its stored child. The same path repairs an
// outage, an empty store and a damaged one.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/dashboard"
	"github.com/salvora/salvora/internal/service/node"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// Config holds the settings of a gateway.
type Config struct {
	Genesis *protocol.Genesis
	// URLs lists the only nodes to contact. The default is every API URL in Genesis.
	URLs []string
	// PeerURLs lists other gateways, for the blocks that validators no longer have.
	PeerURLs      []string
	DataDirectory string
	// LoadGenesisState, if set, supplies the opening balances of histories.
	LoadGenesisState func(protocol.ShardID) (*ledger.State, error)
	// Retention is the block time for which transfers are kept.
	Retention time.Duration
	// Accounts, unless it is empty, lists the only accounts whose transfers are kept.
	Accounts []protocol.Address
	Access   node.Access
	Logger   *slog.Logger
}

// Run serves on listener. It returns nil after ctx is canceled, or the cause of a local failure.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	g := &gateway{Config: config}
	sourceURLs := append([][]string{config.URLs}, slices.Collect(slices.Chunk(config.PeerURLs, 1))...)
	for index, urls := range sourceURLs {
		// A gateway serves its history during a halt. Its callers judge the age of each proof.
		source, err := reader.New(reader.Options{Genesis: config.Genesis, URLs: urls, DisableDirect: len(urls) > 0, AcceptFrozen: true})
		if err != nil {
			return err
		}
		defer source.Close()
		if index == 0 {
			g.ledger, g.sources = source, []blockSource{archiveSource{source}}
		} else {
			g.sources = append(g.sources, peerSource{source})
		}
	}
	store, damage, err := g.openStore(nil)
	if err != nil {
		return err
	}
	runCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	stopServer := func() {}
	defer func() { stopServer() }()
	startServer := sync.OnceFunc(func() {
		mux := http.NewServeMux()
		mux.Handle("/", api.LimitWriteTime(dashboard.NewHandler())) // It needs no store, so closing one does not wait for it.
		mux.Handle("GET /ready", api.LimitWriteTime(&g.handler))
		for _, name := range []string{salvorav1connect.LedgerServiceName, salvorav1connect.GatewayServiceName, salvorav1connect.ArchiveServiceName} {
			mux.Handle("/"+name+"/", &g.handler)
		}
		stopServer = node.ServeHTTP(listener, mux, config.Access, config.Logger, stop)
		config.Logger.Info("gateway started", "url", config.Access.GetScheme()+"://"+listener.Addr().String(), "retention", config.Retention)
	})
	for err == nil {
		if err = g.serveStore(runCtx, store, damage, startServer); errors.Is(err, paymentstore.ErrDamaged) {
			store, damage, err = g.openStore(err)
		}
	}
	if errors.Is(err, protocol.ErrForked) {
		err = g.serveFork(runCtx, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("gateway failed: %w", err)
}

// gateway holds what outlives the replacement of a damaged store.
type gateway struct {
	Config
	ledger  *reader.Reader
	sources []blockSource // Of the validators, and then of each peer.
	handler drainingHandler
}

// openStore first quarantines the database if cause is not nil, or if it is damaged. The channel reports later damage.
func (g *gateway) openStore(cause error) (*paymentstore.Store, <-chan error, error) {
	if cause != nil {
		g.Logger.Error("quarantining the database and repairing it", "error", cause)
		if err := paymentstore.Quarantine(g.DataDirectory); err != nil {
			return nil, nil, err
		}
	}
	damage := make(chan error, 1)
	store, err := paymentstore.Open(paymentstore.Config{
		Directory: g.DataDirectory, Network: g.Genesis.NetworkID(), ShardCount: len(g.Genesis.Shards), Logger: g.Logger, Retention: g.Retention,
		Accounts: g.Accounts,
		OnDamage: func(err error) {
			select {
			case damage <- err:
			default:
			}
		},
	})
	if cause == nil && errors.Is(err, paymentstore.ErrDamaged) {
		return g.openStore(err)
	}
	return store, damage, err
}

// serveStore fills and serves store, and closes it after the first error, which it returns.
func (g *gateway) serveStore(ctx context.Context, store *paymentstore.Store, damage <-chan error, onServing func()) (err error) {
	defer func() { err = errors.Join(err, store.Close()) }()
	progress, err := store.GetProgress()
	if err := cmp.Or(err, g.resumeSession(store)); err != nil {
		return err
	}
	s := &service{
		Config: &g.Config, ledger: g.ledger, store: store, timeline: newTimeline(len(progress.Cursor)), openings: newOpeningBalances(&g.Config),
		feedReads: semaphore.NewWeighted(maxFeedReads),
	}
	for shard := range protocol.ShardID(len(progress.Cursor)) {
		p := &pruner{store: store, shard: shard, retention: g.Retention, startTime: time.Now()}
		s.backfillers = append(s.backfillers, &backfiller{config: &g.Config, sources: g.sources, store: store, pruner: p, shard: shard})
	}
	workers, ctx := errgroup.WithContext(ctx)
	mux := api.NewGatewayMux(s, newLedgerProxy(s.ledger, store.RaiseRootBlock, g.Genesis))
	api.AddArchiveRoute(mux, len(progress.Cursor), s.fetchSegment)
	mux.HandleFunc("GET /ready", s.serveReady)
	defer g.handler.serveUntil(ctx, mux)()
	onServing()

	queuedBytes := semaphore.NewWeighted(maxQueuedBytes)
	for shard, offset := range progress.Cursor {
		f := &follower{
			config: &g.Config, ledger: s.ledger, queuedBytes: queuedBytes, shard: protocol.ShardID(shard), nextHeight: offset.GetHeight(),
			onRetired: s.backfillers[shard].setRetiredHead,
		}
		w := &writer{store: store, timeline: s.timeline, pruner: s.backfillers[shard].pruner, subscriptions: &s.subscriptions}
		workers.Go(func() error { return f.followBlocks(ctx, w.writeDownload) })
		workers.Go(func() error { return s.backfillers[shard].fillGaps(ctx) })
	}
	workers.Go(func() error {
		err := cmp.Or(store.SalvageBlocks(ctx), g.resumeSession(store))
		s.isSalvaged.Store(err == nil)
		return err
	})
	workers.Go(func() error {
		select {
		case err := <-damage:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	workers.Go(func() error { return g.ledger.WaitUntilClosed(ctx) })
	_ = workers.Wait()
	return context.Cause(ctx)
}

// resumeSession keeps the gateway's reads from being older than those of an earlier process, or of another chain than its store.
func (g *gateway) resumeSession(store *paymentstore.Store) error {
	root, err := store.GetRootBlock()
	g.ledger.Verifier.ResumeSession(root)
	return err
}

// drainingHandler keeps the store open while a handler runs: a closed http.Server does not wait for its handlers.
type drainingHandler struct {
	mutex sync.RWMutex
	ctx   context.Context
	next  http.Handler
}

func (h *drainingHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	if h.next == nil {
		api.WriteUnavailable(writer, request, errors.New("the gateway's database is closed"))
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	h.next.ServeHTTP(writer, request.WithContext(ctx))
}

// serveUntil passes requests to next, and cancels them when ctx ends. drain waits for the requests in
// progress, and refuses later ones.
func (h *drainingHandler) serveUntil(ctx context.Context, next http.Handler) (drain func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ctx, h.next = ctx, next
	return func() { h.serveUntil(ctx, nil) }
}
