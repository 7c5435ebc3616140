// Package node runs one validator as a process: it owns the configuration file, the data directory,
// the event loops behind host.Host, and the peer, API and admin listeners.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/genesisfiles"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/probe"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/internal/service/validator"
	"github.com/salvora/salvora/protocol"
)

const (
	// releaseTimeout is how long a killed predecessor may take to release the data directory and ports.
	releaseTimeout      = 2 * time.Second
	releasePollInterval = 50 * time.Millisecond
	// networkFileName is the file in the data directory that holds the network ID.
	networkFileName = "network"
)

// LoopName identifies one of a validator's event loops.
type LoopName string

// The event loops of a validator.
const (
	RootLoop      LoopName = "root"
	ShardLoop     LoopName = "shard"
	QueryLoop     LoopName = "query"
	HeartbeatLoop LoopName = "heartbeat"
)

// Options holds optional hooks through which fault injection wraps an honest validator.
type Options struct {
	// IsNewNetwork is that of restart.Machine.
	IsNewNetwork bool
	// Release is that of validator.Config.
	Release protocol.Release
	// Configure is called once the identity is known, and may set the other hooks.
	Configure   func(identity *Identity, hooks *Options) error
	WrapHost    func(identity *Identity, name LoopName, loop host.Host) host.Host
	WrapHandler func(handler http.Handler) http.Handler
	WrapConn    transport.ConnWrapper
	OnUpdate    func(*rootchain.Update) // called on the root loop
}

type node struct {
	config    *Config
	options   Options
	identity  *Identity
	logger    *slog.Logger
	limiter   *hardware.Limiter
	registry  *prometheus.Registry
	traffic   *metrics.Peers
	earnings  *metrics.Earnings
	transport *transport.Transport
	data      storage.FS
	peers     *peerDirectory
	discovery peerDiscovery
	loops     *loopGroup
	cleanups  []func() // run in reverse order at shutdown

	copied         *rootnode.CopiedChainError // May be nil.
	lostChainCount int
}

// Run runs a validator, and logs to config.LogFile or else to logOutput. It returns nil after ctx is
// canceled, or the cause of a local failure.
func Run(ctx context.Context, config *Config, logOutput io.Writer, options Options) error {
	var copied *rootnode.CopiedChainError
	for {
		err := runOnce(ctx, config, logOutput, options, copied)
		if copied = nil; !errors.As(err, &copied) && !errors.Is(err, errNextKeysActive) {
			return err
		}
		options.IsNewNetwork = false
	}
}

// runOnce is Run until the registry replaces the validator's keys, or its data proves to be a copy of a lost chain. copied, if it
// is not nil, has ended the previous run.
func runOnce(ctx context.Context, config *Config, logOutput io.Writer, options Options, copied *rootnode.CopiedChainError) error {
	level, err := config.parseLogLevel()
	if err != nil {
		return err
	}
	identity, err := loadIdentity(config)
	if err != nil {
		return err
	}
	reopenLog := func() error { return nil }
	if config.LogFile != "" {
		file, err := openLogFile(config.LogFile)
		if err != nil {
			return fmt.Errorf("log_file: %w", err)
		}
		defer file.Close()
		logOutput, reopenLog = file, file.reopenPath
	}
	defer tuneGC()()
	logger := slog.New(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: level}))
	defer runOnHangup(func() {
		if err := reopenLog(); err != nil {
			logger.Warn("cannot reopen log_file", "error", err)
		}
		logger.Info("SIGHUP reloads the TLS certificate and reopens log_file; other settings need a restart")
	})()
	n := &node{config: config, options: options, identity: identity, logger: logger, copied: copied}
	defer func() {
		for _, cleanup := range slices.Backward(n.cleanups) {
			cleanup()
		}
	}()
	if err := n.start(ctx); err != nil && ctx.Err() != nil {
		n.logger.Info("validator is stopping before it has started", "cause", err)
		return nil
	} else if err != nil {
		return err
	}
	n.logger.Info("validator started", "peer_address", config.PeerListenAddress, "api_address", config.APIListenAddress)
	select {
	case <-ctx.Done():
		n.logger.Info("validator is stopping")
		return nil
	case <-n.loops.ctx.Done():
		return fmt.Errorf("validator %d failed: %w", identity.ID, context.Cause(n.loops.ctx))
	}
}

