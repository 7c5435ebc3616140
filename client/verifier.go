package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/internal/receipt"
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
	if err := v.light.VerifyHeader(proof); !errors.Is(err, receipt.ErrFutureEpoch) {
		return err
	}
	select {
	case v.downloadLock <- struct{}{}:
		defer func() { <-v.downloadLock }()
	case <-time.After(sharedDownloadDelay): // The holder's node may be stalling on purpose.
	}
	for epoch := v.light.GetEpoch(); epoch < proof.Root.Header.Epoch; epoch = v.light.GetEpoch() {
		if err := v.fetchTransitions(ctx, node, epoch); err != nil {
			return fmt.Errorf("follow epochs to %d: %w", proof.Root.Header.Epoch, err)
		}
	}
	return v.light.VerifyHeader(proof)
}

func (v *verifier) fetchTransitions(ctx context.Context, node *endpoint, from protocol.Epoch) error {
	ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
	defer cancel()
	response, err := node.getService().GetEpochTransitions(ctx, &salvorav1.GetEpochTransitionsRequest{FromEpoch: uint64(from)})
	if err != nil {
		return err
	}
	for _, data := range response.GetTransitions() {
		transition := new(protocol.EpochTransition)
		if err := codec.Decode(data, transition); err != nil {
			return err
		}
		if err := v.light.ApplyTransition(transition); err != nil {
			return err
		}
	}
	epoch := v.light.GetEpoch()
	if epoch == from {
		return fmt.Errorf("the node has no transition from epoch %d", from)
	}
	v.onEpoch(epoch)
	return nil
}
