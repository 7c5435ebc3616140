package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// transitionTimeout ends a download of epoch transitions that receives no byte for this time.
	transitionTimeout = 30 * time.Second
	// sharedDownloadDelay is how long a caller waits for another's download before it starts its own.
	sharedDownloadDelay = 500 * time.Millisecond
)

// errFollowEpochs marks a failure of a node's transitions, which says nothing about the proof that needs them.
var errFollowEpochs = errors.New("follow epochs")

// verifier checks that a proof is final, and of the client's chain. It supplies the light client with the epoch transitions
// that a proof needs. Each root block that it accepts raises the root height of session.
type verifier struct {
	light     *receipt.LightClient
	initial   Checkpoint // From which light has started.
	chain     *rootChain
	session   *receipt.Session
	directory *directory
	clock     *networkClock
	prices    *priceTracker

	maxAge, defaultMaxAge time.Duration
	getGenesisCheckpoint  func() Checkpoint
	onStale               func(*StaleError)
	// getPresent returns the verifier that may follow the epochs to the present without retiring the committees of a backlog.
	getPresent  func() *verifier
	closeClient context.CancelCauseFunc
	// downloadLock keeps all streams from fetching the same transition at the start of an epoch.
	downloadLock chan struct{}
}

func newVerifier(c *Client, options Options, closeClient context.CancelCauseFunc) *verifier {
	v := &verifier{
		chain: newRootChain(), session: c.session, directory: c.directory, clock: new(networkClock), prices: newPriceTracker(c.genesis), closeClient: closeClient,
		onStale:              options.OnStale,
		defaultMaxAge:        receipt.GetDefaultMaxAge(&c.genesis.Parameters),
		getPresent:           func() *verifier { return c.getAccountReader().verifier },
		getGenesisCheckpoint: sync.OnceValue(func() Checkpoint { return receipt.NewGenesisCheckpoint(c.genesis) }),
	}
	if v.maxAge = cmp.Or(options.MaxAge, v.defaultMaxAge); options.AcceptFrozen {
		v.maxAge = receipt.UnlimitedAge
	}
	return v.withCheckpoint(c.initialCheckpoint)
}

// withCheckpoint returns a verifier of the same chain whose light client starts from checkpoint.
func (v verifier) withCheckpoint(checkpoint Checkpoint) *verifier {
	v.light, v.initial, v.downloadLock = receipt.NewLightClient(crypto.NewBLS(), checkpoint), checkpoint, make(chan struct{}, 1)
	return &v
}

// decodeHeader decodes and verifies a header proof from node.
func (v *verifier) decodeHeader(ctx context.Context, node *endpoint, data []byte) (*protocol.HeaderProof, error) {
	proof := new(protocol.HeaderProof)
	if err := codec.Decode(data, proof); err != nil {
		return nil, err
	}
	return proof, v.verifyHeader(ctx, node, proof)
}

// verifyHeader checks that proof.Header is final. node, which sent the proof, must also show its epoch and its ancestry.
func (v *verifier) verifyHeader(ctx context.Context, node *endpoint, proof *protocol.HeaderProof) error {
	if err := v.verifyFinality(ctx, node, proof, v.light.VerifyHeader); err != nil {
		return err
	}
	return v.acceptRoot(ctx, node, &proof.Root.Header)
}

// verifyCurrentHeader is verifyHeader for a read of the present. It also fails with ErrStale, by the clock at readTime.
func (v *verifier) verifyCurrentHeader(ctx context.Context, node *endpoint, proof *protocol.HeaderProof, readTime time.Time) error {
	if err := v.verifyFinality(ctx, node, proof, v.light.VerifyHeader); err != nil {
		return err
	}
	if err := v.checkAge(ctx, proof.Root.Header.Timestamp, readTime); err != nil {
		return err
	}
	return v.acceptRoot(ctx, node, &proof.Root.Header)
}

// acceptRoot takes a final header.
func (v *verifier) acceptRoot(ctx context.Context, node *endpoint, header *protocol.RootHeader) error {
	err := v.linkRoot(ctx, node, header)
	if err == nil {
		v.session.RaiseRootHeight(header.Height)
	}
	return err
}

// verifyFinality calls verify, a method of the light client, once that knows the epoch of proof. The proof may be of any chain.
func (v *verifier) verifyFinality(ctx context.Context, node *endpoint, proof *protocol.HeaderProof, verify func(*protocol.HeaderProof) error) error {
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
func (v *verifier) followEpochs(ctx context.Context, node *endpoint, target protocol.Epoch) error {
	for epoch := v.light.GetEpoch(); epoch < target; epoch = v.light.GetEpoch() {
		if err := v.followPage(ctx, node, epoch); err != nil {
			return fmt.Errorf("%w to %d: %w", errFollowEpochs, target, err)
		}
	}
	return nil
}

// followPage applies one page of transitions from epoch on, unless a concurrent call does so first.
func (v *verifier) followPage(ctx context.Context, node *endpoint, epoch protocol.Epoch) error {
	select {
	case v.downloadLock <- struct{}{}:
		defer func() { <-v.downloadLock }()
	case <-time.After(sharedDownloadDelay): // The holder's node may be stalling on purpose.
	}
	if v.light.GetEpoch() > epoch {
		return nil
	}
	err := fetchTransitions(ctx, node, v.light, epoch, math.MaxUint64)
	if err == nil {
		v.directory.observeEpoch(v.light.GetEpoch())
	}
	return err
}

// transitionApplier is a light client, or a wrapper of one.
type transitionApplier interface {
	ApplyTransition(*protocol.EpochTransition) error
}

// fetchTransitions applies to light one page of the transitions that lead from its epoch, from, to
// lastEpoch.
func fetchTransitions(ctx context.Context, node *endpoint, light transitionApplier, from, lastEpoch protocol.Epoch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(transitionTimeout, cancel)
	defer stall.Stop()
	ctx = withProgressCallback(ctx, func() { stall.Reset(transitionTimeout) })
	keys := protocol.KeyCache{}
	if cached := node.votingKeys.Swap(nil); cached != nil { // After a failure, the next page has every key.
		keys = *cached
	}
	response, err := node.getService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from), IsCompact: true, KeyTags: keys.GetTags()})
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
		transition, err := keys.Expand(&compact)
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
	node.votingKeys.Store(&keys)
	return nil
}
