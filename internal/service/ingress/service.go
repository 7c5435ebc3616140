// Package ingress owns a transfer from its arrival at any node until its last event. It is the only place that
// answers receipt.StatusBusy. Nothing here is durable: a client resends a transfer until it has a proof.
//
// Every node keeps one table of open transfers in its Service. A node that does not serve the payer's shard verifies
// their signatures, routes them to a member, and verifies its proofs. A member verifies them again, checks them against its
// final state, attaches the proofs that their payees need (witness.go) and forwards them to the leader. Both hops use the
// same route: every message is acknowledged, no peer gets more unacknowledged bytes than it has shown to carry (L9), and
// a silent or refusing peer is replaced (L7).
//
// Shares are counted in payments. Their payer is a transfer's signer, so that a capture takes the turn of its merchant
// and not that of the hold's payer. Routes are fair among the payers of each requester.
// The table and a member's verification are fair among requesters, with a separate share for each sizeClass.
//
// The leader's Queue is fair among payers. It admits as many payers as one delay target serves at the rate that package
// proposer measures, and a longer backlog behind their first transfers. A busy payer gets all that the others leave of a
// block. After a refusal, a member refuses for the leader during one BlockInterval.
package ingress

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/protocol"
)

// Config holds the dependencies of a Service.
type Config struct {
	Loop       host.Host // That of View.
	Self       protocol.ValidatorID
	Network    protocol.NetworkID
	Parameters protocol.Parameters
	View       *query.Service
	// OnLateService is called for each block that passes over a forward of this node for too long (L3).
	OnLateService func(protocol.Timeout)
}

// environment is what all parts of a Service share.
type environment struct{ Config }

func (env *environment) getRoot() *rootchain.State { return env.View.GetUpdate().State }

func (env *environment) checkShard(shard protocol.ShardID) error {
	if int(shard) >= env.Parameters.ShardCount {
		return fmt.Errorf("message for shard %d of %d", shard, env.Parameters.ShardCount)
	}
	return nil
}

func (env *environment) validateMessage(shard protocol.ShardID, transfers []*protocol.Transfer) error {
	if len(transfers) == 0 {
		return errors.New("message has no transfers")
	}
	return errors.Join(env.checkShard(shard), validateTransfers(env.Network, transfers))
}

// Service is the deterministic core behind the API's submissions. All methods and callbacks run on Config.Loop,
// and a callback may run before its method returns.
type Service struct {
	*table
	router     router
	admitter   admitter
	settlement settlementTracker
	timer      query.ScanTimer
}

// New returns a Service that follows config.View, and registers its message handlers on config.Loop.
func New(config Config) *Service {
	t, shardCount := newTable(&environment{config}), config.Parameters.ShardCount
	s := &Service{table: t, router: router{t, make([]memberRoute, shardCount)}, settlement: settlementTracker{table: t}}
	s.admitter = admitter{
		table: t, prover: &prover{table: t, recent: make([]recentBlocks, shardCount)},
		forwarders: make([]*forwarder, shardCount), timedOutTerms: make([]protocol.TermIndex, shardCount), verifier: verifier{loop: config.Loop},
	}
	s.timer = query.ScanTimer{Loop: config.Loop, Scan: s.scanTimeouts}
	config.View.SetObserver(query.Observer{OnRoot: s.observeRoot, OnBlock: s.admitter.prover.observeBlock, OnChange: s.advanceRequests, OnClose: s.observeClose})
	host.Handle(config.Loop, s.handleSubmit)
	host.Handle(config.Loop, s.handleAcknowledgement)
	host.Handle(config.Loop, s.admitter.handleRelay)
	host.Handle(config.Loop, s.router.handleNotification)
	return s
}

// ObserveProposed takes the newest executed block of a shard that this node holds, final or not.
func (s *Service) ObserveProposed(block ProposedBlock) {
	if f := s.admitter.forwarders[block.State.Header().Shard]; f != nil {
		f.observeBlock(block)
	}
}

// ObserveTakeover takes a term that a timeout certificate has ended.
func (s *Service) ObserveTakeover(timeout protocol.Timeout) {
	s.admitter.timedOutTerms[timeout.Shard] = timeout.Term
	if f := s.admitter.forwarders[timeout.Shard]; f != nil {
		f.followTerm()
		f.monitor.observeTakeover()
	}
}

func (s *Service) startRequest(r *request, transfers []*protocol.Transfer) {
	r.startTime = s.Loop.Elapsed()
	s.addRequest(r, transfers)
	switch {
	case r.unfinishedCount == 0:
	case r.isAccepted: // Before a slot move. The router resends after a refusal, which admission would pass on.
		s.router.routeRequest(r)
	case r.stream == nil || s.isServing(r.Shard) && s.getRoot().Shards[r.Shard].Term.Committee.HasMember(s.Self):
		s.admitter.serveRequest(r)
	case r.WatchOnly:
		s.router.routeRequest(r)
	default: // A member would limit all clients of this node for the invalid signatures of one.
		s.admitter.verifyRequest(r, func(*request) {}, s.router.routeRequest)
	}
	s.timer.Schedule()
}

