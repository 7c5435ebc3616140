// Package rootengine owns the progress of root consensus: when to propose, when to suspect a leader, and
// whom to send what. Package simplex decides what is valid and what may be signed, so no rule here
// affects safety.
//
// A member votes to nullify the rest of a run when one of these holds (L3). Times are for rounds of 250 ms.
//
//   - The proposal is 500 ms late. It is due one round after the previous view began, so any two views take at most 1 s.
//     After a leader that sent none, the next gets twice the usual time of a view, from 190 ms.
//   - The proposal is due, and the connection to the leader has closed during its run, as it does when its process ends.
//   - The notarization has not arrived 750 ms after the proposal was due.
//   - Four notarized blocks of the run are not final, and none has become final for 750 ms. Late finalizations only slow the run.
//   - The leader has owed a heartbeat for 250 ms. The next two leaders owe one when a run starts or nears its
//     end, and when a view times out, so an absent leader costs one round trip and no timeout.
//   - Enough of the next 15 leaders report an omitted header (omission.go).
//   - The leader has resigned, is penalized, or has proposed an invalid block.
//   - Over a third of the members have voted to nullify.
//
// collector.go decides who turns votes into certificates.
//
// No leader is excluded from later runs, so none can have another excluded (L4). The times grow only while
// nearly all leaders are slow, or three in a row fail (L5). journal/root-{failure-handling,hops}.md have the reasons.
package rootengine

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/viewtrace"
	"github.com/salvora/salvora/protocol"
)

// Application is the replicated state machine, and the validator around it.
type Application interface {
	simplex.Application
	// IsPenalized reports whether the final state holds a proof of member's misbehavior.
	IsPenalized(member protocol.ValidatorID) bool
	// HasConnection reports whether a connection to peer is open.
	HasConnection(peer protocol.ValidatorID) bool
	// ReportLag is an unverified hint that peer has final blocks that this validator lacks.
	ReportLag(peer protocol.ValidatorID)
	// CheckHeaders reports whether block omits a header that its leader has had for minAge. It first sends to
	// leaders those that they may lack.
	CheckHeaders(block *protocol.RootBlock, minAge time.Duration, leaders []protocol.ValidatorID) (isOmitted bool)
	// ObserveNotarized receives the highest notarized block, once this member has it.
	ObserveNotarized(block *protocol.RootBlock)
	// IsIdle reports whether no payment waits for the finality of block. It receives the notarized blocks in order.
	IsIdle(block *protocol.RootBlock) bool
	// ReportMissingVote reports that a certificate holds a vote of this validator that its log lacks.
	ReportMissingVote() (isNew bool)
	// ReportClockGap reports a gap over MaxClockGap, after which no earlier answer of a peer counts.
	ReportClockGap()
	// RecheckHead follows a blocked result of a root poll. It reports whether this validator is confirmed, and no peer
	// that may hold a later block has connected since.
	RecheckHead() (isCurrent bool)
}

// EpochConfig describes one consensus instance, and this validator's part in it.
type EpochConfig struct {
	simplex.EpochConfig
	// Relays are the members that receive each certificate first, because followers wait for them.
	Relays []protocol.ValidatorID
	// IsAmongSlowest lets this member stop voting while it is overloaded. It must hold for well under
	// a third of the members.
	IsAmongSlowest bool
}

// environment is the part of an Engine that its instances share.
type environment struct {
	loop        host.Host
	core        simplex.Config
	self        protocol.ValidatorID
	parameters  protocol.Parameters
	application Application
	timeout     timeoutEstimator
	overload    overloadDetector
	rateLimiter chainRateLimiter
	// stepTime is the wall clock's at the latest checkClockGap.
	stepTime protocol.Timestamp
	probe    quorumProbe
	trace    *viewtrace.Recorder
	// startTime is the loop's at the start, or at the end of the latest clock gap.
	startTime time.Duration
}

// getRetryInterval returns the retransmission interval. It does not back off, which bounds the time to
// resume after a partition.
func (e *environment) getRetryInterval() time.Duration { return e.parameters.RootTimeout / 2 }

// epochMessage is a message that belongs to one consensus instance.
type epochMessage interface {
	host.Message
	GetEpoch() protocol.Epoch
}

// Engine runs root consensus on one event loop. Every validator has one, member or not.
type Engine struct {
	environment
	instance  *instance
	early     earlyMessages
	conflicts conflictDetector
	// previousChain compares the proposal signatures that arrive after the end of its epoch.
	previousChain *simplex.Chain
	// laterEpochPeers are the validators with a scheduled lag report.
	laterEpochPeers map[protocol.ValidatorID]bool
}

