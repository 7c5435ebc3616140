package checker

import (
	"fmt"
	"slices"
	"sort"
)

// The values of HoldAction.Kind and Record.Kind.
const (
	KindOpen    = "open"
	KindCapture = "capture"
	KindVoid    = "void"
)

// The least block time and number of blocks from a hold's expiry to its release.
const (
	holdGraceMillis     = 15_000
	holdGraceBlockCount = 48
)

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

// holdVersion lists an account's open holds after a transfer in block.
type holdVersion struct {
	block *Block
	holds []openHold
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

// getHeldRange returns the funds that holds reserve in block, without and with those that may have been released.
func (m *model) getHeldRange(holds []openHold, block *Block) (lowest, highest uint64) {
	for _, hold := range holds {
		if highest += hold.getHeldAmount(); !m.isGraceOver(hold.ExpiryMillis, block) {
			lowest += hold.getHeldAmount()
		}
	}
	return lowest, highest
}

// isGraceOver reports whether block may release a hold with expiryMillis. Across a slot move, two shards count the
// blocks, so only the time is checked.
func (m *model) isGraceOver(expiryMillis uint64, block *Block) bool {
	blocks := m.chains[block.Shard]
	earlier := blocks.findBlock(block.Height - min(holdGraceBlockCount, block.Height-blocks.getBase().Height))
	return block.TimeMillis >= addSaturating(expiryMillis, holdGraceMillis) && (earlier.TimeMillis >= expiryMillis || earlier.SlotVersion != block.SlotVersion)
}

// checkHeldRead requires that a read after block reports the funds of the open holds as held.
func checkHeldRead(m *model, read *Record, holder *account, block *Block) error {
	var holds []openHold
	if count := sort.Search(len(holder.holdVersions), func(index int) bool { return !holder.holdVersions[index].block.isAtOrBefore(block) }); count > 0 {
		holds = holder.holdVersions[count-1].holds
	}
	lowest, highest := m.getHeldRange(holds, block)
	if holder.isInGenesis && !m.startsAtGenesis { // It may have holds from before the run.
		highest = read.Balance
	}
	if read.Held < lowest || read.Held > highest {
		return fmt.Errorf("returned %d as held, expected %d to %d", read.Held, lowest, highest)
	}
	return nil
}

// applyHoldAction updates the holds of payer, before the debit of an executed transfer that pays total and costs charge.
func (r *replayer) applyHoldAction(executed *execution, payer *account, total, charge uint64) {
	action, holds := executed.Hold, slices.Clone(payer.holds)
	index := slices.IndexFunc(holds, func(hold openHold) bool { return hold.Hash == action.Hash })
	r.report.HoldTransferCount++
	switch {
	case action.Kind == KindOpen && !executed.IsCommitted:
	case action.Kind == KindOpen:
		holds = append(holds, openHold{HoldAction: action, reserve: action.ChargeReserve, deposit: r.accountPrice})
	case index < 0 || !executed.IsCommitted:
		r.report.addViolation(Conservation, "%v holds the %s %q of %v, which is rejected or whose hold is not open", r.block, action.Kind, executed.ID, payer)
	case action.Kind == KindVoid:
		holds = slices.Delete(holds, index, index+1)
	default:
		hold := &holds[index]
		fromReserve := min(charge, hold.reserve)
		hold.captured, hold.reserve = addSaturating(hold.captured, addSaturating(total, charge-fromReserve)), hold.reserve-fromReserve
		r.checkCapture(executed, hold)
		if action.IsFinal || hold.captured >= hold.Amount {
			holds = slices.Delete(holds, index, index+1)
		}
	}
	payer.holds, payer.holdVersions = holds, append(payer.holdVersions, holdVersion{r.block, holds})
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
