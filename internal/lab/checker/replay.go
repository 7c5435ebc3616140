package checker

import (
	"cmp"
	"slices"
)

// replayer applies one block to the model, by the rules in the comment of package ledger.
type replayer struct {
	*model
	report       *Report
	fee          uint64
	accountPrice uint64
	block        *Block
	feeSum       uint64
	depositSum   uint64
	batches      map[int]*creditBatch // The block's outbound credits, by destination.
}

// replayChains builds the model. Blocks list the credits that they apply, so the shards replay
// independently within one slot version, and checkStreams compares the two ends of each stream afterwards.
func replayChains(h *history, chains []chain, report *Report) *model {
	m := newModel(h, chains)
	var ordered []*Block
	for _, blocks := range chains {
		recordDeliveries(m, blocks, report)
		ordered = append(ordered, blocks[1:]...)
	}
	slices.SortStableFunc(ordered, func(a, b *Block) int { return cmp.Compare(a.SlotVersion, b.SlotVersion) })
	m.owners = buildOwnership(h, chains, ordered, report)
	for _, block := range ordered {
		fee, accountPrice := h.getPrices(block)
		r := replayer{model: m, report: report, fee: fee, accountPrice: accountPrice, block: block, batches: map[int]*creditBatch{}}
		r.applyBlock(chains[block.Shard].findBlock(block.Height - 1))
	}
	return m
}

func (r *replayer) applyBlock(parent *Block) {
	for _, payout := range r.block.Payouts {
		r.applyCredit(payout)
	}
	for _, credit := range slices.Concat(r.creditsByBlock[r.block]...) {
		r.applyCredit(credit)
	}
	for index := range r.block.Transfers {
		if r.applyDeposit(&r.block.Transfers[index]) {
			continue
		}
		if executed := r.admitTransfer(&r.block.Transfers[index]); executed != nil {
			r.applyTransfer(executed)
		}
	}
	r.checkTreasuryFlow(parent)
	if expected := parent.Fees + r.feeSum; r.block.Fees != expected { // The sum wraps around.
		r.report.addViolation(Conservation, "%v has collected %d in fees, expected %d", r.block, r.block.Fees, expected)
	}
	for destination, expected := range parent.Sent {
		if batch := r.batches[destination]; batch != nil {
			batch.start, expected = expected, expected+uint64(len(batch.amounts))
			outbound := &r.streams[r.block.Shard][destination]
			outbound.sent = append(outbound.sent, batch)
		}
		if actual := r.block.Sent[destination]; actual != expected {
			r.report.addViolation(Atomicity, "%v has sent %d credits to shard %d, but its debits require %d", r.block, actual, destination, expected)
		}
	}
}

func (r *replayer) applyCredit(credit Payment) {
	// checkStreams reports a credit that no debit of the run explains.
	switch payee := r.accountByAddress[credit.Payee]; {
	case payee == nil:
	case r.owners.getOwner(payee, r.block) != r.block.Shard:
		r.report.addViolation(Conservation, "%v credits %v, which belongs to shard %d", r.block, payee, r.owners.getOwner(payee, r.block))
	default:
		payee.setBalance(r.block, addSaturating(payee.getBalance(r.block), credit.Amount))
	}
}

