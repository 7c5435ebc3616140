package checker

import "slices"

// The values of HoldAction.Kind and Record.Kind.
const (
	KindOpen    = "open"
	KindCapture = "capture"
	KindVoid    = "void"
)

// holdGraceMillis is the least block time from a hold's expiry to its release.
const holdGraceMillis = 15_000

// HoldAction is the part of a Transfer that opens, captures or voids a hold.
type HoldAction struct {
	Kind string
	Hash string // Of the terms.

	Amount, ChargeReserve, ExpiryMillis uint64
	Payees                              []Address
	HasVoucherKey                       bool

	MaxCaptured, VoucherAmount uint64
	IsFinal                    bool
}

// JoinID returns the Transfer.ID of a transfer that captureKey has signed, which has ids of its own, or else id.
func JoinID(id, captureKey string) string {
	if captureKey == "" {
		return id
	}
	return id + "/" + captureKey
}

// openHold is a hold that no capture or void has closed. Blocks do not show when an expired one is released.
type openHold struct {
	*HoldAction       // Of its open.
	captured, reserve uint64
	deposit           uint64
}

func (h *openHold) getHeldAmount() uint64 { return h.Amount - h.captured + h.reserve + h.deposit }

func (t *Transfer) getKind() string {
	if t.Hold == nil {
		return ""
	}
	return t.Hold.Kind
}

func (t *Transfer) countFees() uint64 {
	if t.getKind() == KindOpen {
		return 1
	}
	return uint64(len(t.Payments))
}

// getReservation returns what transfer adds to its payer's held funds if it commits.
func (r *replayer) getReservation(transfer *Transfer) uint64 {
	if transfer.getKind() != KindOpen {
		return 0
	}
	return addSaturating(addSaturating(transfer.Hold.Amount, transfer.Hold.ChargeReserve), r.accountPrice)
}

// getHeldRange returns the held funds of payer without and with the holds that may have been released.
func (r *replayer) getHeldRange(payer *account) (lowest, highest uint64) {
	for _, hold := range payer.holds {
		if highest += hold.getHeldAmount(); r.block.TimeMillis < hold.ExpiryMillis+holdGraceMillis {
			lowest += hold.getHeldAmount()
		}
	}
	return lowest, highest
}

// applyHoldAction updates the holds of payer, before the debit of an executed transfer that pays total and costs charge.
func (r *replayer) applyHoldAction(executed *execution, payer *account, total, charge uint64) {
	action, hold := executed.Hold, payer.holds[executed.Hold.Hash]
	r.report.HoldTransferCount++
	switch {
	case action.Kind == KindOpen && !executed.IsCommitted:
	case action.Kind == KindOpen:
		if payer.holds == nil {
			payer.holds = map[string]*openHold{}
		}
		payer.holds[action.Hash] = &openHold{HoldAction: action, reserve: action.ChargeReserve, deposit: r.accountPrice}
	case hold == nil || !executed.IsCommitted:
		r.report.addViolation(Conservation, "%v holds the %s %q of %v, which is rejected or whose hold is not open", r.block, action.Kind, executed.ID, payer)
	case action.Kind == KindVoid:
		delete(payer.holds, action.Hash)
	default:
		fromReserve := min(charge, hold.reserve)
		hold.captured, hold.reserve = addSaturating(hold.captured, addSaturating(total, charge-fromReserve)), hold.reserve-fromReserve
		r.checkCapture(executed, hold)
		if action.IsFinal || hold.captured >= hold.Amount {
			delete(payer.holds, action.Hash)
		}
	}
}

func (r *replayer) checkCapture(executed *execution, hold *openHold) {
	limit := min(hold.Amount, executed.Hold.MaxCaptured)
	if hold.HasVoucherKey {
		limit = min(limit, executed.Hold.VoucherAmount)
	}
	if hold.captured > limit {
		r.report.addViolation(Conservation, "%v lets capture %q raise the captured total to %d, above the limit of %d", r.block, executed.ID, hold.captured, limit)
	}
	for _, payment := range executed.Payments {
		if !slices.Contains(hold.Payees, payment.Payee) {
			r.report.addViolation(Conservation, "%v lets capture %q pay %x, which is no payee of its hold", r.block, executed.ID, payment.Payee[:])
		}
	}
}
