package rootnode

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/internal/service/broadcast"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/rootengine"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// verificationsPerRound bounds the batches in which a leader checks arriving items. A proposal waits for the check of the last batch.
const verificationsPerRound = 12

// maxUnsyncedBlocks bounds the blocks that each validator fetches again after a power loss. Validators fsync at different heights.
const maxUnsyncedBlocks = 32

// Config holds the dependencies of a Node.
type Config struct {
	Loop    host.Host
	FS      storage.FS
	Machine restart.Machine
	Genesis *rootchain.State // At height 0.
	// Release holds the protocol versions that the node runs. It fails its loop at the first state with a newer one.
	Release protocol.Release
	Signer  *voting.Signer
	// OnUpdate receives the recovered state and then each final block, on Loop. Heights jump after a
	// checkpoint sync. A restart may repeat the newest blocks, because they are announced before fsync.
	OnUpdate func(*rootchain.Update)
	// OnCommit, if set, receives each update at once. A suspension delays OnUpdate, and a crash then omits it.
	OnCommit func(*rootchain.Update)
	// OnWait regularly receives what root consensus waits for, or "" while it advances.
	OnWait func(description string)
	// PeerAddress is the configured address of this validator, or "" if the registered one applies.
	PeerAddress string
	// OnAddressHint, if set, receives an address to dial if the registered one of validator id fails. "" withdraws it.
	OnAddressHint func(id protocol.ValidatorID, peerAddress string)
	// OnProbes, if set, regularly receives what to exchange with peers that the registry lacks.
	OnProbes func(*host.Probes)
	// HasConnection, if set, reports whether a connection to a validator is open.
	HasConnection func(protocol.ValidatorID) bool
	// FindAncestor, if set, checks that each checkpoint descends from the head.
	FindAncestor AncestorFinder
	// RequestAncestor, if set, lets a validator that has started with blocks leave a copied chain too.
	RequestAncestor AncestorRequester
	// IsCopyMovable lets the node fail its loop with a CopiedChainError. Otherwise it only reports such a chain through OnWait.
	IsCopyMovable bool
	// ExcludedSources have sent a lost chain. The node takes no blocks from them until it has caught up.
	ExcludedSources []protocol.ValidatorID
}

// Node is the root chain of one validator. All methods but GetTransitions must run on Config.Loop.
type Node struct {
	loop   host.Host
	self   protocol.ValidatorID
	signer *voting.Signer

	store        *store
	guard        *restart.Guard
	proofs       *proofTracker
	checkpointer *checkpointer
	server       *server
	follower     *follower
	importer     *importer
	submitter    *submitter
	beacon       *beacon.Beacon
	application  *application
	proposals    *broadcast.Channel[*simplex.Proposal]
	engine       *rootengine.Engine
	stalls       *stallReporter
	onCommit     func(*rootchain.Update)
	hints        *hintExchange
	onProbes     func(*host.Probes)

	descendants             descendantBuffer
	syncedHeight            protocol.RootHeight
	isVerificationScheduled bool
}