func (n *node) start(ctx context.Context) error {
	access, err := NewAccess(n.identity.Genesis, n.config.TLSCertificateFile, n.config.TLSKeyFile, n.config.APIRateLimit)
	if err != nil {
		return fmt.Errorf("tls_certificate_file and tls_key_file: %w", err)
	}
	access.TrustedProxies = n.config.TrustedProxies
	directory, err := n.openDataDirectory()
	if err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	n.data = directory
	var destination string
	if destination, n.lostChainCount, err = moveLostChain(n.config.DataDirectory, n.copied != nil); err != nil {
		return fmt.Errorf("data_directory: move the copy of a lost chain: %w", err)
	} else if destination != "" {
		n.logger.Warn("moved a copy of a lost chain aside, which may be the only record of lost payments; synchronizing again", "path", destination)
	}
	if n.peers, err = loadPeerDirectory(ctx, n.config, n.identity, directory, n.logger); err != nil {
		return err
	}
	n.promoteNextKeys()
	n.logger, n.limiter = n.logger.With("validator", n.identity.ID), hardware.NewLimiter(n.identity.ID)
	n.limiter.Timers = realtime.GetProcessTimers()
	if n.options.Configure != nil {
		if err := n.options.Configure(n.identity, &n.options); err != nil {
			return err
		}
	}
	if n.config.CPUTimeFile != "" {
		stop, err := recordCPUTime(n.config.CPUTimeFile)
		if err != nil {
			return fmt.Errorf("cpu_time_file: %w", err)
		}
		n.cleanups = append(n.cleanups, stop)
	}
	n.registry = metrics.NewRegistry()
	if access.certificate != nil {
		n.registry.MustRegister(metrics.NewCertificateExpiry(access.certificate.getExpiry))
	}
	n.earnings = metrics.NewEarnings(n.registry, n.identity.ID)
	n.registry.MustRegister(metrics.NewLatestVersion(n.options.Release))
	n.traffic = metrics.NewPeers(n.registry)
	if err := n.openTransport(ctx); err != nil {
		return err
	}
	n.loops = newLoopGroup(n.transport, n.traffic, n.limiter, n.logger)
	if !n.identity.Genesis.Parameters.Development { // Its machines sleep together, and no block then shows the right time.
		n.loops.clock.RequireBlockTime()
	}
	n.cleanups = append(n.cleanups, n.loops.stop)
	handler, err := n.buildValidator(directory, access)
	if err != nil {
		return err
	}
	if err := n.startServer(ctx, n.config.APIListenAddress, handler, access); err != nil {
		return fmt.Errorf("api_listen_address: %w", err)
	}
	if err := n.startServer(ctx, n.config.AdminListenAddress, newAdminHandler(metrics.NewHandler(n.registry)), Access{}); err != nil {
		return fmt.Errorf("admin_listen_address: %w", err)
	}
	if n.config.LimitsFile != "" {
		// Last, so that the limits slow down neither the start nor the shutdown.
		stop, err := n.limiter.WatchFile(n.config.LimitsFile, n.logger)
		if err != nil {
			return fmt.Errorf("limits_file: %w", err)
		}
		n.cleanups = append(n.cleanups, stop)
	}
	n.loops.start()
	n.transport.Start()
	n.cleanups = append(n.cleanups, n.discovery.startLookups(ctx, n.logger, n.lookUpNextKeys))
	return nil
}

// openDataDirectory locks the data directory, and refuses one that holds another network's data.
func (n *node) openDataDirectory() (*storage.Directory, error) {
	directory, err := LockDataDirectory(n.config.DataDirectory)
	if err != nil {
		return nil, err
	}
	n.cleanups = append(n.cleanups, func() { _ = directory.Close() })
	network := n.identity.Network[:]
	stored, err := storage.ReadFile(directory, networkFileName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storage.ErrCorrupt) {
		return directory, storage.WriteFile(directory, networkFileName, network)
	}
	if err == nil && !slices.Equal(stored, network) {
		err = fmt.Errorf("%s holds data of network %x, but genesis_file describes network %x; after a migration, name an empty directory", n.config.DataDirectory, stored, network)
	}
	return directory, err
}

