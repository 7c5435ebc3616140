package invariant

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

// auditNewHeights checks the supply at every root height, so no transfer is ever half-applied (P4).
func (l *Ledger) auditNewHeights() error {
	for ; l.nextAuditHeight <= l.chain.GetLatest().Height && l.HasExecuted(l.nextAuditHeight); l.nextAuditHeight++ {
		if sum := l.sumFunds(l.nextAuditHeight); sum != l.genesis.Supply {
			return fmt.Errorf("P2: balances at root height %d sum to %d, expected %d", l.nextAuditHeight, sum, l.genesis.Supply)
		}
		if err := l.checkConfirmedCredits(l.nextAuditHeight); err != nil {
			return err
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

// CheckSettled returns an error unless, at rootHeight, the debit of transfer was final and the head of each payee's
// shard had applied its credit or counted it as confirmed. HasExecuted(rootHeight) must hold.
func (l *Ledger) CheckSettled(transfer *protocol.Transfer, rootHeight protocol.RootHeight) error {
	root, executed := l.chain.states[rootHeight], l.outcomes[transfer.Key()]
	if executed == nil || executed.result != protocol.ResultCommitted || executed.debit.Height > root.GetHead(executed.debit.Shard).Height ||
		slices.ContainsFunc(executed.credits, func(c *credit) bool { return !l.isSettled(root, c) }) {
		return fmt.Errorf("S4: transfer %s was reported as settled at root height %d, before its credit was applied or confirmed", transfer.ID, rootHeight)
	}
	return nil
}

// isSettled relies on checkConfirmedCredits.
func (l *Ledger) isSettled(root *rootchain.State, c *credit) bool {
	debit, destination := c.debit, l.getSlotMap(c.debit).GetOwner(c.Payee)
	return c.height > 0 && c.height <= root.GetHead(c.shard).Height ||
		debit.Height <= root.GetHead(debit.Shard).Height && debit.Sent[destination] <= root.GetSettledPosition(destination, debit.Shard)
}

// checkConfirmedCredits requires that the inbox of each head holds the final credits up to the settled position,
// and that this position never decreases (S19).
func (l *Ledger) checkConfirmedCredits(rootHeight protocol.RootHeight) error {
	root, parent := l.chain.states[rootHeight], l.chain.states[max(rootHeight, 1)-1]
	getState := func(shard protocol.ShardID) *ledger.State { return l.shards[shard].states[root.GetHead(shard).Height] }
	for pair := range len(l.shards) * len(l.shards) {
		source, destination := protocol.ShardID(pair/len(l.shards)), protocol.ShardID(pair%len(l.shards))
		cursor, settled := root.GetHead(destination).Cursors[source], root.GetSettledPosition(destination, source)
		var sent []protocol.Payment
		if delivery, found := getState(source).GetDelivery(destination, cursor, protocol.MaxBlockCredits); found {
			sent = slices.Concat(delivery.Batches...)
		}
		if settled < parent.GetSettledPosition(destination, source) || int(settled-cursor) > len(sent) {
			return fmt.Errorf("S19: settled position %d from shard %d to shard %d decreases or is not final at root height %d", settled, source, destination, rootHeight)
		}
		for index, payment := range sent[:settled-cursor] {
			credit := protocol.StagedCredit{Source: source, Position: cursor + protocol.Position(index), Payment: payment}
			if !slices.Contains(getState(destination).ProveStaged(payment.Payee).Bucket, credit) {
				return fmt.Errorf("S19: shard %d lacks confirmed credit %d of shard %d at root height %d", destination, credit.Position, source, rootHeight)
			}
		}
	}
	return nil
}