// New opens the vote log in fs and registers the message handlers. The engine is idle until
// StartEpoch.
func New(loop host.Host, fs storage.FS, signer *voting.Signer, network protocol.NetworkID,
	parameters protocol.Parameters, application Application,
) (*Engine, error) {
	log, err := simplex.OpenVoteLog(fs, loop.Fail)
	if err != nil {
		return nil, err
	}
	e := &Engine{environment: environment{
		loop: loop, self: signer.ID(), parameters: parameters, application: application, trace: viewtrace.NewRecorder(loop),
		startTime: loop.Elapsed(),
		core:      simplex.Config{Signer: signer, Network: network, Application: application, Log: log, Logger: loop.Logger(), Fail: loop.Fail},
		timeout:   newTimeoutEstimator(&parameters),
		overload:  overloadDetector{maxVoteDuration: parameters.RootInterval / 2, stallTimeout: parameters.RootTimeout},
	}}
	registerHandler(e, (*instance).handleProposal)
	registerHandler(e, (*instance).handleVote)
	registerHandler(e, (*instance).handleStatus)
	registerHandler(e, (*instance).handleResignation)
	registerHandler(e, (*instance).handleOmission)
	registerHandler(e, (*instance).handleBlockResponse)
	registerHandler(e, (*instance).handlePoll)
	registerHandler(e, (*instance).handlePollResult)
	registerHandler(e, (*instance).handleCertificates)
	registerHandler(e, func(i *instance, from protocol.ValidatorID, request *simplex.Request) error {
		i.fetcher.handleRequest(from, request)
		return nil
	})
	registerHandler(e, func(i *instance, from protocol.ValidatorID, query *simplex.Query) error {
		i.poller.handleQuery(from, query)
		return nil
	})
	registerHandler(e, func(i *instance, from protocol.ValidatorID, vote *simplex.PollVote) error {
		i.poller.handleVote(from, vote)
		return nil
	})
	registerHandler(e, func(i *instance, _ protocol.ValidatorID, signed *simplex.ProposalSignature) error {
		return i.chain.CheckConflict(signed)
	})
	return e, nil
}

// GetTrace returns the recorder to which the application adds its own steps.
func (e *Engine) GetTrace() *viewtrace.Recorder { return e.trace }

// StartEpoch replaces the running instance with that of a later epoch. On a member of either, the
// anchor must be durable.
func (e *Engine) StartEpoch(config EpochConfig) {
	if e.instance != nil {
		if config.Epoch <= e.instance.chain.Epoch {
			panic(fmt.Sprintf("StartEpoch: epoch %d does not follow epoch %d", config.Epoch, e.instance.chain.Epoch))
		}
		e.instance.checkClockGap()
		e.instance.sendUnadoptedProposals()
		e.instance.isReplaced, e.previousChain = true, e.instance.chain
	}
	e.instance, e.laterEpochPeers = startInstance(&e.environment, &config, e.IsCaughtUp()), map[protocol.ValidatorID]bool{}
	e.instance.checkClockGap()
	e.conflicts.startEpoch(config.Committee)
	for _, redeliver := range e.early.takeAll() {
		e.loop.Post(redeliver)
	}
}

// ObserveFinal reports each block that the caller has applied, after verifying proof. Heights may jump;
// blocks of other epochs are ignored.
func (e *Engine) ObserveFinal(proof *protocol.RootProof) {
	if proof.Header.Height > e.overload.finalHeight {
		if e.instance != nil && !e.instance.isVoting() && !e.overload.isForced { // The gaps between batches are no views.
			e.timeout.recordFinalBlock(&proof.Header, e.loop.Elapsed()-e.overload.finalTime)
		}
		e.overload.finalHeight, e.overload.finalTime = proof.Header.Height, e.loop.Elapsed()
	}
	if i := e.instance; i != nil && proof.Header.Epoch == i.chain.Epoch && proof.Header.View > i.chain.GetAppliedView() {
		i.recovery.checkFinalBlock(&proof.Header)
		i.chain.ObserveFinal(proof)
		i.postAdvance()
	}
}

// ImportFinalization treats the certificate of proof, which must be of the current epoch, like one from a member. So a member
// applies the blocks that it makes final from its vote log, or from those of the others.
func (e *Engine) ImportFinalization(proof *protocol.RootProof) error {
	if !e.instance.isVoting() {
		return nil
	}
	return e.instance.importCertificates([]*simplex.Certificate{simplex.ExtractFinalization(proof)})
}