func (n *node) openTransport(ctx context.Context) (err error) {
	config := transport.Config{
		Network:  n.identity.Network,
		Self:     n.identity.ID,
		Identity: n.identity.Keys.Identity,
		Logger:   n.logger,
		WrapConn: n.wrapConn,
	}
	if n.config.PeerListenAddress != "" {
		if config.Listener, err = listen(ctx, n.config.PeerListenAddress); err != nil {
			return fmt.Errorf("peer_listen_address: %w", err)
		}
		n.cleanups = append(n.cleanups, func() { _ = config.Listener.Close() })
	}
	if n.transport, err = transport.New(config); err != nil {
		return err
	}
	n.cleanups = append(n.cleanups, n.transport.Close)
	if err := transport.CheckCongestionControl(); err != nil {
		config.Logger.Warn("peer connections use the system's congestion control, so packet loss may delay payments", "error", err)
	}
	n.applyEndpoints()
	return nil
}

// updatePeers runs on the root loop.
func (n *node) updatePeers(state *rootchain.State) {
	if !n.peers.updateFrom(state) {
		return
	}
	if int(n.identity.ID) >= len(n.peers.endpoints) {
		n.loops.cancel(fmt.Errorf("the registry of root height %d lacks ID %d, so a reverted root quorum has finalized a second chain; keep data_directory, and tell the other operators", state.Height, n.identity.ID))
		return
	}
	if n.peers.endpoints[n.identity.ID].Identity != n.identity.Keys.Identity.Public() {
		n.loops.cancel(n.handleOtherIdentity(&state.Validators[n.identity.ID]))
		return
	}
	n.applyEndpoints()
}

func (n *node) applyEndpoints() {
	n.transport.SetEndpoints(n.peers.endpoints)
	if limit := connlimit.ReadBudget().PeerConnections; limit < len(n.peers.endpoints) {
		n.logger.Warn("the open-file limit (ulimit -Hn) is too low for a connection to each validator", "connection_limit", limit, "validator_count", len(n.peers.endpoints))
	}
}

func (n *node) wrapConn(conn net.Conn, getPeer func() (protocol.ValidatorID, bool)) net.Conn {
	conn = n.traffic.WrapConn(realtime.WrapConn(conn))
	if n.options.WrapConn != nil {
		conn = n.options.WrapConn(conn, getPeer)
	}
	if n.config.LimitsFile != "" {
		conn = n.limiter.WrapConn(conn, getPeer)
	}
	return conn
}

// buildValidator creates the protocol cores on new loops, and returns their API handler.
func (n *node) buildValidator(directory *storage.Directory, access Access) (http.Handler, error) {
	config := validator.Config{
		RootLoop:  n.addLoop(RootLoop, transport.BlockOnOverflow),
		ShardLoop: n.addLoop(ShardLoop, transport.BlockOnOverflow),
		// Backpressure on routed reads would also stall the consensus messages on their connection.
		QueryLoop: n.addLoop(QueryLoop, transport.DropOnOverflow),
		FS:        directory,
		Machine: restart.Machine{
			Data: newIdentifyingDirectory(n.config.DataDirectory), Markers: newMarkerDirectory(n.config),
			LockID: directory.GetLockID(), IsNewNetwork: n.options.IsNewNetwork, IsPeerConnected: n.transport.IsConnected,
		},
		HasConnection: n.transport.HasConnection,

		Release:   n.options.Release,
		Genesis:   n.identity.Genesis,
		ID:        n.identity.ID,
		Keys:      n.identity.Keys,
		Addresses: n.config.GetAddresses(),
		BLS:       crypto.NewBLS(),
		LoadGenesis: func(shard protocol.ShardID) (*ledger.State, error) {
			return genesisfiles.ReadState(n.config.GenesisStateDirectory, n.identity.Genesis, shard)
		},
		ProbeDifficulty: probe.Difficulty,
		MaxArchiveBytes: uint64(n.config.MaxArchiveMiB) << 20,
		OnAddressHint:   n.transport.SetAddressHint,
		OnProbes:        n.transport.SetProbes,
		OnStage:         metrics.NewStageObserver(n.registry),
		OnUpdate:        n.observeRoot,
	}
	if config.IsCopyMovable = n.lostChainCount < maxLostChainCount; n.copied != nil {
		config.ExcludedSources = n.copied.ExcludedSources
	}
	config.HeartbeatLoop = n.addLoop(HeartbeatLoop, transport.DropOnOverflow)
	cores, err := validator.New(config)
	if err != nil {
		return nil, err
	}
	n.discovery.genesis, n.discovery.urls = n.identity.Genesis, n.config.listBootstrapURLs(n.identity.Genesis)
	n.discovery.onState = func(state *rootchain.State, closing *protocol.RootProof) {
		config.RootLoop.Post(func() {
			n.updatePeers(state)
			cores.Root.ObserveLaterEpoch(state, closing)
		})
	}
	n.discovery.onAddressHint = func(encoding []byte) {
		config.RootLoop.Post(func() {
			if err := cores.Root.ImportAddressHint(encoding); err != nil {
				n.logger.Debug("a bootstrap URL has sent an invalid peer address", "error", err)
			}
		})
	}
	n.discovery.hasStartLookup = len(n.config.BootstrapURLs) > 0 // The default URLs are those of founders, not of joiners.
	apiConfig := api.Config{
		QueryLoop:      config.QueryLoop,
		Query:          cores.Query,
		Archive:        cores.Archive,
		Ancestry:       cores.Ancestry,
		Ingress:        cores.Ingress,
		Release:        n.options.Release,
		Genesis:        n.identity.Genesis,
		RootLoop:       config.RootLoop,
		SubmitAction:   cores.Root.SubmitAction,
		GetTransitions: cores.Root.GetTransitions,
	}
	n.registry.MustRegister(metrics.NewNetworkCollector(func() (*query.Health, error) {
		health, err := apiConfig.FetchHealth(n.loops.ctx)
		if certificateErr := access.checkCertificate(); err == nil && certificateErr != nil {
			health = new(*health)
			health.Problems = append(slices.Clip(health.Problems), certificateErr.Error())
		}
		return health, err
	}))
	handler := addAddressHintRoute(api.NewHandler(apiConfig), cores.Root.GetAddressHint)
	if n.options.WrapHandler != nil {
		handler = n.options.WrapHandler(handler)
	}
	if n.identity.Genesis.Parameters.Development {
		handler = metrics.AddUsageRoute(handler, n.registry)
	}
	return handler, nil
}

