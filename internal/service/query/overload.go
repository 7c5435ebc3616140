package query

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

// Retry hints of StatusBusy, where no leader has given one.
const (
	// busyRetryDelay is about the time in which a block frees capacity.
	busyRetryDelay = 250 * time.Millisecond
	// destinationRetryDelay is about the time in which a block of the payee's committee becomes final.
	destinationRetryDelay = time.Second
)

func getRetryHint(cause error) time.Duration {
	if refusal, found := errors.AsType[*mempool.RefusalError](cause); found && refusal.RetryAfter > 0 {
		return refusal.RetryAfter
	}
	if errors.Is(cause, ledger.ErrDestinationBusy) {
		return destinationRetryDelay
	}
	return busyRetryDelay
}

// shedLoad reports the transfers of t that are certain to be busy, and removes them from t. It runs before
// the signature check, which is most of the cost of a submission.
func shedLoad(s *server, t *task) {
	if !s.isCurrent(t.Shard) {
		return
	}
	state, root, forwarder := s.replicas[t.Shard].getState(), s.roots.getState(), s.watcher.forwarder
	hasBusyDestination := false
	for destination := range protocol.ShardID(len(root.Shards)) {
		hasBusyDestination = hasBusyDestination || destination != t.Shard && !root.IsAcceptingCredits(destination)
	}
	t.Transfers = slices.DeleteFunc(slices.Clone(t.Transfers), func(transfer *protocol.Transfer) bool {
		err := forwarder.CheckBackoff(t.Shard, transfer, func() bool { return canProveStatus(state, transfer) })
		if err == nil && hasBusyDestination {
			if err = state.CheckAdmission(root, transfer); !errors.Is(err, ledger.ErrDestinationBusy) {
				return false
			}
		}
		if err != nil {
			s.watcher.reportRefusal(t, transfer.BodyHash(), err)
		}
		return err != nil
	})
}

// canProveStatus reports whether transfer has executed or expired, so that it needs no capacity.
func canProveStatus(state *ledger.State, transfer *protocol.Transfer) bool {
	_, hasOutcome := state.GetOutcome(transfer.Payer, transfer.Key())
	return hasOutcome || transfer.ValidUntil < state.Header().Timestamp
}
