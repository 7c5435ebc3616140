package checker

import (
	"cmp"
	"slices"
)

// checkAudits requires that every audit sums to the supply (P2), that no head moves backwards (P1), and
// that no root height has a credit without its debit (P4).
func checkAudits(h *history, m *model, report *Report) {
	slices.SortStableFunc(h.audits, func(a, b *Record) int { return cmp.Compare(a.RootHeight, b.RootHeight) })
	for index, audit := range h.audits {
		if audit.BalanceSum != h.start.Supply {
			report.addViolation(Conservation, "balances at root height %d sum to %d, expected the supply of %d", audit.RootHeight, audit.BalanceSum, h.start.Supply)
		}
		if index > 0 {
			checkHeadOrder(h.audits[index-1], audit, report)
		}
		checkHeads(m, audit, report)
	}
	if h.after != nil {
		checkFinalBalances(h, m, report)
	}
}

func checkHeadOrder(earlier, later *Record, report *Report) {
	for shard, height := range later.Heights {
		if height < earlier.Heights[shard] || (later.RootHeight == earlier.RootHeight && height != earlier.Heights[shard]) {
			report.addViolation(Durability, "shard %d has head %d at root height %d, and head %d at root height %d",
				shard, earlier.Heights[shard], earlier.RootHeight, height, later.RootHeight)
		}
	}
}

func checkHeads(m *model, audit *Record, report *Report) {
	var heads []*Block
	for shard, blocks := range m.chains {
		height := audit.Heights[shard]
		if head := blocks.findBlock(height); head != nil {
			heads = append(heads, head)
		} else if height > blocks.getHead().Height {
			report.addViolation(Durability, "the audit at root height %d has head %d, but the final blocks end with %v", audit.RootHeight, height, blocks.getHead())
		}
	}
	for _, source := range heads {
		for _, destination := range heads {
			if applied, sent := destination.Cursors[source.Shard], source.Sent[destination.Shard]; applied > sent {
				report.addViolation(Atomicity, "at root height %d, shard %d has applied %d credits of shard %d, which has sent only %d",
					audit.RootHeight, destination.Shard, applied, source.Shard, sent)
			}
		}
	}
}

// checkFinalBalances compares the last audit with the model. A sum misses funds in the wrong account,
// such as those of a reversed transfer.
func checkFinalBalances(h *history, m *model, report *Report) {
	pending := sumPendingCredits(m, h.after.Heights)
	isAudited := func(block *Block) bool { return block.Height <= h.after.Heights[block.Shard] }
	for _, record := range h.accounts {
		holder := m.loadAccount(record.Account)
		if expected := addSaturating(holder.findBalance(isAudited), pending[holder.address]); record.Balance != expected {
			report.addViolation(Durability, "%v holds %d at root height %d, but its committed transfers leave %d", holder, record.Balance, h.after.RootHeight, expected)
		}
	}
}

// sumPendingCredits returns, by payee, the credits that are debited and not yet applied at the heads.
func sumPendingCredits(m *model, heights []uint64) map[Address]uint64 {
	pending := map[Address]uint64{}
	for source, streams := range m.streams {
		for destination, s := range streams {
			for _, batch := range s.sent {
				if batch.debitBlock.Height > heights[source] || batch.isAppliedBy(heights[destination]) {
					continue
				}
				for payee, amount := range batch.amounts {
					pending[payee] = addSaturating(pending[payee], amount)
				}
			}
		}
	}
	return pending
}
