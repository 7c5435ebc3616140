package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// AwaitEpochState polls pollsPerEpoch times in an epoch, and at least once in membershipLifetime.
const pollsPerEpoch = 8

// ErrNoDeposit is one node's unproved claim that a join lacks only its bond.
var ErrNoDeposit = rootchain.ErrNoDeposit

// SubmitMembershipRequest asks the next entry node to carry request to the root chain. A nil error
// proves nothing: repeat the call until the state of an epoch shows the request.
func (c *Client) SubmitMembershipRequest(ctx context.Context, request *protocol.MembershipRequest) error {
	err := c.submitMembership(ctx, &salvorav1.SubmitMembershipRequest{Request: codec.Encode(request)})
	if err != nil && !errors.Is(err, ErrNoDeposit) {
		return fmt.Errorf("submit the membership request of %s: %w", request.Info.Identity, err)
	}
	return err
}

func (c *Client) submitMembership(ctx context.Context, message *salvorav1.SubmitMembershipRequest) error {
	var refusal error
	c.directory.advanceEntry()
	err := c.directory.runRead(ctx, c.directory.newEntryRead(func(ctx context.Context, node *endpoint) error {
		// A node that lags would deny a deposit that exists, or drop the request.
		if _, err := c.fetchHeads(ctx, node, c.session.GetRootHeight(), nil); err != nil {
			return err
		}
		_, err := node.getService().SubmitMembership(ctx, message)
		if connect.CodeOf(err) == connect.CodeFailedPrecondition {
			refusal, err = ErrNoDeposit, nil
		}
		return err
	}))
	return cmp.Or(err, refusal)
}

// AwaitEpochState calls isExpected with the verified state of the current epoch, and then with that
// of each later one, until it returns true or an error.
func (c *Client) AwaitEpochState(ctx context.Context, isExpected func(*EpochState) (bool, error)) (*EpochState, error) {
	interval := min(c.genesis.Parameters.EpochDuration/pollsPerEpoch, membershipLifetime)
	var minEpoch protocol.Epoch
	for {
		state, err := c.fetchNewEpochState(ctx, minEpoch)
		switch {
		case errors.Is(err, ErrClosed):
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
func (c *Client) fetchNewEpochState(ctx context.Context, minEpoch protocol.Epoch) (*EpochState, error) {
	c.directory.advanceEntry()
	epoch, err := c.GetCurrentEpoch(ctx)
	if err != nil || epoch < minEpoch {
		return nil, err
	}
	return c.GetEpochState(ctx, epoch)
}

// advanceEntry moves to the next entry node, so that one which lies cannot answer every poll.
func (d *directory) advanceEntry() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.entries.cursor++
}
