package legacy

import "github.com/salvora/salvora/protocol"

// accountCharges replays the account prices of one block.
type accountCharges struct {
	price     protocol.Amount
	isCharged map[protocol.AccountKey]bool
	records   []byte // Of tablePayees.
}

// chargeNewPayees must precede the payments of transfer.
func (a *accountCharges) chargeNewPayees(s *state, balances *balanceChanges, transfer *Transfer) {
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

// recordDepartingAccounts makes the accounts that change takes from the shard known payees, as format 3 does.
func (s *state) recordDepartingAccounts(change slotChange) {
	var records []byte
	for _, slot := range change.slots {
		if s.owners[slot] != s.header.shard || change.owner == s.header.shard {
			continue
		}
		for record := range s.tables[tableAccounts].Records(getSlotPrefix(slot)) {
			if _, isKnown := s.tables[tablePayees].Get([]byte(record[:accountKeySize])); !isKnown {
				records = append(records, record[:accountKeySize]...)
			}
		}
	}
	s.putRecords(tablePayees, records)
}
