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
// ErrPruned.
func (c *Client) GetEpochState(ctx context.Context, epoch protocol.Epoch) (state *EpochState, err error) {
	if epoch == 0 {
		return schedule.NewGenesisState(c.genesis), nil
	}
	if epoch <= c.initialCheckpoint.Epoch {
		return nil, fmt.Errorf("epoch is %d, expected one after the checkpoint's epoch %d; start from an older checkpoint or the genesis", epoch, c.initialCheckpoint.Epoch)
	}
	r := c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		response, err := node.getService().GetEpochState(ctx, &salvorav1.GetEpochStateRequest{Epoch: uint64(epoch)})
		if err != nil {
			return err
		}
		state, err = c.verifyEpochState(ctx, node, epoch, response)
		return err
	})
	r.timeout *= bulkTimeoutFactor
	r.prunedQuorum = c.directory.getPrunedQuorum()
	if err := c.directory.runRead(ctx, r); err != nil {
		return nil, fmt.Errorf("read the state of epoch %d: %w", epoch, err)
	}
	return state, nil
}

// verifyEpochState decodes node's response, and checks that it is the state of epoch in the client's chain.
func (c *Client) verifyEpochState(ctx context.Context, node *endpoint, epoch protocol.Epoch, response *salvorav1.GetEpochStateResponse) (*EpochState, error) {
	transition, err := c.history.fetchTransition(ctx, node, epoch-1)
	if err != nil {
		return nil, err
	}
	closing := &transition.Proof.Header
	// Without a limit on the age, a new client also reads a halted network whose nodes prove no heads.
	if c.verifier.maxAge != receipt.UnlimitedAge || c.verifier.chain.getTip().header != nil {
		if err := c.verifier.acceptRoot(ctx, node, closing); err != nil {
			return nil, err
		}
	}
	state, err := schedule.DecodeState(response.GetState(), closing)
	if err != nil {
		return nil, err
	}
	var seed crypto.BLSSignature
	if err := codec.Decode(response.GetSeed(), &seed); err != nil {
		return nil, err
	}
	return state, state.VerifyAssignmentSeed(seed)
}

// GetCurrentEpoch returns the newest epoch that a verified root block has begun, after reading the heads.
func (c *Client) GetCurrentEpoch(ctx context.Context) (protocol.Epoch, error) {
	heads, err := c.readHeads(ctx, nil)
	if err != nil {
		return 0, err
	}
	epoch := heads.Epoch
	if heads.proofs[0].Root.Header.Kind == protocol.RootClosing {
		epoch++
	}
	return max(epoch, c.verifier.light.GetEpoch()), nil
}
