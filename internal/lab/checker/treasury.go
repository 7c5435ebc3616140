package checker

// bondAddress repeats docs/protocol.md.
const bondAddress = "Salvora validator bond, format 1"

// applyDeposit accounts for a bond that a validator's account pays, and reports false for any other
// transfer. A history holds only the transfers of development accounts, so none of those qualifies.
func (r *replayer) applyDeposit(transfer *Transfer) bool {
	if len(transfer.Payments) != 1 || string(transfer.Payments[0].Payee[:]) != bondAddress || r.accountByAddress[transfer.Payer] != nil {
		return false
	}
	r.feeSum = addSaturating(r.feeSum, r.fee)
	if transfer.IsCommitted {
		r.depositSum += transfer.Payments[0].Amount
	}
	return true
}

// checkTreasuryFlow compares the block with the counters from which audits compute the treasury.
func (r *replayer) checkTreasuryFlow(parent *Block) {
	if expected := parent.Deposited + r.depositSum; r.block.Deposited != expected {
		r.report.addViolation(Conservation, "%v has collected %d in deposits, expected %d", r.block, r.block.Deposited, expected)
	}
	expected := parent.PaidOut
	for _, payout := range r.block.Payouts {
		expected += payout.Amount
	}
	if r.block.PaidOut != expected {
		r.report.addViolation(Conservation, "%v has paid out %d, expected %d", r.block, r.block.PaidOut, expected)
	}
}
