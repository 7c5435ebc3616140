// Package apitest owns a test network with real API servers on loopback. Behind them, a querytest
// network runs in real time.
package apitest

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

const (
	defaultRound = 50 * time.Millisecond
	// stepInterval is the period at which the simulated clock catches up with the real one.
	stepInterval = 2 * time.Millisecond
)

// Options configures a Network.
type Options struct {
	querytest.Options // The default Round is 50 ms. StartTime, HasRealBLS and GetAPIURL are ignored.
	// Age is the time for which the network has run before the test. RunPast, if set, runs the first part of it.
	Age     time.Duration
	RunPast func(*querytest.Network)
	// ClockOffset is how far block time is ahead of the real clock.
	ClockOffset time.Duration
	// WrapHandler may put a fault in front of a validator's API.
	WrapHandler func(protocol.ValidatorID, http.Handler) http.Handler

	reverted *Network // Whose genesis and start time the network shares.
}

// Network is a running test network. It is safe for concurrent use.
type Network struct {
	Genesis *protocol.Genesis

	options    Options
	startTime  time.Time
	servers    []*httptest.Server
	mutex      sync.Mutex
	simulation *querytest.Network
}

// NewNetwork returns a ready network, which stops when the test ends.
func NewNetwork(t testing.TB, options Options) *Network {
	t.Helper()
	longtest.SkipIfShort(t)
	n := &Network{options: options}
	options.Round, options.HasRealBLS = cmp.Or(options.Round, defaultRound), true
	startTime := time.Now().Add(-options.Round - options.Age)
	if options.reverted != nil {
		startTime = options.reverted.startTime
	}
	n.startTime = startTime
	options.StartTime = protocol.NewTimestamp(startTime.Add(options.ClockOffset))
	options.GetAPIURL = func(id protocol.ValidatorID) string {
		server := httptest.NewUnstartedServer(nil)
		n.servers = append(n.servers, server)
		if options.reverted != nil {
			return options.reverted.Genesis.Validators[id].APIURL
		}
		return n.GetURL(id)
	}
	n.simulation = querytest.NewNetwork(t, options.Options)
	n.Genesis = n.simulation.Chain.Genesis
	n.simulation.RunRounds(1)
	if options.RunPast != nil {
		options.RunPast(n.simulation)
	}
	n.simulation.World.RunFor(max(options.Age-n.simulation.World.Elapsed(), 0))

	for _, node := range n.simulation.Nodes {
		handler := api.NewHandler(api.Config{
			QueryLoop: lockedLoop{n, node}, Query: node.Service, Ingress: node.Ingress, Archive: node.Archive, Ancestry: node.Ancestry,
			Genesis: n.Genesis, GetTransitions: n.getTransitions,
		})
		if options.WrapHandler != nil {
			handler = options.WrapHandler(node.ID(), handler)
		}
		server := n.servers[node.ID()]
		server.Config.Handler, server.Config.Protocols = handler, new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(func() { n.StopServer(node.ID()) })
	}

	var clock sync.WaitGroup
	ctx := t.Context()
	clock.Go(func() {
		for ctx.Err() == nil {
			// The pause lets the servers run. A longer one would collect more work for the next step, so that the steps keep growing.
			time.Sleep(max(min(n.advanceClock(startTime, options.Round), options.Round), stepInterval))
		}
	})
	t.Cleanup(clock.Wait)
	return n
}

// Revert halts n, and returns a network whose validators continue from the state that n had at Options.Age. They serve at new
// URLs, which are not in the genesis. Those of n keep proving the lost chain.
func (n *Network) Revert(t testing.TB) *Network {
	t.Helper()
	n.Do(func(simulation *querytest.Network) { simulation.IsHalted = true })
	time.Sleep(2 * cmp.Or(n.options.Round, defaultRound)) // The first new block is later than the last lost one.
	options := n.options
	options.reverted = n
	return NewNetwork(t, options)
}

// advanceClock runs the simulation up to the real time, and returns how long that took. Like a real network, it
// produces fewer blocks on a slow machine: only the latest round that is due has any.
func (n *Network) advanceClock(startTime time.Time, round time.Duration) (duration time.Duration) {
	n.Do(func(simulation *querytest.Network) {
		elapsed := time.Since(startTime)
		simulation.SkipUntil = elapsed - round
		simulation.World.RunFor(elapsed - simulation.World.Elapsed())
		duration = time.Since(startTime) - elapsed
	})
	return duration
}

// Do runs action with exclusive access to the simulation.
func (n *Network) Do(action func(*querytest.Network)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	action(n.simulation)
}

// GetAccount returns the key of the development account at index among those of shard.
func (n *Network) GetAccount(shard protocol.ShardID, index int) (key *protocol.SigningKey) {
	n.Do(func(simulation *querytest.Network) { key = simulation.GetAccount(shard, index) })
	return key
}

// NewTransfer is querytest.Network.NewTransfer.
func (n *Network) NewTransfer(payer, payee *protocol.SigningKey, amount protocol.Amount, edits ...func(*protocol.Transfer)) (transfer *protocol.Transfer) {
	n.Do(func(simulation *querytest.Network) { transfer = simulation.NewTransfer(payer, payee, amount, edits...) })
	return transfer
}

// GetURL returns the API URL of a validator.
func (n *Network) GetURL(id protocol.ValidatorID) string {
	return "http://" + n.servers[id].Listener.Addr().String()
}

// StopServer closes a validator's API and its connections. The validator still answers its peers.
func (n *Network) StopServer(id protocol.ValidatorID) {
	_ = n.servers[id].Config.Close() // Fails only if the listener is already closed.
}

func (n *Network) getTransitions(from protocol.Epoch, limit int) (transitions []*protocol.EpochTransition) {
	n.Do(func(simulation *querytest.Network) {
		transitions = simulation.Transitions[min(from, protocol.Epoch(len(simulation.Transitions))):]
	})
	return transitions[:min(limit, len(transitions))]
}

type lockedLoop struct {
	network *Network
	node    *querytest.Node
}

func (l lockedLoop) Post(callback func()) {
	l.network.Do(func(*querytest.Network) { l.node.Loop.Post(callback) })
}