// New recovers the stored chain and registers the message handlers. The node is idle until Start.
func New(config Config) (*Node, error) {
	loop, self, bls := config.Loop, config.Signer.ID(), config.Signer.BLS()
	store, err := openStore(config.FS, config.Genesis, loop.Logger())
	if err != nil {
		return nil, fmt.Errorf("recover the root chain: %w", err)
	}
	if err := config.Release.CheckLatest(store.head.state.ProtocolVersion); err != nil {
		return nil, err
	}
	copies, err := newCopyTracker(&config, store)
	if err != nil {
		return nil, fmt.Errorf("access %s: %w", originFile, err)
	}
	state, headers := store.head.state, newHeaderCache(bls)
	n := &Node{
		loop: loop, self: self, signer: config.Signer, store: store, onProbes: config.OnProbes, onCommit: config.OnCommit,
		server:   newServer(loop, self, store),
		follower: newFollower(loop, self, store),
	}
	n.checkpointer = newCheckpointer(loop, store)
	n.beacon = beacon.New(beacon.Config{
		Loop: loop, Network: state.Network, Signer: config.Signer, SubmitAction: n.SubmitAction,
		ListRelays: func() []protocol.ValidatorID { return n.engine.GetUpcomingLeaders(rootengine.MonitorCount) },
	})
	n.proofs = &proofTracker{loop: loop, self: self, bls: bls, store: store, follower: n.follower, copies: copies, subscribers: map[protocol.ValidatorID]simplex.Position{}}
	n.application = &application{
		proofTracker: n.proofs, loop: loop, store: store, pool: newPool(bls, config.Signer, state, headers), headers: headers, beacon: n.beacon,
		server: n.server, commitBlock: n.commitBlock, conflicts: conflictQueue{loop: loop, submitAction: n.SubmitAction},
		states: make(map[protocol.Hash]*rootchain.State), hasConnection: config.HasConnection,
	}
	n.application.startAnnouncer = &startAnnouncer{loop: loop, self: self, submitAction: n.SubmitAction, isRecorded: config.Machine.IsNewNetwork}
	n.proposals = n.newProposalChannel(&config)
	if n.engine, err = rootengine.New(n.proposals, config.FS, config.Signer, state.Network, state.Parameters, n.application); err != nil {
		return nil, fmt.Errorf("recover root consensus: %w", err)
	}
	n.application.trace = n.engine.GetTrace()
	n.guard, err = restart.New(restart.Config{
		Machine: config.Machine, Loop: loop, Signer: config.Signer, Chain: n.proofs, Engine: n.engine, PeerAddress: config.PeerAddress, OnUpdate: config.OnUpdate,
	})
	if err != nil {
		return nil, err
	}
	n.application.Guard, n.proofs.guard, n.proofs.engine = n.guard, n.guard, n.engine
	n.submitter = &submitter{loop: loop, self: self, getUpcomingLeaders: n.engine.GetUpcomingLeaders, state: state, cancelTimer: func() {}}
	n.stalls = &stallReporter{loop: loop, store: store, engine: n.engine, guard: n.guard, proofs: n.proofs, onWait: config.OnWait}
	n.hints = newHintExchange(&config, store, n.guard.IsStalled)
	n.follower.onPoll, n.server.onRequest = n.hints.requestHints, n.proofs.sendLiveProof
	n.follower.onSlow = n.engine.SetPassive
	n.importer = &importer{
		loop: loop, bls: bls, store: store, follower: n.follower, release: config.Release,
		commitBlock: n.commitBlock, commitCheckpoint: n.commitCheckpoint, checkSigners: n.engine.CheckSigners, onProgress: n.proofs.notifySubscribers,
		proofs: n.proofs, findAncestor: config.FindAncestor,
	}
	assembler := newAssembler(n.importer)
	host.Handle(loop, n.follower.handleNotice)
	loop.Register(kindSyncResponse, assembler.handleResponse)
	host.HandleShared(loop, assembler.handleShare)
	host.Handle(loop, func(from protocol.ValidatorID, message *BlockProof) error {
		n.application.recordStep(&message.Proof.Header, viewtrace.ProofIn)
		return assembler.handleProof(from, message)
	})
	host.Handle(loop, n.handleSubmission)
	host.Handle(loop, n.proofs.handleProofRequest)
	host.Handle(loop, n.proofs.handleProofResponse)
	return n, nil
}

// Start announces the recovered state, and begins to follow the chain.
func (n *Node) Start() {
	n.announceState(n.store.head)
	n.startEpoch()
	n.observeHead()
	n.follower.start()
	n.importer.isStarted = true
	n.guard.Start()
	if n.onProbes != nil {
		n.updateProbes()
		host.Repeat(n.loop, n.follower.round, n.updateProbes)
	}
	host.Repeat(n.loop, time.Second, func() {
		n.proofs.confirmCopy()
		n.proofs.applyClosingProof()
		n.stalls.checkProgress()
		n.hints.runTick(n.guard.HasDuplicate())
		n.checkpointer.saveIfDue()
	})
}

