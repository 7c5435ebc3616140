package client

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// EpochState is the root state with which an epoch opened: the registry, the frozen scores, their
// evidence and the assignment.
type EpochState = rootchain.State

// GetEpochState returns the state of epoch, verified against the block that closed the epoch before,
// and against the beacon's signature. Validators keep only recent epochs; for older ones the error is
// ErrPruned. The client discards retired root committees, so each call follows the epoch transitions
// again from Options.Checkpoint, or from the genesis.
func (c *Client) GetEpochState(ctx context.Context, epoch protocol.Epoch) (state *EpochState, err error) {
	if epoch == 0 {
		return schedule.NewGenesisState(c.genesis), nil
	}
	if epoch <= c.initialCheckpoint.Epoch {
		return nil, fmt.Errorf("epoch is %d, expected one after the checkpoint's epoch %d", epoch, c.initialCheckpoint.Epoch)
	}
	light := receipt.NewLightClient(crypto.NewBLS(), c.initialCheckpoint)
	var closing *protocol.RootHeader
	r := c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().GetEpochState(ctx, &salvorav1.GetEpochStateRequest{Epoch: uint64(epoch)})
		for err == nil && light.GetEpoch() < epoch {
			closing, err = fetchTransitions(ctx, node, light, light.GetEpoch(), epoch)
		}
		if err != nil {
			return err
		}
		if state, err = schedule.DecodeState(response.GetState(), closing); err != nil {
			return err
		}
		var seed crypto.BLSSignature
		if err := codec.Decode(response.GetSeed(), &seed); err != nil {
			return err
		}
		return state.VerifyAssignmentSeed(seed)
	})
	r.timeout *= bulkTimeoutFactor
	if err := c.directory.runRead(ctx, r); err != nil {
		return nil, fmt.Errorf("read the state of epoch %d: %w", epoch, err)
	}
	return state, nil
}
