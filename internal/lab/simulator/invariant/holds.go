package invariant

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/protocol"
)

// minReleaseDelay is the least block time from a hold's expiry to its release.
const minReleaseDelay = 15 * time.Second

// hold is a committed open. Its amounts are 0 once it is closed.
type hold struct {
	terms                       *protocol.Hold
	hash                        protocol.Hash
	remaining, reserve, deposit protocol.Amount
}

func (h *hold) getHeldAmount() protocol.Amount { return h.remaining + h.reserve + h.deposit }

func (h *hold) releaseFunds() { h.remaining, h.reserve, h.deposit = 0, 0, 0 }

// CountHoldEvents returns the numbers of committed opens, captures and voids, and of releases, by those names.
func (l *Ledger) CountHoldEvents() map[string]int { return l.holdEventCounts }

// CountExpiredHolds returns the number of open holds that have expired by the latest root block.
func (l *Ledger) CountExpiredHolds() (count int) {
	for _, h := range l.holds {
		if h.remaining > 0 && h.terms.Expiry < l.chain.GetLatest().Timestamp {
			count++
		}
	}
	return count
}

func (l *Ledger) sumHeldFunds(payer protocol.Address) (sum protocol.Amount) {
	for _, h := range l.holds {
		if h.terms.Payer == payer {
			sum += h.getHeldAmount()
		}
	}
	return sum
}

// applyHoldAction takes a committed transfer that costs charge (S30).
func (l *Ledger) applyHoldAction(transfer *protocol.Transfer, charge, deposit protocol.Amount) error {
	action, hash := transfer.Hold, transfer.Hold.Terms.Hash()
	l.holdEventCounts[action.Kind.String()]++
	if action.Kind == protocol.KindOpen {
		l.holds = append(l.holds, &hold{&action.Terms, hash, action.Terms.Amount, action.Terms.ChargeReserve, deposit})
		return nil
	}
	index := slices.IndexFunc(l.holds, func(h *hold) bool { return h.hash == hash && h.remaining > 0 })
	if index < 0 {
		return fmt.Errorf("S30: the hold of transfer %s is not open", transfer.ID)
	}
	h := l.holds[index]
	if action.Kind == protocol.KindVoid {
		h.releaseFunds()
		return nil
	}
	fromReserve, limit := min(charge, h.reserve), min(h.terms.Amount, action.MaxCaptured)
	if h.terms.VoucherKey != nil {
		limit = min(limit, action.Voucher.Amount)
	}
	captured := h.terms.Amount - h.remaining + transfer.Total() + charge - fromReserve
	if captured > limit {
		return fmt.Errorf("S30: transfer %s raises the captured total to %d, expected at most %d", transfer.ID, captured, limit)
	}
	if h.remaining, h.reserve = h.terms.Amount-captured, h.reserve-fromReserve; action.IsFinal || h.remaining == 0 {
		h.releaseFunds()
	}
	return nil
}

// compareHolds takes each release from state, because no block shows it. It omits frozen slots, which another shard may own by now.
func (l *Ledger) compareHolds(state *ledger.State) error {
	header, slots := state.Header(), l.getSlotMap(state.Header())
	isOmitted := func(h *hold) bool {
		return slots.GetOwner(h.terms.Payer) != header.Shard || slots.IsFrozen(h.terms.Payer.Slot())
	}
	owned := slices.DeleteFunc(slices.Clone(l.holds), isOmitted)
	for _, h := range owned {
		record := state.GetHold(h.terms.Payer, h.hash)
		if h.remaining > 0 && !record.IsOpen() && header.Timestamp >= h.terms.Expiry.Add(minReleaseDelay) {
			l.holdEventCounts["release"]++
			h.releaseFunds()
		}
		if record.Remaining != h.remaining || record.ChargeReserve != h.reserve || record.Deposit != h.deposit {
			return fmt.Errorf("S30: hold %s has the record %+v, expected %d, %d and %d", h.terms.OpenID, record, h.remaining, h.reserve, h.deposit)
		}
	}
	for _, h := range owned {
		payer := h.terms.Payer
		balance, _ := state.GetBalance(payer)
		if sum, expected := state.GetHold(payer, protocol.Hash{}).Remaining, l.sumHeldFunds(payer); sum != expected || sum > balance || sum > 0 && !state.HasHolds(payer) {
			return fmt.Errorf("S30: the payer of hold %s has the balance %d and the held sum %d, expected %d", h.terms.OpenID, balance, sum, expected)
		}
	}
	return nil
}