func (n *Node) updateProbes() { n.onProbes(n.proofs.buildProbes()) }

// Submit sends items to the root leaders until a final block includes them or makes them obsolete.
// Readiness must carry only this validator's signature, and so must the reports on terms
// that it did not lead. The items must not change afterwards.
func (n *Node) Submit(items *protocol.RootBody) { n.submitter.addItems(items) }

// SubmitAction signs and submits action, unless it is invalid or does not apply to the final state.
// At most protocol.MaxBlockOperations actions can be pending.
func (n *Node) SubmitAction(action rootchain.Action) error {
	state := n.store.head.state
	items := wrapOperation(n.signer.SignOperation(state.NewOperation(action)))
	if err := state.VerifySignatures(n.importer.bls, items); err != nil {
		return err
	}
	n.Submit(items)
	return nil
}

// GetTransitions returns up to limit consecutive transitions, starting with the one that closes epoch
// from. It is safe for concurrent use.
func (n *Node) GetTransitions(from protocol.Epoch, limit int) []*protocol.EpochTransition {
	transitions, err := n.store.transitions.readRange(from, limit)
	if err != nil {
		n.loop.Post(func() { n.loop.Logger().Warn("cannot serve epoch transitions", "error", err) })
	}
	return transitions
}

// ObserveLaterEpoch takes a verified final state from outside the peer network. Until the head reaches its epoch,
// the node asks its validators for blocks, and does not resume the head after a loss of votes. closing is the verified proof of the
// block that has opened that epoch, or nil.
func (n *Node) ObserveLaterEpoch(state *rootchain.State, closing *protocol.RootProof) {
	n.follower.laterSources, n.proofs.laterTimestamp, n.proofs.laterClosing = *newSourceList(state, n.self), state.Timestamp, closing
	n.proofs.discardLostEvidence()
	n.proofs.notifySubscribers()
	n.follower.requester.ForgetFailures()
}

// HasLostVotes reports whether the vote log may lack a vote that can still matter (S6).
func (n *Node) HasLostVotes() bool { return n.guard.HasLostVotes() }

func (n *Node) handleSubmission(from protocol.ValidatorID, submission *Submission) error {
	n.application.pool.addItems(from, &submission.Items)
	n.application.pool.recordArrivals(from, n.loop.Elapsed())
	// The current leader, the next one and the next epoch's first verify in a few batches per round, so that no proposal
	// waits for many checks.
	if !n.isVerificationScheduled && slices.Contains(n.submitter.listLeaders(2), n.self) {
		n.isVerificationScheduled = true
		n.loop.After(n.store.head.state.Parameters.RootInterval/verificationsPerRound, func() {
			n.isVerificationScheduled = false
			if proposalTime, isFound := n.engine.FindProposalTime(); isFound {
				n.application.pool.verifyLastHeaders(proposalTime)
			}
			n.application.pool.prepareProposal()
		})
	}
	return nil
}

// commitBlock announces a block before it is durable here, since a quorum's votes already are (S5).
// A member of either epoch must fsync a closing block, because the next instance prunes the vote log.
func (n *Node) commitBlock(next finalState) bool {
	// The engine finalizes several blocks in one event, also after the commit of the first has failed.
	isChild := next.state.Height == n.store.head.state.Height+1
	if !isChild || !n.importer.checkVersion(next.state.ProtocolVersion) || !n.proofs.copies.observeArrival(next.state) {
		return false
	}
	next.block = n.descendants.internDescendants(next.block)
	n.server.pushBlock(next.block)
	n.announceState(next)
	n.application.recordStep(&next.block.Proof.Header, viewtrace.Final)
	parent := n.store.head.state
	mustSync := next.state.Epoch != parent.Epoch && (parent.Assignment.Root.HasMember(n.self) || next.state.Assignment.Root.HasMember(n.self))
	isSyncDue := (uint64(next.state.Height)+uint64(n.self))%maxUnsyncedBlocks == 0
	if !checkDisk(n.loop, n.store.appendBlock(next, mustSync || isSyncDue)) {
		return false
	}
	if next.state.Epoch != parent.Epoch {
		n.engine.ObserveFinal(next.block.Proof) // The closing block may end a catch-up, which spares a poll in the next epoch.
		n.startEpoch()
	}
	n.checkpointer.observeHead()
	n.observeHead()
	return true
}

