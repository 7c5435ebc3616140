// Package query owns a validator's reads and their proofs, and its view of the final states, which package ingress shares.
//
// Each node has two roles. Its router takes requests for any shard, sends them to a member of the
// owning committee and verifies the answers. Its server answers from the final state of the shards
// that the node holds. A local request takes the same path as a peer's, so it moves to another member
// when the node leaves the committee or falls behind.
package query

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop       host.Host
	Self       protocol.ValidatorID
	Network    protocol.NetworkID
	Parameters protocol.Parameters
	// ReadFinalBlocks reads consecutive final blocks from disk, and calls done once, on any loop.
	ReadFinalBlocks func(shard protocol.ShardID, from protocol.Height, maxBytes int, done func([]*protocol.ShardBlock))
	// FindState finds the executed state whose header has hash, and calls done once, on any loop, with it or nil.
	FindState func(shard protocol.ShardID, hash protocol.Hash, done func(*ledger.State))
}

// Service is the deterministic core behind the API. All methods and callbacks run on Config.Loop, and a
// callback may run before its method returns.
type Service struct {
	config Config
	roots  *rootHistory
	epochs epochHistory
	server *server
	router *router

	rootSignal     chan struct{}     // Closed and replaced at each root block.
	rootTime       time.Duration     // When the latest root block arrived.
	rootWait       string            // What root consensus waits for.
	initialHeights []protocol.Height // Of each shard's head in the recovered root state.
	lightShards    []protocol.ShardID
	overloads      overloadTracker
}

// New returns a Service, and registers its message handlers on config.Loop.
func New(config Config) *Service {
	s := &Service{config: config, roots: new(rootHistory), rootSignal: make(chan struct{}), overloads: overloadTracker{}}
	s.server = newServer(config, s.roots, s.sendReply)
	s.router = newRouter(config, s.roots, s.server)
	s.server.hasLocalCall = func(id uint64) bool { return s.router.byID[id] != nil }
	host.Handle(config.Loop, s.server.handleRequest)
	host.Handle(config.Loop, s.router.handleResponse)
	return s
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(update *rootchain.Update) {
	if s.roots.getLatest() == nil {
		for _, record := range update.State.Shards {
			s.initialHeights = append(s.initialHeights, record.Head.Height)
		}
	}
	hasSlotChanges := s.roots.getLatest() != nil && s.roots.getState().Slots.Version != update.State.Slots.Version
	s.roots.add(update)
	s.epochs.observeRoot(update)
	s.overloads.observeRoot(update.State)
	s.rootTime = s.config.Loop.Elapsed()
	s.server.observer.OnRoot(hasSlotChanges)
	for _, c := range s.router.calls { // A callback may append to the calls.
		if hasSlotChanges && !c.isDone && c.onSlotChange != nil {
			c.onSlotChange(&update.State.Slots)
		}
	}
	s.server.observeRoot()
	s.router.observeRoot()
	close(s.rootSignal)
	s.rootSignal = make(chan struct{})
}

// GetRootSignal returns a channel that is closed at the next root block, for callers outside the loop.
func (s *Service) GetRootSignal() <-chan struct{} { return s.rootSignal }

// ObserveFinal takes each final state of an open shard, in order. It may precede the ObserveRoot that
// makes the state final.
func (s *Service) ObserveFinal(execution *ledger.Execution) { s.server.observeFinal(execution) }

// ObserveClose stops serving shard. Its waiting requests move to other members.
func (s *Service) ObserveClose(shard protocol.ShardID) { s.server.observeClose(shard) }

// sendReply passes the server's message to a router. The local router gets it without encoding.
func (s *Service) sendReply(peer protocol.ValidatorID, response *Response) {
	if peer != s.config.Self {
		s.config.Loop.Send(response, peer)
		return
	}
	s.config.Loop.Post(func() {
		if err := s.router.handleResponse(peer, response); err != nil {
			panic(fmt.Sprintf("query: the local server's answer is invalid: %v", err))
		}
	})
}

// CheckStarted returns ErrUnavailable until the node has recovered its root state.
func (s *Service) CheckStarted() error {
	if s.roots.getLatest() == nil {
		return fmt.Errorf("%w: validator %d is recovering its root state", ErrUnavailable, s.config.Self)
	}
	return nil
}
