package rootnode

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/service/beacon"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// idleDelay is the time without a payment after which blocks are idle.
const idleDelay = 10 * time.Second

// application implements rootengine.Application on the root state machine.
type application struct {
	*restart.Guard
	*proofTracker
	*startAnnouncer
	loop          host.Host
	store         *store
	pool          *pool
	headers       *headerCache
	beacon        *beacon.Beacon
	server        *server
	trace         *viewtrace.Recorder
	hasConnection func(protocol.ValidatorID) bool // May be nil.
	// commitBlock returns false after Host.Fail.
	commitBlock func(finalState) bool
	conflicts   conflictQueue
	// paymentTime is when a block last moved funds.
	paymentTime time.Duration
	// states holds, by block hash, the final state and those of the non-final blocks that the engine
	// has built or verified: at most two per view since the last final block.
	states map[protocol.Hash]*rootchain.State
}

// BuildBlock implements rootengine.Application.
func (a *application) BuildBlock(parentHash protocol.Hash, view, parentView protocol.View) *protocol.RootBlock {
	parent, trace := a.getState(parentHash), a.trace
	trace.Record(parent.Epoch, view, viewtrace.BuildStarted)
	candidates := a.pool.collectCandidates(parent, a.mayProposeConflicts(view, parentView))
	a.pool.operations.precheckOperations(a.loop, func() *rootchain.State { return a.pool.final })
	candidates.Seed = a.beacon.PollSeed(parent)
	candidates.Operations = slices.Concat(a.beacon.ListComplaints(), a.beacon.ListConfirmations(parent), candidates.Operations)
	block, state := a.pool.buildBlock(parent, candidates, func(items *protocol.RootBody) (*protocol.RootBlock, *rootchain.State) {
		return parent.Build(view, parentView, a.loop.Now(), items)
	})
	a.states[state.BlockHash] = state
	if trace != nil {
		trace.Annotate(parent.Epoch, view, slog.Int("headers", len(block.Body.Headers)))
		trace.Annotate(parent.Epoch, view, slog.Int("bytes", codec.MeasureSize(block)))
	}
	return block
}

// VerifyBlock implements rootengine.Application.
func (a *application) VerifyBlock(block *protocol.RootBlock) error {
	a.recordStep(&block.Header, viewtrace.CheckStarted)
	defer a.recordStep(&block.Header, viewtrace.Applied)
	state, err := a.getState(block.Header.Parent).Apply(block)
	if err == nil {
		a.states[state.BlockHash] = state
	}
	return err
}

// VerifySignatures implements rootengine.Application.
func (a *application) VerifySignatures(block *protocol.RootBlock, part simplex.Part) error {
	defer a.recordStep(&block.Header, viewtrace.Checked)
	items := a.getState(block.Header.Hash()).SelectSignedItems(block.Body)
	return a.headers.verifyBody(a.getState(block.Header.Parent), items.SelectPart(part.Index, part.Count))
}

func (a *application) recordStep(header *protocol.RootHeader, step viewtrace.Step) {
	a.trace.Record(header.Epoch, header.View, step)
}

// ObserveNotarized implements rootengine.Application.
func (a *application) ObserveNotarized(block *protocol.RootBlock) { a.server.pushNotarized(block) }

// Finalize implements rootengine.Application.
func (a *application) Finalize(block *protocol.RootBlock, proof *protocol.RootProof) {
	if a.commitBlock(finalState{a.getState(block.Header.Hash()), &FinalBlock{Proof: proof, Body: block.Body}}) {
		a.follower.observeConsensusBlock()
	}
}

// IsPenalized implements rootengine.Application.
func (a *application) IsPenalized(member protocol.ValidatorID) bool {
	final := a.store.head.state
	return final.Validators[member].Penalty.IsActive()
}

// HasConnection implements rootengine.Application.
func (a *application) HasConnection(peer protocol.ValidatorID) bool {
	return a.hasConnection == nil || a.hasConnection(peer)
}

// IsIdle implements rootengine.Application.
func (a *application) IsIdle(block *protocol.RootBlock) bool {
	state := a.states[block.Header.Hash()]
	if state == nil {
		return false // The block was notarized before a restart.
	}
	for _, header := range state.Recorded {
		// Only empty bodies are equal.
		if header.PayloadRoot != a.store.head.state.GetHead(header.Shard).PayloadRoot {
			a.paymentTime = a.loop.Elapsed()
		}
	}
	return a.loop.Elapsed()-a.paymentTime > idleDelay
}

// ReportConflict implements rootengine.Application.
func (a *application) ReportConflict(signer protocol.ValidatorID, epoch protocol.Epoch, first, second *simplex.SignedStatement) {
	a.conflicts.addConflict(&rootchain.RootConflict{
		Offender: signer, Epoch: epoch, Statements: [2]protocol.RootStatement{first.Statement, second.Statement},
		Signatures: [2][]byte{first.Signature, second.Signature},
	})
}

func (a *application) getState(blockHash protocol.Hash) *rootchain.State {
	state := a.states[blockHash]
	if state == nil {
		panic(fmt.Sprintf("root block %s is neither final nor verified", blockHash))
	}
	return state
}

func (a *application) observeFinal(final *rootchain.State) {
	maps.DeleteFunc(a.states, func(_ protocol.Hash, state *rootchain.State) bool { return state.Height <= final.Height })
	a.states[final.BlockHash] = final
	a.pool.observeFinal(final)
	a.headers.observeFinal(final)
}
