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

// archiveInterval is the number of epochs between two checkpoints of an archiveVerifier.
const archiveInterval = 64

// archiveVerifier verifies proofs of any epoch since the genesis. Like every start from the genesis, it
// assumes that retired keys are not compromised. It is safe for concurrent use.
type archiveVerifier struct {
	bls crypto.BLS

	mutex       sync.Mutex
	checkpoints []Checkpoint // Of the multiples of archiveInterval, from the genesis.
	light       *receipt.LightClient
}

func newArchiveVerifier(genesis Checkpoint) *archiveVerifier {
	bls := crypto.NewBLS()
	return &archiveVerifier{bls: bls, checkpoints: []Checkpoint{genesis}, light: receipt.NewLightClient(bls, genesis)}
}

// verifyHeader checks that proof.Header is final. node, which sent the proof, must also show its epoch.
func (v *archiveVerifier) verifyHeader(ctx context.Context, node *endpoint, proof *protocol.HeaderProof) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	err := v.light.VerifyHeader(proof)
	if !errors.Is(err, receipt.ErrFutureEpoch) && !errors.Is(err, receipt.ErrRetiredEpoch) {
		return err
	}
	target := proof.Root.Header.Epoch
	nearest := v.checkpoints[min(target/archiveInterval, protocol.Epoch(len(v.checkpoints)-1))]
	if epoch := v.light.GetEpoch(); epoch < nearest.Epoch || epoch > target {
		v.light = receipt.NewLightClient(v.bls, nearest)
	}
	for v.light.GetEpoch() < target {
		nextCheckpoint := protocol.Epoch(len(v.checkpoints)) * archiveInterval
		if _, err := fetchTransitions(ctx, node, v.light, v.light.GetEpoch(), min(target, nextCheckpoint)); err != nil {
			return fmt.Errorf("follow epochs to %d: %w", target, err)
		}
		if v.light.GetEpoch() == nextCheckpoint {
			v.checkpoints = append(v.checkpoints, v.light.GetCheckpoint())
		}
	}
	return v.light.VerifyHeader(proof)
}