// GetUpcomingLeaders returns at most count distinct leaders, the current one first. A voting member omits
// leaders that it will skip. Any other validator estimates the run from final views and elapsed time.
func (e *Engine) GetUpcomingLeaders(count int) []protocol.ValidatorID {
	i := e.instance
	if i == nil {
		return nil
	}
	run := i.getRun()
	if i.isVoting() {
		return i.heartbeats.selectLeaders(run, count)
	}
	if e.overload.isStalled(e.loop.Elapsed()) {
		run++
	}
	return i.listLeaders(run, count)
}

// FindRecentLeader returns the leader of a view of the current epoch, if its run is the previous one, the
// current one or one of the next lookaheadRuns.
func (e *Engine) FindRecentLeader(view protocol.View) (leader protocol.ValidatorID, isFound bool) {
	if e.instance == nil || view == 0 {
		return 0, false
	}
	chain, run := e.instance.chain, view.GetRun()
	isNear := func(current protocol.View) bool {
		return run+1 >= current.GetRun() && run <= current.GetRun()+lookaheadRuns
	}
	return chain.GetLeader(run), isNear(chain.GetView()) || isNear(chain.GetHighestView()+1)
}

// IsCaughtUp reports whether this validator has applied a block that was not final when it started
// (S6). Only a gap over MaxClockGap makes it false again.
func (e *Engine) IsCaughtUp() bool { return e.instance != nil && e.instance.recovery.isCaughtUp() }

// DescribeWait names what this validator needs before it can apply another block. Call it after StartEpoch.
func (e *Engine) DescribeWait() string { return e.instance.recovery.describeWait() }

// registerHandler routes the messages of type T to the instance of their epoch.
func registerHandler[T any, P interface {
	*T
	epochMessage
}](e *Engine, handle func(*instance, protocol.ValidatorID, P) error) {
	var handlePayload host.Handler
	handlePayload = func(from protocol.ValidatorID, payload []byte) error {
		message := P(new(T))
		if err := codec.Decode(payload, message); err != nil {
			return err
		}
		if e.instance != nil && message.GetEpoch() == e.instance.chain.Epoch+1 {
			e.bufferPayload(from, payload, handlePayload)
		}
		return e.routeMessage(from, message, func(i *instance) error { return handle(i, from, message) })
	}
	e.loop.Register(P(new(T)).Kind(), handlePayload)
}

// bufferPayload keeps a message of the next epoch encoded, because a block can decode to over 50 times its size.
func (e *Engine) bufferPayload(from protocol.ValidatorID, payload []byte, handle host.Handler) {
	e.early.add(from, len(payload), func() {
		if err := handle(from, payload); err != nil {
			e.loop.Logger().Debug("buffered root message is invalid", "peer", from, "error", err)
		}
	})
}

func (e *Engine) routeMessage(from protocol.ValidatorID, message epochMessage, handle func(*instance) error) error {
	current, epoch, kind := e.instance, message.GetEpoch(), message.Kind()
	if vote, isVote := message.(*simplex.Vote); isVote {
		e.conflicts.checkVote(e.application, from, vote)
	}
	signed, isSignature := message.(*simplex.ProposalSignature)
	switch {
	case current == nil:
	case isSignature && e.previousChain != nil && epoch == e.previousChain.Epoch && e.previousChain.Committee.HasMember(from):
		return e.previousChain.CheckConflict(signed)
	case epoch < current.chain.Epoch:
		// An empty message of this epoch makes the sender's application synchronize.
		if kind == simplex.KindStatus || kind == simplex.KindRequest || kind == simplex.KindQuery || kind == simplex.KindPoll {
			e.loop.Send(&simplex.Certificates{Epoch: current.chain.Epoch}, from)
		}
	case epoch > current.chain.Epoch:
		e.scheduleLagReport(from)
	case current.acceptsMessage(from, kind):
		current.checkClockGap()
		return handle(current)
	}
	return nil
}

// scheduleLagReport reports a peer that is in a later epoch, unless this one ends shortly.
func (e *Engine) scheduleLagReport(peer protocol.ValidatorID) {
	if e.laterEpochPeers[peer] {
		return
	}
	e.laterEpochPeers[peer] = true
	e.instance.startTimer(e.parameters.RootInterval/2, func() {
		delete(e.laterEpochPeers, peer)
		e.application.ReportLag(peer)
	})
}
