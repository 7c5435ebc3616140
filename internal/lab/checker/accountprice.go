package checker

import (
	"math"
	"math/bits"
	"slices"
)

// knownPayee is a payee of another shard for which shard has charged the account price.
type knownPayee struct {
	shard int
	payee *account
}

// listNewPayees returns the distinct payees that get less than the account price from transfer, never had an account in
// the block's shard, and have not cost that shard's payers the price during the run.
func (r *replayer) listNewPayees(transfer *Transfer) (payees []*account) {
	for _, payment := range transfer.Payments {
		payee := r.accountByAddress[payment.Payee]
		if payment.Amount < r.accountPrice && !r.hasOwnedAccount(payee) && !r.knownPayees[knownPayee{r.block.Shard, payee}] && !slices.Contains(payees, payee) {
			payees = append(payees, payee)
		}
	}
	return payees
}

// hasOwnedAccount reports whether the block's shard owned the slot of holder at any version at which the account existed.
func (r *replayer) hasOwnedAccount(holder *account) bool {
	for version := min(r.owners.baseVersion, r.block.SlotVersion); version <= r.block.SlotVersion; version++ {
		exists := holder.isInGenesis || len(holder.versions) > 0 && holder.versions[0].block.SlotVersion <= version
		if exists && r.owners.getTable(version)[holder.slot] == r.block.Shard {
			return true
		}
	}
	return false
}

// chargeNewPayees requires one charge for each of payees. A shard that collected fees or lost slots before the run may know some already.
func (r *replayer) chargeNewPayees(transfer *Transfer, payees []*account) {
	expected := multiplySaturating(r.accountPrice, uint64(len(payees)))
	if transfer.AccountPrice > expected || transfer.AccountPrice < expected && r.chains[r.block.Shard].getBase().Fees == 0 && r.owners.baseVersion == 0 {
		r.report.addViolation(Conservation, "%v charges transfer %q account prices of %d, expected %d", r.block, transfer.ID, transfer.AccountPrice, expected)
	}
	for _, payee := range payees {
		if r.owners.getOwner(payee, r.block) != r.block.Shard {
			r.knownPayees[knownPayee{r.block.Shard, payee}] = true
		}
	}
}

// multiplySaturating keeps an overflow from passing as a small amount.
func multiplySaturating(a, b uint64) uint64 {
	if high, low := bits.Mul64(a, b); high == 0 {
		return low
	}
	return math.MaxUint64
}
