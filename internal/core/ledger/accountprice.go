package ledger

import (
	"slices"

	"github.com/salvora/salvora/protocol"
)

// Every record that a payer can add to a state costs Parameters.AccountPrice, paid or locked for good:
//
//   - No debit leaves less than the price in an account, so a payment of at least the price covers the
//     account that it may create.
//   - A smaller payment to a new payee costs its payer the price, which goes to the treasury. A payee is new
//     unless it has or had an account in the payer's shard, or that shard has already charged for it.
//
// Credits arrive whole either way (S8).

// getSpendableBalance returns the part of the payer's balance that debits may take, and whether the account exists.
func (t *transferSet) getSpendableBalance(payer *account) (protocol.Amount, bool) {
	balance, exists := t.balances.getBalance(payer)
	return t.parent.config.Parameters.GetSpendableAmount(balance), exists
}

// listNewPayees returns the distinct payees for which transfer must pay the account price.
func (t *transferSet) listNewPayees(transfer *loadedTransfer) (payees []*account) {
	for index, payee := range transfer.payees {
		if payment := &transfer.Payments[index]; payment.Amount < t.parent.config.Parameters.AccountPrice &&
			!payment.IsDeposit() && !t.isKnownPayee(payee) && !slices.Contains(payees, payee) {
			payees = append(payees, payee)
		}
	}
	return payees
}

func (t *transferSet) isKnownPayee(payee *account) bool {
	if _, exists := t.balances.getBalance(payee); exists || payee.isPaidFor {
		return true
	}
	_, payee.isPaidFor = t.parent.tables[protocol.TablePayees].Get(payee.key[:])
	return payee.isPaidFor
}

// recordNewPayees notes that payer has paid the account price of each of payees.
func (t *transferSet) recordNewPayees(payer *account, payees []*account) {
	for _, payee := range payees {
		if payee.isPaidFor = true; payee.owner != payer.owner {
			t.payeeRecords = append(t.payeeRecords, payee.key[:]...)
		}
	}
}

// recordDepartingAccounts keeps the accounts that change takes from a State under construction as known payees.
// The copies of an aborted import do not count, because they were never checked against the source's final digest.
func (s *State) recordDepartingAccounts(change protocol.SlotChange) {
	var records []byte
	for _, slot := range change.Slots {
		if s.owners[slot] != s.header.Shard || change.Owner == s.header.Shard {
			continue
		}
		for record := range s.tables[protocol.TableAccounts].Records(getSlotPrefix(slot)) {
			key, _ := protocol.ParseAccountRecord(record)
			if _, isKnown := s.tables[protocol.TablePayees].Get(key[:]); !isKnown {
				records = append(records, key[:]...)
			}
		}
	}
	s.putRecords(protocol.TablePayees, records)
}