func (n *Node) commitCheckpoint(next finalState) {
	if !n.proofs.copies.observeArrival(next.state) {
		return
	}
	isNewEpoch := next.state.Epoch != n.store.head.state.Epoch
	n.store.replaceHead(next)
	if !checkDisk(n.loop, n.checkpointer.saveNow()) || !checkDisk(n.loop, n.store.discardBlocks()) {
		return
	}
	n.loop.Logger().Info("installed a root checkpoint", "epoch", next.state.Epoch, "height", next.state.Height)
	n.announceState(next)
	if isNewEpoch {
		n.startEpoch()
	}
	n.observeHead()
}

func (n *Node) announceState(final finalState) {
	if n.syncedHeight == 0 && n.engine.IsCaughtUp() {
		n.syncedHeight = final.state.Height
		n.follower.requester.ForgetFailures() // The polls of a halted root say nothing about its sources.
		n.loop.Logger().Info("caught up with the root chain", "epoch", final.state.Epoch, "height", n.syncedHeight)
	}
	update := &rootchain.Update{State: final.state, SyncedHeight: n.syncedHeight, MayBeReplayed: final.state.Timestamp < n.engine.GetEarliestTimestamp()}
	update.IsCatchingUp, update.IsSlow = n.importer.hasMore || n.follower.isStale(final.state), n.follower.meter.isSlow
	update.IsAbstaining = n.syncedHeight == 0 || n.HasLostVotes() || !n.engine.HasPassedHorizon()
	for _, opening := range n.store.listOpenings() {
		update.Openings = append(update.Openings, opening.state)
	}
	if final.block != nil {
		update.Block, update.Proof = final.block.getBlock(), final.block.Proof
	}
	if n.onCommit != nil {
		n.onCommit(update)
	}
	n.guard.AnnounceUpdate(update)
}

// startEpoch derives the consensus instance from the epoch-opening state, on which all validators agree.
func (n *Node) startEpoch() {
	opening := n.store.opening.state
	n.loop.KeepConnected("root relays", listConnectedRelays(opening.Assignment, n.self))
	n.guard.ObserveEpoch()
	n.engine.StartEpoch(buildEpochConfig(opening, n.self))
}

// observeHead passes the stored head to the components that depend on it.
func (n *Node) observeHead() {
	state := n.store.head.state
	if block := n.store.head.block; block != nil {
		n.engine.ObserveFinal(block.Proof)
		n.observeQuorum(block.Proof)
	}
	n.proofs.discardLostEvidence()
	if n.guard.ObserveHead(); n.engine.IsCaughtUp() {
		clear(n.proofs.subscribers)
	}
	n.proofs.confirmCopy()
	n.pauseUnusableProposals()
	n.application.observeFinal(state)
	n.submitter.observeFinal(state)
	if n.engine.IsCaughtUp() {
		n.application.observeStart(state, n.submitter.pending.Operations)
	}
	n.application.conflicts.submitConflicts(state, protocol.MaxBlockOperations-1-len(n.submitter.pending.Operations))
	n.loop.KeepConnected("next root", listNextEpochPeers(state, n.self))
	n.beacon.ObserveFinal(state, n.engine.GetUpcomingLeaders(recipientCount))
}