// admitTransfer checks that the block may hold transfer. It returns nil if the model cannot apply it.
func (r *replayer) admitTransfer(transfer *Transfer) *execution {
	body := newTransferBody(transfer)
	if _, isSent := r.executionByBody[body]; !isSent && r.findFirstCall(transfer) == nil {
		r.report.addViolation(Conservation, "%v holds transfer %q of payer %x, which no client sent", r.block, transfer.ID, transfer.Payer[:])
		return nil
	}
	payer := r.accountByAddress[transfer.Payer]
	if owner := r.owners.getOwner(payer, r.block); owner != r.block.Shard {
		r.report.addViolation(Conservation, "%v debits %v, which belongs to shard %d", r.block, payer, owner)
		return nil
	}
	if transfer.ValidUntilMillis < r.block.TimeMillis {
		r.report.addViolation(Atomicity, "%v at time %d holds transfer %q of %v, which was valid only until %d",
			r.block, r.block.TimeMillis, transfer.ID, payer, transfer.ValidUntilMillis)
	}
	if transfer.ValidUntilMillis > r.block.TimeMillis+executionWindowMillis {
		r.report.addViolation(Ordering, "%v at time %d holds transfer %q of %v, whose anchor time is later", r.block, r.block.TimeMillis, transfer.ID, payer)
	}
	executed := &execution{Transfer: transfer, block: r.block}
	if first := r.executionByKey[body.transferKey]; first != nil {
		r.report.addViolation(Conservation, "transfer %q of %v executed twice: in %v and in %v", transfer.ID, payer, first.block, r.block)
	} else {
		r.executionByKey[body.transferKey], r.executionByBody[body] = executed, executed
	}
	return executed
}

// applyTransfer follows the block's result even where it is wrong, so that one fault is reported once.
func (r *replayer) applyTransfer(executed *execution) {
	payer, unknownPayees := r.accountByAddress[executed.Payer], r.listUnknownPayees(executed.Transfer)
	balance, fee := payer.getBalance(r.block), multiplySaturating(r.fee, executed.countFees())
	var total uint64
	for _, payment := range executed.Payments {
		total = addSaturating(total, payment.Amount)
	}
	if !executed.IsCommitted {
		prices := min(multiplySaturating(r.accountPrice, uint64(len(unknownPayees))), executed.MaxCharge-min(fee, executed.MaxCharge))
		// The payer must also keep one account price.
		_, held := r.getHeldRange(payer.holds, r.block)
		required := addSaturating(addSaturating(total, fee), addSaturating(prices, r.accountPrice))
		required = addSaturating(required, addSaturating(held, r.getReservation(executed.Transfer)))
		if executed.shortfall = required - min(balance, required); executed.shortfall == 0 {
			r.report.addViolation(Ordering, "%v rejects transfer %q of %v for %d, but the committed order leaves a balance of %d",
				r.block, executed.ID, payer, required, balance)
		}
		total, unknownPayees = 0, nil
	}
	r.checkDebit(executed, payer, fee)
	executed.unknownPayees, r.executions = unknownPayees, append(r.executions, executed)
	fee = addSaturating(fee, executed.AccountPrice)
	debit := addSaturating(total, fee)
	if executed.Hold != nil {
		r.applyHoldAction(executed, payer, total, fee)
	}
	held, _ := r.getHeldRange(payer.holds, r.block)
	if locked := addSaturating(held, r.accountPrice); debit > balance-min(balance, locked) || held > balance {
		spendable := balance - min(balance, locked)
		r.report.addViolation(Conservation, "%v overdraws %v: transfer %q takes %d from a balance of %d, of which %d is spendable",
			r.block, payer, executed.ID, debit, balance, spendable)
	}
	payer.setBalance(r.block, balance-min(debit, balance))
	r.feeSum = addSaturating(r.feeSum, fee)
	r.report.AccountChargeCount += executed.AccountPrice / max(r.accountPrice, 1)
	if len(executed.Payments) > 1 {
		r.report.BatchCount++
	}
	if executed.IsCommitted {
		for _, payment := range executed.Payments {
			r.applyPayment(executed, payment)
		}
	}
}

func (r *replayer) applyPayment(executed *execution, payment Payment) {
	destination := r.owners.getOwner(r.accountByAddress[payment.Payee], r.block)
	if destination == r.block.Shard {
		r.applyCredit(payment)
		return
	}
	if r.batches[destination] == nil {
		r.batches[destination] = &creditBatch{destination: destination, debitBlock: r.block, amounts: map[Address]uint64{}}
	}
	batch := r.batches[destination]
	batch.amounts[payment.Payee] = addSaturating(batch.amounts[payment.Payee], payment.Amount)
	if !slices.Contains(executed.batches, batch) {
		executed.batches = append(executed.batches, batch)
	}
}
