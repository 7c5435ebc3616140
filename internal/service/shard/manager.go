package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/statesync"
	"github.com/salvora/salvora/protocol"
)

// Config holds the dependencies of a Manager. Every callback but LoadGenesis runs on Loop.
type Config struct {
	Loop host.Host
	// HeartbeatLoop is a loop that executes no blocks.
	HeartbeatLoop host.Host
	FS            storage.FS
	Ledger        *ledger.Config
	Signer        *voting.Signer
	OnLight       func(protocol.ShardID, bool) // statesync.Service.OnLight
	LoadGenesis   func(protocol.ShardID) (*ledger.State, error)
	SubmitToRoot  func(*protocol.RootBody)
	// HasConnection, if set, reports whether a connection to a validator is open.
	HasConnection func(protocol.ValidatorID) bool
	// FetchProbeDelays calls done on Loop, with the Delays of a leader's VoteReport.
	FetchProbeDelays func(committee *protocol.Committee, done func([]uint16))
	// SubmitAction takes an unverified proof of misbehavior.
	SubmitAction func(rootchain.Action)
	// OnFinal receives each durable final state of an open shard. Block is nil after a snapshot.
	OnFinal func(*ledger.Execution)
	// OnProposed receives the newest executed block of an open shard, final or not, whenever it changes.
	OnProposed func(ingress.ProposedBlock)
	// OnTakeover receives each term of an open shard that a timeout certificate has ended.
	OnTakeover func(protocol.Timeout)
	// OnStage, if set, receives the duration of each stage of the blocks that this validator proposes.
	OnStage func(Stage, time.Duration)
	// OnClose reports that the validator has left a shard.
	OnClose func(protocol.ShardID)
}

// Manager opens and closes replicas as the assignment changes, and routes messages to them.
type Manager struct {
	env           *environment
	store         *statesync.Service
	inbox         *deferringHost
	fragmentInbox *deferringHost
	certifier     *certifier
	replicas      []*replica // By shard; nil where closed.
	voters        []*voter   // By shard. A leaver must still report the votes that its last leaders omit.
	peers         []protocol.ValidatorID
	isWeak        bool // By its imports of root blocks, or by its capacity.
}

// New recovers the validator's shard data. The Manager is idle until ObserveRoot is called.
func New(config Config) (*Manager, error) {
	env := &environment{Config: config, self: config.Signer.ID(), network: config.Ledger.Network, parameters: &config.Ledger.Parameters}
	env.stages.onStage = config.OnStage
	store, err := statesync.NewService(config.Loop, config.FS, env.self, config.Ledger, config.LoadGenesis)
	if err != nil {
		return nil, fmt.Errorf("recover shard data: %w", err)
	}
	store.OnLight = config.OnLight
	m := &Manager{
		env:       env,
		store:     store,
		certifier: newCertifier(env),
		replicas:  make([]*replica, env.parameters.ShardCount),
	}
	m.fragmentInbox = newDeferringHost(config.Loop, env.parameters.RootTimeout)
	env.proposals = m.newProposalChannel(m.fragmentInbox)
	m.inbox = newDeferringHost(env.proposals, env.parameters.RootTimeout)
	env.prioritizeVotes, env.takeovers = m.prioritizeVotes, make([]Takeover, env.parameters.ShardCount)
	env.retryDeferred = func() { config.Loop.Post(m.retryMessages) }
	for range env.parameters.ShardCount {
		m.voters = append(m.voters, newVoter(env))
	}
	host.HandleShared(m.inbox, newRouter(m, func(p *Proposal) protocol.ShardID { return p.Block.Header.Shard }, (*replica).handleProposal))
	routeMessages(m, func(p *CreditPush) protocol.ShardID { return p.Destination }, (*replica).handleCreditPush)
	routeMessages(m, func(p *CreditPull) protocol.ShardID { return p.Source }, (*replica).handleCreditPull)
	routeMessages(m, func(s *CreditSubscription) protocol.ShardID { return s.Source }, (*replica).handleCreditSubscription)
	routeForwards(m)
	routeMessages(m, func(c *Comparison) protocol.ShardID { return c.Shard }, (*replica).handleComparison)
	routeMessages(m, func(v *TimeoutVote) protocol.ShardID { return v.Shard }, (*replica).handleTimeoutVote)
	routeMessages(m, func(r *ProposalRequest) protocol.ShardID { return r.Block.Shard }, (*replica).handleProposalRequest)
	routeMessages(m, func(p *SlotPush) protocol.ShardID { return p.Destination }, (*replica).handleSlotPush)
	routeMessages(m, func(o *OmittedHeader) protocol.ShardID { return o.Certified.Header.Shard }, (*replica).handleOmittedHeader)
	routeHeartbeat := newRouter(m, func(h *Heartbeat) protocol.ShardID { return h.Shard }, (*replica).handleHeartbeat)
	host.Handle(m.inbox, func(from protocol.ValidatorID, heartbeat *Heartbeat) error {
		m.pauseIfRootLags(from)
		return routeHeartbeat(from, heartbeat)
	})
	host.Handle(m.inbox, m.handleTakeover)
	host.Handle(config.Loop, m.handleVote)
	host.Repeat(config.Loop, env.getTickInterval(), func() {
		for _, r := range m.replicas {
			if r != nil {
				r.observeTick()
			}
		}
	})
	return m, nil
}

