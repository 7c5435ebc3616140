// Package verifier checks that the proofs of nodes are final, recent and of one root chain.
package verifier

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// TransitionTimeout ends a download of epoch transitions that receives no byte for this time.
	TransitionTimeout = 30 * time.Second
	// sharedDownloadDelay is how long a caller waits for another's download before it starts its own.
	sharedDownloadDelay = 500 * time.Millisecond
)

// ErrFollowEpochs marks a failure of a node's transitions, which says nothing about the proof that needs them.
var ErrFollowEpochs = errors.New("follow epochs")

// Verifier checks that a proof is final, and of the client's chain. It supplies the light client with the epoch transitions
// that a proof needs. Each root block that it accepts raises the root height of session.
type Verifier struct {
	genesis *protocol.Genesis
	light   *receipt.LightClient
	initial receipt.Checkpoint // From which light has started.
	chain   *rootChain
	session *receipt.Session
	nodes   *nodepool.Pool
	clock   *networkClock
	prices  *priceTracker

	maxAge, defaultMaxAge time.Duration
	getGenesisCheckpoint  func() receipt.Checkpoint
	onStale               func(*receipt.StaleError)
	// GetPresent returns the verifier that may follow the epochs to the present without retiring the committees of a backlog.
	GetPresent  func() *Verifier
	closeClient context.CancelCauseFunc
	// downloadLock keeps all streams from fetching the same transition at the start of an epoch.
	downloadLock chan struct{}
}

// Options configures a verifier.
type Options struct {
	Genesis    *protocol.Genesis
	Checkpoint receipt.Checkpoint
	// MaxAge is 0 for the default of the genesis.
	MaxAge  time.Duration
	OnStale func(*receipt.StaleError)
	// CloseClient ends the context of the pool, as after a fork.
	CloseClient context.CancelCauseFunc
}

// New returns a verifier that takes missing transitions and ancestors from nodes.
func New(nodes *nodepool.Pool, session *receipt.Session, options Options) *Verifier {
	genesis := options.Genesis
	v := &Verifier{
		genesis: genesis, chain: newRootChain(), session: session, nodes: nodes, clock: new(networkClock), prices: newPriceTracker(genesis),
		closeClient: options.CloseClient, onStale: options.OnStale, defaultMaxAge: receipt.GetDefaultMaxAge(&genesis.Parameters),
		getGenesisCheckpoint: sync.OnceValue(func() receipt.Checkpoint { return receipt.NewGenesisCheckpoint(genesis) }),
	}
	v.maxAge = cmp.Or(options.MaxAge, v.defaultMaxAge)
	v = v.withCheckpoint(options.Checkpoint)
	v.GetPresent = sync.OnceValue(func() *Verifier {
		if v.initial.Epoch == 0 {
			return v
		}
		return v.withCheckpoint(v.GetCheckpoint())
	})
	v.ResumeSession(options.Checkpoint.RootBlock)
	return v
}

// GetEpoch returns the newest epoch whose committee is verified.
func (v *Verifier) GetEpoch() protocol.Epoch { return v.light.GetEpoch() }

// withCheckpoint returns a verifier of the same chain whose light client starts from checkpoint.
func (v Verifier) withCheckpoint(checkpoint receipt.Checkpoint) *Verifier {
	v.light, v.initial, v.downloadLock = receipt.NewLightClient(crypto.NewBLS(), checkpoint), checkpoint, make(chan struct{}, 1)
	return &v
}

// DecodeHeader decodes and verifies a header proof from node.
func (v *Verifier) DecodeHeader(ctx context.Context, node *nodepool.Endpoint, data []byte) (*protocol.HeaderProof, error) {
	proof := new(protocol.HeaderProof)
	if err := codec.Decode(data, proof); err != nil {
		return nil, err
	}
	return proof, v.verifyHeader(ctx, node, proof)
}

// VerifyHeader checks that proof.Header is final. node, which sent the proof, must also show its epoch and its ancestry.
func (v *Verifier) verifyHeader(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof) error {
	if err := v.verifyFinality(ctx, node, proof, v.light.VerifyHeader); err != nil {
		return err
	}
	return v.acceptRoot(ctx, node, &proof.Root.Header)
}

// VerifyCurrentHeader is VerifyHeader for a read of the present. It also fails with ErrStale, by the clock at readTime.
func (v *Verifier) VerifyCurrentHeader(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof, readTime time.Time) error {
	if err := v.verifyFinality(ctx, node, proof, v.light.VerifyHeader); err != nil {
		return err
	}
	if err := v.checkReadAge(ctx, proof.Root.Header.Timestamp, readTime); err != nil {
		return err
	}
	return v.acceptRoot(ctx, node, &proof.Root.Header)
}

