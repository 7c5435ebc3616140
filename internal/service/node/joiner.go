package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/platform/transport"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

const (
	// unassignedID is outside every registry. Peers identify a connection by its key, so the ID is only local.
	unassignedID = protocol.ValidatorID(protocol.MaxValidators)
	// peerLookupInterval is the time between two requests for the registry to peers.
	peerLookupInterval = time.Second
)

// joiner is the peer network of keys whose ID the process does not know. Its methods run on loop.
type joiner struct {
	loop     host.Host
	peers    *transport.Transport
	lookup   *rootnode.RegistryLookup
	reporter *restart.JoinerReporter // Nil if the data directory holds root data.
	// onState receives each verified state of a later epoch, from peers and from APIs.
	onState func(*rootchain.State)

	state     *rootchain.State
	directory peerDirectory
	// runningTime is when an API last showed a running chain.
	runningTime time.Duration
}

// startJoiner runs a joiner until stop is called, and sets the callbacks of discovery that update it.
func startJoiner(ctx context.Context, config *Config, identity *Identity, data storage.FS, discovery *peerDiscovery, logger *slog.Logger, onState func(*rootchain.State)) (stop func(), err error) {
	signer := voting.NewSigner(crypto.NewBLS(), identity.Network, unassignedID, identity.Keys.Identity, identity.Keys.Voting)
	j := &joiner{onState: onState}
	if j.reporter, err = restart.NewJoinerReporter(identity.Network, signer, identity.Genesis.Parameters.RootInterval, data, newMarkerDirectory(config)); err != nil {
		return nil, err
	}
	var listener net.Listener
	if config.PeerListenAddress != "" {
		if listener, err = listen(ctx, config.PeerListenAddress); err != nil {
			return nil, fmt.Errorf("peer_listen_address: %w", err)
		}
	}
	if stop, err = j.startLookup(identity.Keys.Identity, listener, schedule.NewGenesisState(identity.Genesis), logger); err != nil && listener != nil {
		_ = listener.Close()
	}
	discovery.onState = func(state *rootchain.State, _ *protocol.RootProof) { j.loop.Post(func() { j.observeState(state) }) }
	discovery.onStatus = func(isStalled bool) {
		j.loop.Post(func() { j.observeStatus(isStalled, config.PeerListenAddress == "") })
	}
	return stop, err
}

// startLookup follows the chain from head on a transport of its own, until stop is called. listener may be nil.
func (j *joiner) startLookup(key *crypto.SigningKey, listener net.Listener, head *rootchain.State, logger *slog.Logger) (stop func(), err error) {
	if j.peers, err = transport.New(transport.Config{Network: head.Network, Self: unassignedID, Identity: key, Listener: listener, Logger: logger}); err != nil {
		return nil, err
	}
	loops := newLoopGroup(j.peers, metrics.NewPeers(prometheus.NewRegistry()), hardware.NewLimiter(unassignedID), logger)
	j.loop = loops.addLoop(transport.DropOnOverflow)
	if j.reporter != nil {
		j.reporter.RegisterHandlers(j.loop)
	}
	j.lookup = rootnode.NewRegistryLookup(j.loop, crypto.NewBLS(), head)
	j.observeState(j.lookup.GetOpening())
	j.peers.SetProbes(j.lookup.BuildProbes())
	j.loop.Post(func() { host.Repeat(j.loop, peerLookupInterval, j.runPeerLookup) })
	loops.start()
	j.peers.Start()
	return func() {
		loops.stop()
		j.peers.Close()
	}, nil
}

func (j *joiner) observeState(state *rootchain.State) {
	if j.state != nil && state.Epoch <= j.state.Epoch {
		return
	}
	j.state = state
	j.directory.updateFrom(state)
	j.peers.SetEndpoints(j.directory.endpoints)
	if j.onState(state); j.reporter != nil {
		j.reporter.ObserveEpoch(state.Epoch)
	}
}

// observeStatus takes an API's claim. Collectors cannot dial an outbound-only joiner. It dials only in a stall, because members
// refuse it until it has joined.
func (j *joiner) observeStatus(isStalled, isOutboundOnly bool) {
	var members []protocol.ValidatorID
	if !isStalled {
		j.runningTime = j.loop.Elapsed()
	} else if isOutboundOnly && j.reporter != nil {
		members = j.state.Assignment.Root.Members
	}
	j.peers.KeepConnected("head poll", members)
}

// runPeerLookup asks a validator that is connected, and dials another unless an API shows a running chain.
func (j *joiner) runPeerLookup() {
	j.observeState(j.lookup.GetOpening())
	j.peers.SetProbes(j.lookup.BuildProbes())
	order := j.loop.Random().Perm(len(j.directory.endpoints))
	askFirst := func(isCandidate func(id int) bool) {
		if index := slices.IndexFunc(order, isCandidate); index >= 0 {
			j.loop.Send(j.lookup.BuildRequest(), protocol.ValidatorID(order[index]))
		}
	}
	isConnected := func(id int) bool { return j.peers.HasConnection(protocol.ValidatorID(id)) }
	if askFirst(isConnected); j.loop.Elapsed() > j.runningTime+discoveryInterval+peerLookupInterval {
		askFirst(func(id int) bool { return j.directory.endpoints[id].Address != "" && !isConnected(id) })
	}
}
