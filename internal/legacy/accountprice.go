package legacy

import "github.com/salvora/salvora/protocol"

// accountCharges replays the account prices of one block of format 2.
type accountCharges struct {
	price     protocol.Amount
	isCharged map[protocol.AccountKey]bool
	records   []byte // Of tablePayees.
}

// chargeNewPayees must precede the payments of transfer.
func (a *accountCharges) chargeNewPayees(s *state, balances *balanceChanges, transfer *protocol.Transfer) {
	for _, payment := range transfer.Payments {
		if payment.Amount >= a.price || string(payment.Payee[:]) == bondAddress {
			continue
		}
		key := payment.Payee.AccountKey()
		isLocal := s.owners[key.Slot()] == s.header.shard
		_, isModified := balances.indices[key]
		_, isStored := s.tables[tableAccounts].Get(key[:])
		if _, wasCharged := s.tables[tablePayees].Get(key[:]); wasCharged || a.isCharged[key] || isLocal && (isModified || isStored) {
			continue
		}
		balances.addPayments(protocol.Payment{Payee: transfer.Payer, Amount: -a.price})
		if a.isCharged[key] = true; !isLocal {
			a.records = append(a.records, key[:]...)
		}
	}
}
