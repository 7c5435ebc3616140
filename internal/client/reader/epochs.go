package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/schedule"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// GetEpochState implements client.Client.GetEpochState.
func (r *Reader) GetEpochState(ctx context.Context, epoch protocol.Epoch) (state *rootchain.State, err error) {
	if epoch == 0 {
		return schedule.NewGenesisState(r.Genesis), nil
	}
	if epoch <= r.InitialCheckpoint.Epoch {
		return nil, fmt.Errorf("epoch is %d, expected one after the checkpoint's epoch %d; start from an older checkpoint or the genesis", epoch, r.InitialCheckpoint.Epoch)
	}
	read := r.Nodes.NewEntryRead(func(ctx context.Context, node *nodepool.Endpoint) error {
		response, err := node.GetService().GetEpochState(ctx, &salvorav1.GetEpochStateRequest{Epoch: uint64(epoch)})
		if err != nil {
			return err
		}
		state, err = r.History.VerifyEpochState(ctx, node, epoch, response)
		return err
	})
	read.Timeout *= bulkTimeoutFactor
	read.PrunedQuorum = r.Nodes.GetPrunedQuorum()
	if err := r.Nodes.RunRead(ctx, read); err != nil {
		return nil, fmt.Errorf("read the state of epoch %d: %w", epoch, err)
	}
	return state, nil
}

// GetCurrentEpoch implements client.Client.GetCurrentEpoch.
func (r *Reader) GetCurrentEpoch(ctx context.Context) (protocol.Epoch, error) {
	heads, err := r.ReadHeads(ctx, nil)
	if err != nil {
		return 0, err
	}
	epoch := heads.Epoch
	if heads.Proofs[0].Root.Header.Kind == protocol.RootClosing {
		epoch++
	}
	return max(epoch, r.Verifier.GetEpoch()), nil
}

// AwaitEpochState polls pollsPerEpoch times in an epoch, and at least once in MembershipLifetime.
const pollsPerEpoch = 8

// AwaitEpochState implements client.Client.AwaitEpochState.
func (r *Reader) AwaitEpochState(ctx context.Context, isExpected func(*rootchain.State) (bool, error)) (*rootchain.State, error) {
	interval := min(r.Genesis.Parameters.EpochDuration/pollsPerEpoch, nodepool.MembershipLifetime)
	var minEpoch protocol.Epoch
	for {
		state, err := r.fetchNewEpochState(ctx, minEpoch)
		switch {
		case errors.Is(err, nodepool.ErrClosed):
			return nil, err
		case state != nil:
			if isDone, err := isExpected(state); isDone || err != nil {
				return state, err
			}
			minEpoch = state.Epoch + 1
		}
		if !realtime.Sleep(ctx, interval) {
			return nil, fmt.Errorf("wait for epoch %d or a later one: %w", minEpoch, cmp.Or(err, context.Cause(ctx)))
		}
	}
}

// fetchNewEpochState returns nil if the current epoch is below minEpoch.
func (r *Reader) fetchNewEpochState(ctx context.Context, minEpoch protocol.Epoch) (*rootchain.State, error) {
	r.Nodes.AdvanceEntry()
	epoch, err := r.GetCurrentEpoch(ctx)
	if err != nil || epoch < minEpoch {
		return nil, err
	}
	return r.GetEpochState(ctx, epoch)
}
