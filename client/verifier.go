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
	// transitionTimeout bounds the download of one page of epoch transitions.
	transitionTimeout = 30 * time.Second
	// sharedDownloadDelay is how long a caller waits for another's download before it starts its own.
	sharedDownloadDelay = 500 * time.Millisecond
)

// verifier supplies the light client with the epoch transitions that a proof needs.
type verifier struct {
	light   *receipt.LightClient
	clock   networkClock
	onEpoch func(protocol.Epoch)
	// downloadLock keeps all streams from fetching the same transition at the start of an epoch.
	downloadLock chan struct{}
}

func newVerifier(light *receipt.LightClient, onEpoch func(protocol.Epoch)) *verifier {
	return &verifier{light: light, onEpoch: onEpoch, downloadLock: make(chan struct{}, 1)}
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
func (v *verifier) verifyWith(ctx context.Context, node *endpoint, proof *protocol.HeaderProof, verify func(*protocol.HeaderProof) error) error {
	if err := verify(proof); !errors.Is(err, receipt.ErrFutureEpoch) {
		return err
	}
	select {
	case v.downloadLock <- struct{}{}:
		defer func() { <-v.downloadLock }()
	case <-time.After(sharedDownloadDelay): // The holder's node may be stalling on purpose.
	}
	for epoch := v.light.GetEpoch(); epoch < proof.Root.Header.Epoch; epoch = v.light.GetEpoch() {
		if _, err := fetchTransitions(ctx, node, v.light, epoch, math.MaxUint64); err != nil {
			return fmt.Errorf("follow epochs to %d: %w", proof.Root.Header.Epoch, err)
		}
		v.onEpoch(v.light.GetEpoch())
	}
	return verify(proof)
}

// transitionApplier is a light client, or a wrapper of one.
type transitionApplier interface {
	ApplyTransition(*protocol.EpochTransition) error
}

// fetchTransitions applies to light one page of the transitions that lead from its epoch, from, to
// lastEpoch. It returns the closing header of the last one, which is verified unless light had
// already passed its epoch.
func fetchTransitions(ctx context.Context, node *endpoint, light transitionApplier, from, lastEpoch protocol.Epoch) (*protocol.RootHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	response, err := node.getService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from)})
	if err != nil {
		return nil, err
	}
	page := response.GetTransitions()
	if len(page) == 0 {
		return nil, fmt.Errorf("the node has no transition from epoch %d", from)
	}
	var closing *protocol.RootHeader
	for index := range min(protocol.Epoch(len(page)), lastEpoch-from) {
		transition := new(protocol.EpochTransition)
		if err := codec.Decode(page[index], transition); err != nil {
			return nil, err
		}
		if closing = &transition.Proof.Header; closing.Epoch != from+index {
			return nil, fmt.Errorf("%w: transition closes epoch %d, expected %d", protocol.ErrInvalidProof, closing.Epoch, from+index)
		}
		if err := light.ApplyTransition(transition); err != nil {
			return nil, err
		}
	}
	return closing, nil
}