func (s *Service) isServing(shard protocol.ShardID) bool {
	state, _ := s.View.GetCurrentState(shard)
	return state != nil
}

func (s *Service) handleSubmit(from protocol.ValidatorID, submit *Submit) error {
	if err := s.validateMessage(submit.Shard, submit.Transfers); err != nil {
		return err
	}
	isServing := s.isServing(submit.Shard)
	s.Loop.Send(&Acknowledgement{Shard: submit.Shard, IDs: []uint64{submit.ID}, IsDropped: !isServing}, from)
	if isServing {
		r := &request{RequestOptions: submit.RequestOptions, requester: requester{peer: from}, messageID: submit.ID, deadline: s.Loop.Elapsed() + submit.Timeout}
		s.startRequest(r, submit.Transfers)
	}
	return nil
}

// handleAcknowledgement need not check who acknowledges a Submit, because only its recipient knows its ID. A relay
// knows that of a Forward too.
func (s *Service) handleAcknowledgement(from protocol.ValidatorID, acknowledgement *Acknowledgement) error {
	if err := s.checkShard(acknowledgement.Shard); err != nil {
		return err
	}
	if known := s.router.routes[acknowledgement.Shard]; known.route != nil {
		known.applyAcknowledgement(acknowledgement)
	}
	if f := s.admitter.forwarders[acknowledgement.Shard]; f != nil && f.term.Leader == from {
		f.applyAcknowledgement(acknowledgement)
	}
	return nil
}

func (s *Service) observeRoot(hasSlotChanges bool) {
	s.settlement.scheduleCheck()
	for _, f := range s.admitter.forwarders {
		if f != nil {
			f.followTerm()
		}
	}
	if hasSlotChanges {
		s.followSlotChanges()
	}
}

// followSlotChanges runs on every node at the same root height: a member of the former owner drops its peers'
// transfers in silence, and each node sends its clients' to the new owner, so a client sees no refusal.
func (s *Service) followSlotChanges() {
	slots := &s.getRoot().Slots
	for _, r := range s.requests { // The loop appends to s.requests.
		if r.unfinishedCount == 0 {
			continue
		}
		r.guarantee.addUse()
		var moved []*protocol.Transfer
		for e := range r.listOpenEntries() {
			if slots.Version > r.SlotVersion && slots.GetOwner(e.Payer) != r.Shard {
				moved = append(moved, e.transfer)
				s.finishEntry(e)
			}
		}
		if r.stream != nil {
			r.stream.startRequests(moved, r.After, r.deadline, r.guarantee)
		}
		r.guarantee.endUse()
	}
}

func (s *Service) observeClose(shard protocol.ShardID) {
	s.admitter.forwarders[shard], s.admitter.prover.recent[shard] = nil, recentBlocks{}
}

// advanceRequests admits the requests that waited for a state, and gives up those that this node can no longer serve.
func (s *Service) advanceRequests() {
	for _, r := range s.requests {
		switch {
		case r.unfinishedCount == 0 || r.stage == stageRouted || r.stage == stageVerifying && r.stream != nil:
		case s.isServing(r.Shard):
			if r.stage == stageWaiting {
				s.admitter.admitIfReady(r)
			}
			s.admitter.recheckWaiting(r)
		case r.stream != nil:
			s.router.routeRequest(r)
		default:
			s.Loop.Send(&Acknowledgement{Shard: r.Shard, IDs: []uint64{r.messageID}, IsDropped: true}, r.peer)
			s.endRequest(r)
		}
	}
}

func (s *Service) scanTimeouts() (hasWork bool) {
	s.requests = slices.DeleteFunc(s.requests, func(r *request) bool {
		if s.Loop.Elapsed() >= r.deadline || r.WatchOnly && r.stream != nil && r.stream.isDetached {
			s.endRequest(r)
		}
		return r.unfinishedCount == 0
	})
	for shard, known := range s.router.routes {
		if known.route != nil && len(known.transmissions) > 0 {
			s.router.getRoute(protocol.ShardID(shard)).resendOverdue()
			hasWork = true
		}
		if f := s.admitter.forwarders[shard]; f != nil && f.scanEntries() {
			hasWork = true
		}
	}
	return hasWork || len(s.requests) > 0
}

// endRequest tells a client that the status is unknown. A peer has a deadline of its own.
func (s *Service) endRequest(r *request) {
	for _, e := range r.entries {
		switch {
		case e.isFinished:
		case r.stream == nil:
			s.finishEntry(e)
		default:
			s.reportFailure(e, receipt.StatusUnknown,
				fmt.Errorf("%w: no result from the committee of shard %d within %v", query.ErrUnavailable, r.Shard, r.stream.options.Timeout))
		}
	}
}
