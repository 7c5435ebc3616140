package shard

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/internal/mempool"
	"github.com/salvora/salvora/protocol"
)

// admitTransfers verifies forwarded transfers and queues them in a leader's pool. state may be nil
// while the leader catches up; Build checks admission again. An honest forwarder has verified every
// transfer, so one invalid transfer discards the message.
func admitTransfers(env *environment, pool *mempool.Pool, state *ledger.State, from protocol.ValidatorID, forward *mempool.Forward) error {
	var response mempool.Refuse
	refuseTransfer := func(transfer *protocol.Transfer, err error) {
		if err != nil && !errors.Is(err, ledger.ErrDuplicate) {
			response.Refusals = append(response.Refusals, mempool.Refusal{Key: transfer.Key(), Reason: mempool.GetRefusalReason(err)})
		}
	}
	candidates := make([]*protocol.Transfer, 0, len(forward.Transfers))
	for _, transfer := range forward.Transfers {
		err := transfer.Validate(env.network)
		if err != nil {
			return fmt.Errorf("forwarded transfer %s: %w", transfer.ID, err)
		}
		if state != nil {
			err = state.CheckAdmission(env.root, transfer)
		}
		refuseTransfer(transfer, err)
		if err == nil && !pool.Has(transfer.Key()) {
			candidates = append(candidates, transfer)
		}
	}
	if invalid := protocol.VerifySignatures(candidates); len(invalid) > 0 {
		return fmt.Errorf("forwarded transfer %s: %w", candidates[invalid[0]].ID, protocol.ErrInvalidSignature)
	}
	for _, transfer := range candidates {
		refuseTransfer(transfer, pool.Add(transfer))
	}
	if len(response.Refusals) > 0 {
		env.Loop.Send(&response, from)
	}
	return nil
}
