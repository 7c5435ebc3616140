package shard

import (
	"errors"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/service/mempool"
	"github.com/salvora/salvora/protocol"
)

// maxFrozenPayments bounds the sum of payees of the transfers in a frozenQueue.
const maxFrozenPayments = 2 * protocol.MaxBlockPayments

// frozenQueue holds the transfers that a leader left out because of a slot move. It drops the excess,
// which the forwarders resend.
type frozenQueue struct {
	entries      []frozenTransfer
	paymentCount int
}

type frozenTransfer struct {
	*protocol.Transfer
	isForwarded bool
}

func (q *frozenQueue) addExclusions(exclusions []ledger.Exclusion) {
	for _, exclusion := range exclusions {
		count := q.paymentCount + len(exclusion.Transfer.Payments)
		if errors.Is(exclusion.Err, ledger.ErrSlotFrozen) && count <= maxFrozenPayments {
			q.entries, q.paymentCount = append(q.entries, frozenTransfer{Transfer: exclusion.Transfer}), count
		}
	}
}

// requeueUnfrozen returns the transfers whose moves have ended to pool, unless their payers have left shard.
func (q *frozenQueue) requeueUnfrozen(env *environment, shard protocol.ShardID, pool *mempool.Pool) {
	q.entries = slices.DeleteFunc(q.entries, func(entry frozenTransfer) bool {
		if ledger.CheckFrozen(&env.root.Slots, entry.Transfer) != nil {
			return false
		}
		if env.root.Slots.GetOwner(entry.Payer) == shard && pool.Reserve(entry.Transfer) == nil {
			pool.Add(entry.Transfer, env.self, env.Loop.Elapsed())
		}
		q.paymentCount -= len(entry.Payments)
		return true
	})
}

// forwardToDestinations sends the transfers of the payers that are about to leave shard to their next leader.
// Its first block as the owner then holds them; the routers' own copies would take two more network delays.
func (q *frozenQueue) forwardToDestinations(env *environment, shard protocol.ShardID) {
	for _, move := range env.root.Slots.Moves {
		if move.Source != shard || !move.IsFenced {
			continue
		}
		var transfers []*protocol.Transfer
		for index := range q.entries {
			if entry := &q.entries[index]; !entry.isForwarded && slices.Contains(move.Slots, entry.Payer.Slot()) {
				transfers, entry.isForwarded = append(transfers, entry.Transfer), true
			}
		}
		for batch := range slices.Chunk(transfers, mempool.MaxForwardTransfers) {
			env.Loop.Send(&mempool.Forward{Shard: move.Destination, Transfers: batch}, env.root.Shards[move.Destination].GetNewestTerm().Leader)
		}
	}
}
