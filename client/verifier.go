package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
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

// verifier supplies the light client with the epoch transitions that a proof needs. Each root block that it
// verifies raises the root height of session.
type verifier struct {
	light   *receipt.LightClient
	session *receipt.Session
	clock   networkClock
	onEpoch func(protocol.Epoch)
	// downloadLock keeps all streams from fetching the same transition at the start of an epoch.
	downloadLock chan struct{}
}

func newVerifier(light *receipt.LightClient, session *receipt.Session, onEpoch func(protocol.Epoch)) *verifier {
	return &verifier{light: light, session: session, onEpoch: onEpoch, downloadLock: make(chan struct{}, 1)}
}

// decodeHeader decodes and verifies a header proof from node.
func (v *verifier) decodeHeader(ctx context.Context, node *endpoint, data []byte) (*protocol.HeaderProof, error) {
	proof := new(protocol.HeaderProof)
	if err := codec.Decode(data, proof); err != nil {
		return nil, err
	}
	return proof, v.verifyHeader(ctx, node, proof)
}

// verifyHeader checks that proof.Header is final. node, which sent the proof, must also show its epoch.
func (v *verifier) verifyHeader(ctx context.Context, node *endpoint, proof *protocol.HeaderProof) error {
	err := v.verifyWith(ctx, node, proof, v.light.VerifyHeader)
	if err == nil {
		v.clock.observeBlock(proof.Root.Header.Timestamp)
	}
	return err
}

// verifyWith calls verify, a method of the light client, once that knows the epoch of proof.
func (v *verifier) verifyWith(ctx context.Context, node *endpoint, proof *protocol.HeaderProof, verify func(*protocol.HeaderProof) error) (err error) {
	defer func() {
		if err == nil {
			v.session.RaiseRootHeight(proof.Root.Header.Height)
		}
	}()
	if err := verify(proof); !errors.Is(err, receipt.ErrFutureEpoch) {
		return err
	}
	if err := v.followEpochs(ctx, node, proof.Root.Header.Epoch); err != nil {
		return err
	}
	return verify(proof)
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
	err := fetchTransitions(ctx, node, v, epoch, math.MaxUint64)
	if err == nil {
		v.onEpoch(v.light.GetEpoch())
	}
	return err
}

// ApplyTransition implements transitionApplier.
func (v *verifier) ApplyTransition(transition *protocol.EpochTransition) error {
	err := v.light.ApplyTransition(transition)
	// The light client does not verify a transition of a past epoch, so only its own copy counts.
	if verified := v.light.FindTransition(transition.Proof.Header.Epoch); verified != nil {
		v.session.RaiseRootHeight(verified.Proof.Header.Height)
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
	response, err := node.getService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from)})
	if err != nil {
		return err
	}
	page := response.GetTransitions()
	if len(page) == 0 {
		return fmt.Errorf("%w: the node has no transition from epoch %d", receipt.ErrBehind, from)
	}
	for index := range min(protocol.Epoch(len(page)), lastEpoch-from) {
		transition := new(protocol.EpochTransition)
		if err := codec.Decode(page[index], transition); err != nil {
			return err
		}
		if closing := &transition.Proof.Header; closing.Epoch != from+index {
			return fmt.Errorf("%w: transition closes epoch %d, expected %d", protocol.ErrInvalidProof, closing.Epoch, from+index)
		}
		if err := light.ApplyTransition(transition); err != nil {
			return err
		}
	}
	return nil
}