func (n *node) addLoop(name LoopName, policy transport.OverflowPolicy) host.Host {
	l := n.loops.addLoop(policy)
	l.hasPriority = name == RootLoop
	if n.options.WrapHost != nil {
		return n.options.WrapHost(n.identity, name, l)
	}
	return l
}

// observeRoot keeps the peer directory equal to the registry.
func (n *node) observeRoot(update *rootchain.Update) {
	n.loops.gate.isEnabled.Store(runtime.GOMAXPROCS(0) == 1 && rootnode.NeedsPriority(update, n.identity.ID))
	n.updatePeers(update.State)
	n.discovery.head.Store(update.State)
	if n.loops.clock.ObserveBlockTime(update.State.Timestamp.Time()) {
		n.logger.Warn("the system clock has stepped forward to a time that no final block shows, so this validator ignores the step; " +
			"correct the clock, or restart the validator if the clock is right")
	}
	n.earnings.ObserveState(update.State)
	if n.options.OnUpdate != nil {
		n.options.OnUpdate(update)
	}
}

// startServer serves handler on address, unless address is empty.
func (n *node) startServer(ctx context.Context, address string, handler http.Handler, access Access) error {
	if address == "" {
		return nil
	}
	listener, err := listen(ctx, address)
	if err != nil {
		return err
	}
	if n.config.LimitsFile != "" {
		listener = n.limiter.WrapListener(listener)
	}
	listener = &gatedListener{Listener: listener, gate: &n.loops.gate, timers: n.limiter.Timers}
	listener = &intakeListener{Listener: listener, intake: n.loops.intake}
	n.cleanups = append(n.cleanups, ServeHTTP(listener, n.loops.intake.countCalls(handler), access, n.logger, n.loops.cancel))
	return nil
}

func listen(ctx context.Context, address string) (net.Listener, error) {
	return retryWhile(syscall.EADDRINUSE, func() (net.Listener, error) { return transport.Listen(ctx, address) })
}

// retryWhile repeats acquire while it fails with busyErr, for up to releaseTimeout.
func retryWhile[T any](busyErr error, acquire func() (T, error)) (T, error) {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(releasePollInterval) {
		if resource, err := acquire(); !errors.Is(err, busyErr) || time.Now().After(deadline) {
			return resource, err
		}
	}
}