// routeMessages passes each message of type T to the replica of the shard that it names.
func routeMessages[T any, P interface {
	*T
	host.Message
}](m *Manager, getShard func(P) protocol.ShardID, handle func(*replica, protocol.ValidatorID, P) error) {
	host.Handle(m.inbox, newRouter(m, getShard, handle))
}

func newRouter[P any](m *Manager, getShard func(P) protocol.ShardID, handle func(*replica, protocol.ValidatorID, P) error) func(protocol.ValidatorID, P) error {
	return func(from protocol.ValidatorID, message P) error {
		shard := getShard(message)
		if err := m.env.checkShard(shard); err != nil {
			return err
		}
		if m.replicas[shard] == nil {
			return errEarly
		}
		return handle(m.replicas[shard], from, message)
	}
}

// ObserveRoot takes each final root state, in order.
func (m *Manager) ObserveRoot(update *rootchain.Update) {
	m.env.observeRoot(update)
	m.isWeak = update.IsSlow || int(m.env.self) < len(update.State.Validators) && update.State.HasWeakCapacity(m.env.self)
	m.observeQuorums(update)
	m.store.ObserveRootSpeed(update)
	m.store.ObserveRoot(update.State)
	// A halted root may wait for a weak machine's head vote, which a shard's recovery and handshakes would delay by seconds.
	isDeferred := func(id protocol.ValidatorID) bool {
		return update.SyncedHeight == 0 && update.State.HasWeakCapacity(id)
	}
	var peers []protocol.ValidatorID
	for index, r := range m.replicas {
		shard := protocol.ShardID(index)
		switch {
		case update.State.IsAssigned(m.env.self, shard):
			if r == nil && isDeferred(m.env.self) {
				break
			}
			if r == nil {
				r = openReplica(m, shard)
				m.replicas[shard] = r
			}
			r.observeRoot()
			peers = append(peers, listShardPeers(update.State, shard, m.env.self)...)
		case r != nil:
			r.close()
			m.replicas[shard] = nil
		}
		m.voters[shard].reportOmittedVotes(update.State.Shards[shard])
	}
	if peers = slices.DeleteFunc(peers, isDeferred); !slices.Equal(peers, m.peers) {
		m.peers = peers
		m.env.Loop.KeepConnected("shard", peers)
	}
	m.pauseUnusableProposals()
	m.retryMessages()
}

func (m *Manager) retryMessages() {
	m.fragmentInbox.retryMessages()
	m.inbox.retryMessages()
}

func (m *Manager) handleVote(from protocol.ValidatorID, vote *Vote) error {
	if !m.certifier.addVote(from, vote) && m.env.checkShard(vote.Block.Shard) == nil && m.replicas[vote.Block.Shard] != nil {
		m.replicas[vote.Block.Shard].backup.addVote(from, vote)
	}
	return nil
}

// prioritizeVotes lets a mover sync its next shard only between the blocks of its current one. A member that
// lags in execution fetches no blocks, because it has their proposals.
func (m *Manager) prioritizeVotes() {
	voting := slices.IndexFunc(m.replicas, func(r *replica) bool { return r != nil && r.hasVoteDue() })
	for shard, r := range m.replicas {
		if r != nil {
			r.pipeline.chain.SetYielding(voting >= 0 && voting != shard || r.pipeline.findExecutable() != nil)
		}
	}
}

// ReportLateService takes a term whose blocks pass over this validator's forwards.
func (m *Manager) ReportLateService(timeout protocol.Timeout) {
	if r := m.replicas[timeout.Shard]; r != nil && r.watchdog.term.GetIndex() == timeout.Term {
		r.watchdog.voteIfLate("blocks pass over forwarded transfers")
	}
}

// ReadFinalBlocks returns stored final blocks, as statesync.Service.ReadFinalBlocks does.
func (m *Manager) ReadFinalBlocks(shard protocol.ShardID, from protocol.Height, maxBytes int) []*protocol.ShardBlock {
	return m.store.ReadFinalBlocks(shard, from, maxBytes)
}

// RetainBlocks keeps blocks for the archive, as statesync.Service.RetainBlocks does.
func (m *Manager) RetainBlocks(shard protocol.ShardID, isRetained func(protocol.Height) bool, maxBytes uint64) {
	m.store.RetainBlocks(shard, isRetained, maxBytes)
}

// ReadAncestors returns the stored blocks before child, as statesync.Service.ReadAncestors does.
func (m *Manager) ReadAncestors(child *protocol.ShardHeader, maxCount, maxBytes int) (*protocol.ShardHeader, []*protocol.ShardBlock) {
	return m.store.ReadAncestors(child, maxCount, maxBytes)
}

// FindState returns the final state or the validated non-final state of shard whose header has hash, or nil.
func (m *Manager) FindState(shard protocol.ShardID, hash protocol.Hash) *ledger.State {
	if m.env.checkShard(shard) != nil || m.replicas[shard] == nil {
		return nil
	}
	return m.replicas[shard].pipeline.findState(hash)
}
