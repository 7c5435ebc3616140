package checker

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

const (
	executionWindowMillis = 60_000
	// maxProofAge is the number of root blocks for which a proof of a payee's absence is valid.
	maxProofAge = 32
)

// listUnknownPayees returns the distinct payees that get less than the account price from transfer, and have neither an
// account in the genesis nor one in the block's shard.
func (r *replayer) listUnknownPayees(transfer *Transfer) (payees []*account) {
	for _, payment := range transfer.Payments {
		payee := r.accountByAddress[payment.Payee]
		isLocal := r.owners.getOwner(payee, r.block) == r.block.Shard && len(payee.versions) > 0
		if payment.Amount < r.accountPrice && !payee.isInGenesis && !isLocal && !slices.Contains(payees, payee) {
			payees = append(payees, payee)
		}
	}
	return payees
}

// checkDebit checks the fields that the block records beside a transfer of payer.
func (r *replayer) checkDebit(executed *execution, payer *account, fee uint64) {
	if executed.Fee != fee {
		r.report.addViolation(Conservation, "%v records a fee of %d for transfer %q, expected %d", r.block, executed.Fee, executed.ID, fee)
	}
	if charge := addSaturating(fee, executed.AccountPrice); charge > executed.MaxCharge {
		r.report.addViolation(Conservation, "%v charges transfer %q %d, above its max_charge of %d", r.block, executed.ID, charge, executed.MaxCharge)
	}
	expected := payer.debitCount + 1
	if payer.debitCount == 0 && !r.startsAtGenesis {
		expected = max(executed.DebitIndex, 1)
	}
	if executed.DebitIndex != expected {
		r.report.addViolation(Ordering, "%v gives transfer %q of %v the debit index %d, expected %d", r.block, executed.ID, payer, executed.DebitIndex, expected)
	}
	payer.debitCount = executed.DebitIndex
}

// checkAccountPrices requires the price for each payee that no earlier transfer has paid, and forbids it for one whose
// credit had settled at the anchor time, or maxProofAge root blocks before the debit. Between these, both are correct.
func checkAccountPrices(h *history, m *model, report *Report) {
	settledHeights, clock := findFirstSettlements(h, m), newRootClock(m.chains)
	// An earlier run may have created accounts that the history does not list.
	hasEarlierRun := slices.ContainsFunc(m.chains, func(blocks chain) bool { return blocks.getBase().Fees > 0 })
	// A proof of a payee is of a root block that is newer than the block that paid it first.
	slices.SortStableFunc(m.executions, func(a, b *execution) int { return cmp.Compare(a.block.TimeMillis, b.block.TimeMillis) })
	payingBlocks := map[Address][]*Block{}
	for _, executed := range m.executions {
		block, minCount, maxCount := executed.block, uint64(0), uint64(0)
		_, price := h.getPrices(block)
		anchorMillis := executed.ValidUntilMillis - min(executed.ValidUntilMillis, executionWindowMillis)
		oldestProofHeight := max(clock.getHeightBefore(int64(anchorMillis)+1), block.RootHeight-min(block.RootHeight, maxProofAge-1))
		for _, payee := range executed.unknownPayees {
			isEarlier := func(other *Block) bool { return other.TimeMillis < block.TimeMillis || other.Shard == block.Shard }
			if !hasEarlierRun && payee.initialBalance == 0 && !slices.ContainsFunc(payingBlocks[payee.address], isEarlier) {
				minCount++
			}
			if height, isSettled := settledHeights[payee.address]; !isSettled || height > oldestProofHeight {
				maxCount++
			}
		}
		if charged := executed.AccountPrice; charged < multiplySaturating(price, minCount) || charged > multiplySaturating(price, maxCount) || charged%max(price, 1) != 0 {
			report.addViolation(Conservation, "%v charges transfer %q account prices of %d, expected %d to %d in units of %d",
				block, executed.ID, charged, multiplySaturating(price, minCount), multiplySaturating(price, maxCount), price)
		}
		for _, payment := range executed.Payments {
			if executed.IsCommitted && !m.accountByAddress[payment.Payee].isInGenesis {
				payingBlocks[payment.Payee] = append(payingBlocks[payment.Payee], block)
			}
		}
	}
}

// findFirstSettlements returns, for the payees that the genesis lacks, the lowest root height at which a client has
// proved a credit settled.
func findFirstSettlements(h *history, m *model) map[Address]uint64 {
	heights := map[Address]uint64{}
	for _, sent := range h.submissions {
		status := sent.findSettlement()
		if h.start.AccountPrice == 0 || status == nil || status.SettledRootHeight == 0 || m.findExecution(sent) == nil {
			continue
		}
		for _, payment := range m.findExecution(sent).Payments {
			if !m.accountByAddress[payment.Payee].isInGenesis {
				heights[payment.Payee] = min(cmp.Or(heights[payment.Payee], math.MaxUint64), status.SettledRootHeight)
			}
		}
	}
	return heights
}

// newRootClock returns the root heights that chains name, by their time in milliseconds.
func newRootClock(chains []chain) *heightTimeline {
	clock := new(heightTimeline)
	for _, block := range slices.Concat(chains...) {
		clock.addHeight(int64(block.TimeMillis), block.RootHeight)
	}
	return clock
}

// multiplySaturating keeps an overflow from passing as a small amount.
func multiplySaturating(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
