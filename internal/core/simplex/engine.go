// Package simplex owns root consensus: Simplex (notarize, nullify, finalize) with aggregated votes,
// leaders that serve runs of views, and one instance per epoch. It does its own networking and
// keeps its own vote log. docs/consensus.md has the protocol and its safety argument; voter.go has
// the voting rules.
package simplex

import (
	"fmt"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// Application is the replicated state machine. It never sees a filler block.
type Application interface {
	// BuildBlock returns a proposal for view. parent is the last final block, or a block that was
	// built or verified before; it is never a closing block.
	BuildBlock(parent protocol.Hash, view, parentView protocol.View) *protocol.RootBlock
	// VerifyBlock validates all of block but the signatures in its body, with the same guarantee for its parent.
	VerifyBlock(block *protocol.RootBlock) error
	// VerifySignatures checks the signatures in the body of a verified block that is not final.
	VerifySignatures(block *protocol.RootBlock) error
	// Finalize applies a built or verified block, in height order. It may call StartEpoch and
	// ObserveFinal. Only committee members receive it.
	Finalize(block *protocol.RootBlock, proof *protocol.RootProof)
	// SyncFinalBlocks makes the final blocks durable, and reports whether it succeeded. Until then, the
	// vote log keeps their certificates.
	SyncFinalBlocks() bool
	// IsPenalized reports whether the final state holds a proof of member's misbehavior.
	IsPenalized(member protocol.ValidatorID) bool
	// ReportLag is an unverified hint that peer has final blocks that this validator lacks.
	ReportLag(peer protocol.ValidatorID)
	// ReportConflict passes two unverified statements that signer must not both have signed.
	ReportConflict(signer protocol.ValidatorID, epoch protocol.Epoch, first, second *SignedStatement)
}

// Anchor identifies the block that an epoch builds on: the previous closing block, or genesis.
type Anchor struct {
	Hash      protocol.Hash
	Height    protocol.RootHeight
	Timestamp protocol.Timestamp
}

// EpochConfig describes one consensus instance. All validators must pass equal values, except HasEnded.
type EpochConfig struct {
	Epoch     protocol.Epoch
	Committee *protocol.Committee
	// GetIdentity returns the key that signs the proposals of member.
	GetIdentity func(member protocol.ValidatorID) protocol.Address
	// Leaders is a non-empty list of members, cycled by run.
	Leaders []protocol.ValidatorID
	// Relays are the members that receive each certificate first, because followers wait for them.
	Relays []protocol.ValidatorID
	Anchor Anchor
	// HasEnded is true if this validator reached a later epoch before it lost data. It then never votes.
	HasEnded bool
}

// environment is the part of an Engine that its instances share.
type environment struct {
	loop        host.Host
	signer      *voting.Signer
	network     protocol.NetworkID
	parameters  protocol.Parameters
	application Application
	log         *voteLog
	backoff     backoff
	fitness     fitness
	isCaughtUp  bool
}

// Engine runs root consensus on one event loop. Every validator has one, member or not.
type Engine struct {
	environment
	instance *instance
	early    earlyMessages
}

// New opens the vote log in fs and registers the message handlers. The engine is idle until
// StartEpoch.
func New(loop host.Host, fs storage.FS, signer *voting.Signer, network protocol.NetworkID,
	parameters protocol.Parameters, application Application,
) (*Engine, error) {
	log, err := openVoteLog(fs, loop.Fail)
	if err != nil {
		return nil, err
	}
	e := &Engine{environment: environment{
		loop: loop, signer: signer, network: network, parameters: parameters,
		application: application, log: log, backoff: newBackoff(parameters.RootTimeout), fitness: newFitness(),
	}}
	registerHandler(e, (*instance).handleProposal)
	registerHandler(e, (*instance).handleVote)
	registerHandler(e, (*instance).handleCertificates)
	registerHandler(e, (*instance).handleStatus)
	registerHandler(e, (*instance).handleResignation)
	registerHandler(e, (*instance).handleRequest)
	registerHandler(e, (*instance).handleBlockResponse)
	registerHandler(e, (*instance).handleQuery)
	registerHandler(e, (*instance).handleQueryResponse)
	return e, nil
}

// StartEpoch replaces the running instance with that of a later epoch. On a member of either, the
// anchor must be durable.
func (e *Engine) StartEpoch(config EpochConfig) {
	if e.instance != nil {
		if config.Epoch <= e.instance.Epoch {
			panic(fmt.Sprintf("StartEpoch: epoch %d does not follow epoch %d", config.Epoch, e.instance.Epoch))
		}
		e.instance.stop()
	}
	e.instance = startInstance(&e.environment, config)
	for _, redeliver := range e.early.takeAll() {
		e.loop.Post(redeliver)
	}
}

// ObserveFinal reports a block that the caller applied from disk or from a peer, after
// verifying proof. Heights may jump; blocks of other epochs and known blocks are ignored.
func (e *Engine) ObserveFinal(proof *protocol.RootProof) {
	if e.instance != nil && proof.Header.Epoch == e.instance.Epoch {
		e.instance.observeFinal(proof)
	}
}

// GetUpcomingLeaders returns at most count distinct leaders, the current one first. A member omits
// leaders that it will skip. A non-member estimates the run from final views and elapsed time.
func (e *Engine) GetUpcomingLeaders(count int) []protocol.ValidatorID {
	if e.instance == nil {
		return nil
	}
	return e.instance.getUpcomingLeaders(count)
}

// IsCaughtUp reports whether this validator has applied a block that was not final when it started
// (S6). Once true, it stays true.
func (e *Engine) IsCaughtUp() bool { return e.isCaughtUp }

// registerHandler routes the messages of type T to the instance of their epoch.
func registerHandler[T any, P interface {
	*T
	epochMessage
}](e *Engine, handle func(*instance, protocol.ValidatorID, P) error) {
	e.loop.Register(P(new(T)).Kind(), func(from protocol.ValidatorID, payload []byte) error {
		message := P(new(T))
		if err := codec.Decode(payload, message); err != nil {
			return err
		}
		return e.routeMessage(from, message, len(payload), func(i *instance) error { return handle(i, from, message) })
	})
}

func (e *Engine) routeMessage(from protocol.ValidatorID, message epochMessage, size int, handle func(*instance) error) error {
	current, epoch, kind := e.instance, message.getEpoch(), message.Kind()
	switch {
	case current == nil:
	case epoch < current.Epoch:
		// An empty message of this epoch makes the sender's application synchronize.
		if kind == KindStatus || kind == KindRequest || kind == KindQuery {
			e.loop.Send(&Certificates{Epoch: current.Epoch}, from)
		}
	case epoch > current.Epoch:
		current.scheduleLagReport(from)
		if epoch == current.Epoch+1 {
			e.early.add(from, size, func() {
				if err := e.routeMessage(from, message, size, handle); err != nil {
					e.loop.Logger().Debug("buffered root message is invalid", "peer", from, "error", err)
				}
			})
		}
	case current.acceptsMessage(from, kind):
		return handle(current)
	}
	return nil
}