// acceptRoot takes a final header.
func (v *Verifier) acceptRoot(ctx context.Context, node *nodepool.Endpoint, header *protocol.RootHeader) error {
	err := v.linkRoot(ctx, node, header)
	if err == nil {
		v.light.ConfirmHeader(header)
		v.session.RaiseRootHeight(header.Height)
	}
	return err
}

// verifyFinality calls verify, a method of the light client, once that knows the epoch of proof. The proof may be of any chain.
func (v *Verifier) verifyFinality(ctx context.Context, node *nodepool.Endpoint, proof *protocol.HeaderProof, verify func(*protocol.HeaderProof) error) error {
	err := verify(proof)
	if errors.Is(err, receipt.ErrFutureEpoch) {
		if err = v.followEpochs(ctx, node, proof.Root.Header.Epoch); err == nil {
			err = verify(proof)
		}
	}
	if errors.Is(err, protocol.ErrInvalidProof) || errors.Is(err, receipt.ErrRetiredEpoch) {
		err = v.verifyBranch(ctx, node, proof, err)
	}
	if err == nil {
		v.prices.observeHeader(&proof.Header)
		v.clock.observeBlock(proof.Root.Header.Timestamp, min(v.maxAge, v.defaultMaxAge))
	}
	return err
}

// followEpochs applies the transitions of node until the light client has reached target.
func (v *Verifier) followEpochs(ctx context.Context, node *nodepool.Endpoint, target protocol.Epoch) error {
	for epoch := v.light.GetEpoch(); epoch < target; epoch = v.light.GetEpoch() {
		if err := v.followPage(ctx, node, epoch); err != nil {
			return fmt.Errorf("%w to %d: %w", ErrFollowEpochs, target, err)
		}
	}
	return nil
}

// followPage applies one page of transitions from epoch on, unless a concurrent call does so first.
func (v *Verifier) followPage(ctx context.Context, node *nodepool.Endpoint, epoch protocol.Epoch) error {
	select {
	case v.downloadLock <- struct{}{}:
		defer func() { <-v.downloadLock }()
	case <-time.After(sharedDownloadDelay): // The holder's node may be stalling on purpose.
	}
	if v.light.GetEpoch() > epoch {
		return nil
	}
	err := v.fetchTransitions(ctx, node, v.light, epoch, math.MaxUint64)
	if err == nil {
		v.nodes.ObserveEpoch(v.light.GetEpoch())
	}
	return err
}

// transitionApplier is a light client, or a wrapper of one.
type transitionApplier interface {
	ApplyTransition(*protocol.EpochTransition) error
}

// fetchTransitions applies to light one page of the transitions that lead from its epoch, from, to
// lastEpoch.
func (v *Verifier) fetchTransitions(ctx context.Context, node *nodepool.Endpoint, light transitionApplier, from, lastEpoch protocol.Epoch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(TransitionTimeout, cancel)
	defer stall.Stop()
	ctx = nodepool.WithProgressCallback(ctx, func() { stall.Reset(TransitionTimeout) })
	keys := protocol.KeyCache{}
	if cached := node.VotingKeys.Swap(nil); cached != nil { // After a failure, the next page has every key.
		keys = *cached
	}
	response, err := node.GetService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from), IsCompact: true, KeyTags: keys.GetTags()})
	if err != nil {
		return err
	}
	page := response.GetCompactTransitions()
	if len(page) == 0 {
		return fmt.Errorf("%w: the node has no transition from epoch %d", receipt.ErrBehind, from)
	}
	for index := range min(protocol.Epoch(len(page)), lastEpoch-from) {
		var compact protocol.CompactTransition
		if err := codec.Decode(page[index], &compact); err != nil {
			return err
		}
		transition, err := keys.Expand(v.initial.Network, &compact)
		if err != nil {
			return err
		}
		if closing := &transition.Proof.Header; closing.Epoch != from+index {
			return fmt.Errorf("%w: transition closes epoch %d, expected %d", protocol.ErrInvalidProof, closing.Epoch, from+index)
		}
		if err := light.ApplyTransition(transition); err != nil {
			return err
		}
	}
	node.VotingKeys.Store(&keys)
	return nil
}

// GetCheckpoint implements client.Client.GetCheckpoint.
func (v *Verifier) GetCheckpoint() receipt.Checkpoint {
	root := v.GetRootBlock() // Read first, so that the committee is not older.
	checkpoint := v.light.GetCheckpoint()
	checkpoint.RootBlock, checkpoint.GenesisCommittee = root, new(v.getGenesisCheckpoint().Committee).Hash()
	checkpoint.SetGenesisFields(v.genesis)
	checkpoint.SetRules(v.GetRules())
	return checkpoint
}
