package invariant

import (
	"fmt"
	"slices"
	"sort"

	"github.com/salvora/salvora/protocol"
)

// paidPayee is a payee for which shard has charged the account price.
type paidPayee struct {
	shard protocol.ShardID
	payee protocol.Address
}

// checkDebit checks the charge and the index that a block records for transfer, and reports whether the block may
// count its payee as new (S23).
func (l *Ledger) checkDebit(header *protocol.ShardHeader, transfer *protocol.Transfer, debit *protocol.Debit) (mayBeNew bool, err error) {
	parameters, payment := &l.chain.states[header.RootHeight].Parameters, protocol.Payment{Payee: transfer.Payer}
	if len(transfer.Payments) > 0 { // Only the first payee can be outside the genesis.
		payment = transfer.Payments[0]
	}
	key := paidPayee{header.Shard, payment.Payee}
	_, isLocal := l.shards[header.Shard].balances[header.Height][payment.Payee]
	isUnknown := payment.Amount < parameters.AccountPrice && !isLocal && !l.paidPayees[key]
	mayBeNew = isUnknown && !l.hasAccountAt(payment.Payee, l.findOldestProofHeight(header, transfer))
	l.debitCounts[transfer.Payer]++
	switch isCommitted := debit.Result == protocol.ResultCommitted; {
	case debit.Index != l.debitCounts[transfer.Payer]:
		return false, fmt.Errorf("S7: transfer %s has the debit index %d, expected %d", transfer.ID, debit.Index, l.debitCounts[transfer.Payer])
	case debit.Fee != parameters.Fee*countFees(transfer) || debit.GetCharge() > transfer.MaxCharge:
		return false, fmt.Errorf("S23: transfer %s with max_charge %d costs %+v, and the fee is %d", transfer.ID, transfer.MaxCharge, *debit, parameters.Fee)
	case debit.AccountPrice > 0 && (debit.AccountPrice != parameters.AccountPrice || !mayBeNew || !isCommitted):
		return false, fmt.Errorf("S23: transfer %s costs an account price of %d, but creates no account", transfer.ID, debit.AccountPrice)
	case debit.AccountPrice == 0 && isCommitted && isUnknown && !l.hasAccountAt(payment.Payee, header.RootHeight):
		return false, fmt.Errorf("S23: transfer %s creates an account for free", transfer.ID)
	}
	if debit.AccountPrice > 0 {
		l.paidPayees[key] = true
	}
	return mayBeNew && transfer.MaxCharge >= parameters.Fee+parameters.AccountPrice, nil
}

// findOldestProofHeight returns the first root block at which the absence of a payee counts for transfer in the block of header.
func (l *Ledger) findOldestProofHeight(header *protocol.ShardHeader, transfer *protocol.Transfer) protocol.RootHeight {
	return protocol.RootHeight(sort.Search(int(header.RootHeight), func(height int) bool {
		return l.chain.states[height].Timestamp >= transfer.AnchorTime && int(header.RootHeight)-height < protocol.MaxPayeeProofAge
	}))
}

// hasAccountAt reports whether payee is in the genesis, or has a settled credit at rootHeight.
func (l *Ledger) hasAccountAt(payee protocol.Address, rootHeight protocol.RootHeight) bool {
	_, isInGenesis := l.shards[l.chain.states[0].Slots.GetOwner(payee)].balances[0][payee]
	return isInGenesis || slices.ContainsFunc(l.creditsByPayee[payee], func(c *credit) bool { return l.isSettled(l.chain.states[rootHeight], c) })
}
