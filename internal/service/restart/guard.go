// Package restart decides what a validator may sign after a start, a pause or a restore of its disk (S6).
//
// A Guard has one phase (phase.go), which its evidence on disk sets at the start, and events change. The phase gives the
// simplex.Permission of root consensus. Shards sign only for the updates that the Guard passes on. Three protocols raise events:
//
//   - The root poll of package rootengine: a quorum of confirmed members bounds the views in which an earlier process can have voted.
//   - The head poll (headpoll.go), if there is no such quorum: two thirds of all seats sign their latest block.
//   - Leases (duplicate.go, returnguard.go), which show another process with the same keys.
package restart

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Machine describes where a validator runs.
type Machine struct {
	// Data is the data directory, and Markers that of the epoch marker, which outlives it. Only an IdentifyingFS reveals a copy.
	Data, Markers storage.FS
	// LockID is equal only for processes that cannot run at the same time.
	LockID uint64
	// IsNewNetwork states that the caller has just created the genesis, so no holder of a block can exist. It shortens the
	// first start, and must never be read from a file.
	IsNewNetwork bool
	// IsPeerConnected, if set, reports whether the process of a validator has or accepts a connection, even if it does not answer.
	IsPeerConnected func(protocol.ValidatorID) bool
}

// Chain is the validator's final root chain.
type Chain interface {
	GetHead() *rootchain.State
	GetHeadPosition() simplex.Position
	// GetBlockPosition differs from GetHeadPosition for a closing block, whose own epoch and view it returns.
	GetBlockPosition() simplex.Position
	// GetOpening returns the state that opened the head's epoch.
	GetOpening() *rootchain.State
	// GetProvedPosition returns the latest position of which a proof has arrived without its block.
	GetProvedPosition() simplex.Position
	// ListRelays returns the peers that pass root blocks to this validator.
	ListRelays() []protocol.ValidatorID
	SyncFinalBlocks() bool
	// ReportLag takes a peer that claims a later block, and ReportPeer one that may have one.
	ReportLag(peer protocol.ValidatorID)
	ReportPeer(peer protocol.ValidatorID)
	// SubscribePeer sends peer the evidence of a block after position, now or once it arrives.
	SubscribePeer(peer protocol.ValidatorID, position simplex.Position)
}

// Engine is a rootengine.Engine.
type Engine interface {
	IsCaughtUp() bool
	HasPassedHorizon() bool
	GetNotarizedPosition() simplex.Position
	GetVoteLog() *simplex.VoteLog
	ProbeQuorum() (isLacking bool)
	ObservePermission()
}

// Config holds the dependencies of a Guard.
type Config struct {
	Machine
	Loop   host.Host
	Signer *voting.Signer
	Chain  Chain
	Engine Engine
	// PeerAddress is the configured address of this validator, or "" if the registered one applies.
	PeerAddress string
	// OnUpdate receives the arguments of AnnounceUpdate while no other process can have replaced this one.
	OnUpdate func(*rootchain.Update)
}

func (c *Config) isConnected(peer protocol.ValidatorID) bool {
	return peer == c.Signer.ID() || c.IsPeerConnected != nil && c.IsPeerConnected(peer)
}

// Guard is the restart safety of one validator. Its methods must run on Config.Loop.
type Guard struct {
	*headTracker
	phase    phase
	evidence *evidence
	leases   *returnGuard
	poller   *headPoller
}

// New loads the evidence and registers the message handlers. The Guard is idle until Start.
func New(config Config) (*Guard, error) {
	evidence, lossCause, err := loadEvidence(&config)
	if err != nil {
		return nil, fmt.Errorf("load the evidence of earlier starts: %w", err)
	}
	g := &Guard{headTracker: newHeadTracker(&config, evidence), phase: phaseUnconfirmed, evidence: evidence}
	g.leases, g.poller = newReturnGuard(&config, lossCause != "", g.observeLease), &headPoller{headTracker: g.headTracker, evidence: evidence}
	if lossCause != "" {
		g.phase = phaseLostVotes
		g.logLoss(lossCause)
	}
	host.Handle(g.loop, func(from protocol.ValidatorID, result *HeadResult) error {
		defer g.updatePhase()
		return g.poller.importResult(from, result)
	})
	registerHeadVoter(g.headTracker)
	registerHeadCollector(g.headTracker)
	return g, nil
}

