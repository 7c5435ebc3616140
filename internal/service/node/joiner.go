package node

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// unassignedID is outside every registry. Peers identify a connection by its key, so the ID is only local.
const unassignedID = protocol.ValidatorID(protocol.MaxValidators)

// startJoinerReports runs a restart.JoinerReporter on its own transport until stop is called, and sets the callbacks of
// discovery that update it.
func startJoinerReports(ctx context.Context, config *Config, identity *Identity, data storage.FS, discovery *peerDiscovery, logger *slog.Logger) (stop func(), err error) {
	keyFS := newMarkerDirectory(config)
	signer := voting.NewSigner(crypto.NewBLS(), identity.Network, unassignedID, identity.Keys.Identity, identity.Keys.Voting)
	reporter, err := restart.NewJoinerReporter(identity.Network, signer, identity.Genesis.Parameters.RootInterval, data, keyFS)
	if reporter == nil {
		return func() {}, err
	}
	transportConfig := transport.Config{Network: identity.Network, Self: unassignedID, Identity: identity.Keys.Identity, Logger: logger}
	if config.PeerListenAddress != "" {
		if transportConfig.Listener, err = listen(ctx, config.PeerListenAddress); err != nil {
			return nil, fmt.Errorf("peer_listen_address: %w", err)
		}
	}
	peers, err := transport.New(transportConfig)
	if err != nil {
		if transportConfig.Listener != nil {
			_ = transportConfig.Listener.Close()
		}
		return nil, err
	}
	loops := newLoopGroup(peers, metrics.NewPeers(prometheus.NewRegistry()), hardware.NewLimiter(unassignedID), logger)
	reportLoop := loops.addLoop(transport.DropOnOverflow)
	reporter.RegisterHandlers(reportLoop)

	var directory peerDirectory
	var members []protocol.ValidatorID
	discovery.onState = func(state *rootchain.State) {
		directory.updateFrom(state)
		peers.SetEndpoints(directory.endpoints)
		members = state.Assignment.Root.Members
		reportLoop.Post(func() { reporter.ObserveEpoch(state.Epoch) })
	}
	discovery.onState(schedule.NewGenesisState(identity.Genesis))
	// Collectors cannot dial an outbound-only joiner. It dials only in a stall, because members refuse it until it has joined.
	discovery.onStatus = func(isStalled bool) {
		if isStalled && config.PeerListenAddress == "" {
			peers.KeepConnected("head poll", members)
		} else {
			peers.KeepConnected("head poll", nil)
		}
	}
	loops.start()
	peers.Start()
	return func() {
		loops.stop()
		peers.Close()
	}, nil
}
