package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// checkpointInterval is the number of epochs between two checkpoints of a pastVerifier.
const checkpointInterval = 64

// pastVerifier verifies the proofs of past blocks, by receipt.LightClient.VerifyPastHeader. If the client
// started from the genesis, which assumes that no retired keys are compromised, it verifies those of any age.
// It is safe for concurrent use.
type pastVerifier struct {
	bls    crypto.BLS
	recent *verifier

	mutex       sync.Mutex
	checkpoints []Checkpoint // Of the multiples of checkpointInterval, from the genesis.
	light       *receipt.LightClient
}

func newPastVerifier(recent *verifier, initial Checkpoint) *pastVerifier {
	bls := crypto.NewBLS()
	return &pastVerifier{bls: bls, recent: recent, checkpoints: []Checkpoint{initial}, light: receipt.NewLightClient(bls, initial)}
}

// verifyHeader checks that proof.Header is final. node, which sent the proof, must also show its epoch.
func (v *pastVerifier) verifyHeader(ctx context.Context, node *endpoint, proof *protocol.HeaderProof) error {
	if err := v.verifyFinality(ctx, node, proof); err != nil {
		return err
	}
	return v.recent.getPresent().acceptRoot(ctx, node, &proof.Root.Header)
}

func (v *pastVerifier) verifyFinality(ctx context.Context, node *endpoint, proof *protocol.HeaderProof) error {
	err := v.recent.verifyFinality(ctx, node, proof, v.recent.light.VerifyPastHeader)
	if !errors.Is(err, receipt.ErrRetiredEpoch) {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.checkpoints[0].Epoch > 0 {
		return fmt.Errorf("%w; the checkpoint is of epoch %d, and older proofs need the genesis", err, v.checkpoints[0].Epoch)
	}
	err = v.light.VerifyPastHeader(proof)
	if !errors.Is(err, receipt.ErrFutureEpoch) && !errors.Is(err, receipt.ErrRetiredEpoch) {
		return err
	}
	target := proof.Root.Header.Epoch
	nearest := v.checkpoints[min(target/checkpointInterval, protocol.Epoch(len(v.checkpoints)-1))]
	if epoch := v.light.GetEpoch(); epoch < nearest.Epoch || epoch > target {
		v.light = receipt.NewLightClient(v.bls, nearest)
	}
	for v.light.GetEpoch() < target {
		nextCheckpoint := protocol.Epoch(len(v.checkpoints)) * checkpointInterval
		if err := fetchTransitions(ctx, node, v.light, v.light.GetEpoch(), min(target, nextCheckpoint)); err != nil {
			return fmt.Errorf("%w to %d: %w", errFollowEpochs, target, err)
		}
		if v.light.GetEpoch() == nextCheckpoint {
			v.checkpoints = append(v.checkpoints, v.light.GetCheckpoint())
		}
	}
	return v.light.VerifyPastHeader(proof)
}