// Start must follow the first ObserveEpoch, and the start of the Engine.
func (g *Guard) Start() {
	g.startTime, g.isStarted = g.loop.Elapsed(), true
	g.ObserveHead()
	host.Repeat(g.loop, g.getRound(), g.updatePhase)
	host.Repeat(g.loop, LeaseInterval, func() {
		g.leases.runTick()
		g.updateConnections()
		g.evidence.readResumePermit()
		g.evidence.updateMarker(g.phase != phaseLostVotes)
	})
}

// ObserveEpoch must precede the Engine's start of each epoch.
func (g *Guard) ObserveEpoch() {
	g.leases.renewLease()
	g.collectors = ListCollectors(g.chain.GetOpening())
}

// ObserveHead takes each new head, after the Engine.
func (g *Guard) ObserveHead() {
	g.headTime = g.loop.Elapsed()
	g.evidence.revokePermits()
	g.updatePhase()
}

// AnnounceUpdate passes update to Config.OnUpdate, at once unless the process has returned from a pause or a partition.
func (g *Guard) AnnounceUpdate(update *rootchain.Update) { g.leases.announceUpdate(update) }

// HasLostVotes reports whether the vote log may lack a vote that can still matter.
func (g *Guard) HasLostVotes() bool { return g.phase == phaseLostVotes }

// HasDuplicate reports whether another process may be running with this validator's keys.
func (g *Guard) HasDuplicate() bool { return g.leases.hasDuplicate() }

// GetLease returns the latest lease of this process.
func (g *Guard) GetLease() protocol.Lease { return g.leases.own }

// GetPermission implements rootengine.Application.
func (g *Guard) GetPermission() simplex.Permission {
	switch isCaughtUp := g.engine.IsCaughtUp(); {
	case g.leases.own.IsReturning, !isCaughtUp && g.HasDuplicate(), g.chain.GetHead().Epoch < g.evidence.marker.Final.Epoch:
		return simplex.SignNothing
	case g.phase != phaseConfirmed, !isCaughtUp && g.LacksBlocks():
		return simplex.SignAboveHorizon
	}
	return simplex.SignAll
}

// ReportMissingVote implements rootengine.Application.
func (g *Guard) ReportMissingVote() (isNew bool) {
	if isNew = g.phase != phaseLostVotes; isNew {
		g.logLoss(string(eventMissingVote))
		g.applyEvent(eventMissingVote)
	}
	return isNew
}

// ReportClockGap implements rootengine.Application. Joiners get the same time to dial as after a start.
func (g *Guard) ReportClockGap() {
	g.startTime, g.poller.poll = g.loop.Elapsed(), nil
	g.applyEvent(eventClockGap)
}

// RecheckHead implements rootengine.Application.
func (g *Guard) RecheckHead() (isCurrent bool) {
	return g.GetPermission() == simplex.SignAll && g.poller.recheckHead()
}

// DescribeWait returns "" unless another process, a later block or the head poll keeps this validator from signing.
func (g *Guard) DescribeWait() string {
	switch known := g.getKnownPosition(); {
	case g.HasDuplicate() && !g.engine.IsCaughtUp():
		return "another process with this validator's keys to stop"
	case !g.HasLostVotes() && g.poller.poll == nil:
		return ""
	case g.LacksBlocks():
		return fmt.Sprintf("a peer that has view %d of epoch %d, because data_directory is empty or old; if none exists, move to a new genesis", known.View, known.Epoch)
	case g.HasLostVotes() && g.evidence.lacksChain():
		return `a peer of a running network, because data_directory is empty; if the network has never run, each founder must run "salvora validator first-start" as the validator's user`
	case g.poller.poll == nil, g.phase == phaseConfirmed:
		return ""
	case g.HasLostVotes() && g.evidence.needsPermit():
		return fmt.Sprintf(`a peer with a later epoch, because root height %d is in epoch 0 and the epoch marker is lost; `+
			`if the network never went further, run "salvora validator resume"`, g.chain.GetHead().Height)
	}
	return g.poller.describeWait(g.HasLostVotes())
}

func (g *Guard) logLoss(cause string) {
	g.loop.Logger().Warn("root votes may be lost, so this validator abstains until its peers confirm the head",
		"cause", cause, "epoch", g.chain.GetHead().Epoch, "required_epoch", g.evidence.marker.Final.Epoch)
}
