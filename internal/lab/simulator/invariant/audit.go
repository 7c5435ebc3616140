package invariant

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// auditNewHeights checks the supply at every root height, so no transfer is ever half-applied (P4).
func (l *Ledger) auditNewHeights() error {
	for ; l.nextAuditHeight <= l.chain.GetLatest().Height && l.HasExecuted(l.nextAuditHeight); l.nextAuditHeight++ {
		if sum := l.sumFunds(l.nextAuditHeight); sum != l.genesis.Supply {
			return fmt.Errorf("P2: balances at root height %d sum to %d, expected %d", l.nextAuditHeight, sum, l.genesis.Supply)
		}
	}
	return nil
}

// sumFunds adds up the balances, the treasury and unapplied credits in the validators' states, not the model's.
// As in an audit, an account counts in the shard that owns it by the newest slot version among the heads.
func (l *Ledger) sumFunds(rootHeight protocol.RootHeight) (sum protocol.Amount) {
	records := l.chain.states[rootHeight].Shards
	sum = l.chain.states[rootHeight].SumTreasury()
	newest := slices.MaxFunc(records, func(a, b *rootchain.ShardRecord) int { return cmp.Compare(a.Head.Slots.Version, b.Head.Slots.Version) })
	for source, record := range records {
		state := l.shards[source].states[record.Head.Height]
		for _, address := range l.accounts {
			if l.getSlotMap(newest.Head).GetOwner(address) == record.Head.Shard {
				balance, _ := state.GetBalance(address)
				sum += balance
			}
		}
		for _, destination := range records {
			// One delivery covers the whole outbox at the simulated load.
			if delivery, found := state.GetDelivery(destination.Head.Shard, destination.Head.Cursors[source], protocol.MaxBlockCredits); found {
				for _, credit := range slices.Concat(delivery.Batches...) {
					sum += credit.Amount
				}
			}
		}
	}
	return sum
}

// CheckSettled returns an error unless the payee's shard had applied the credit of transfer in a
// block that was final at rootHeight. HasExecuted(rootHeight) must hold.
func (l *Ledger) CheckSettled(transfer *protocol.Transfer, rootHeight protocol.RootHeight) error {
	root := l.chain.states[rootHeight]
	if executed := l.outcomes[transfer.Key()]; executed == nil || executed.creditHeight == 0 || executed.creditHeight > root.GetHead(executed.creditShard).Height {
		return fmt.Errorf("S4: transfer %s was reported as settled at root height %d, before its credit was applied", transfer.ID, rootHeight)
	}
	return nil
}
