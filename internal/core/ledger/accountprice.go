package ledger

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// Every account that a payer can create costs Parameters.AccountPrice, paid or locked for good:
//
//   - No debit leaves less than the price in an account, so a payment of at least the price covers the
//     account that it may create.
//   - A smaller payment to a new payee costs its payer the price, which goes to the treasury. A payee is new
//     unless it has an account or a settled credit, or the shard remembers that it has charged for it.
//
// Credits arrive whole either way (S8).

// maxPartitionPayees bounds each of the 16 partitions of protocol.TablePayees, and so the table to 5 MiB.
const maxPartitionPayees = 16384

// getSpendableBalance returns the part of the payer's balance that debits may take, and whether the account exists.
func (t *transferSet) getSpendableBalance(payer *account) (protocol.Amount, bool) {
	balance, exists := t.balances.getBalance(payer)
	return t.parent.config.Parameters.GetSpendableAmount(balance - t.getHeldAmount(payer)), exists
}

func (s *State) isBelowAccountPrice(payment protocol.Payment) bool {
	return payment.Amount < s.config.Parameters.AccountPrice && !payment.IsDeposit()
}

// listUnknownPayees returns the distinct payees that get less than the account price from transfer, and for which the
// state has neither an account nor a record in protocol.TablePayees.
func (t *transferSet) listUnknownPayees(transfer *loadedTransfer) (payees []*account) {
	for index, payee := range transfer.payees {
		if t.parent.isBelowAccountPrice(transfer.Payments[index]) && !t.isKnownPayee(payee) && !slices.Contains(payees, payee) {
			payees = append(payees, payee)
		}
	}
	return payees
}

func (t *transferSet) isKnownPayee(payee *account) bool {
	if _, exists := t.balances.getBalance(payee); exists || payee.isRemembered {
		return true
	}
	payee.isRemembered = t.parent.hasPayeeRecord(payee.key)
	return payee.isRemembered
}

// needsProof takes an unknown payee. The state lacks the accounts of other shards, and a staged credit may have settled
// after the block's root height.
func (t *transferSet) needsProof(payee *account) bool {
	return payee.owner != t.parent.header.Shard || t.hasStagedCredit(payee)
}

// selectNewPayees returns those of unknownPayees that cost the account price, and an error for one that lacks a proof.
func (t *transferSet) selectNewPayees(view RootView, transfer *loadedTransfer, unknownPayees []*account) (newPayees []*account, err error) {
	for _, payee := range unknownPayees {
		switch proof := transfer.Witness.FindProof(payee.address); {
		case proof == nil && t.needsProof(payee):
			if err == nil {
				err = t.requireLeaf(view, transfer, payee)
			}
		case proof == nil || !proof.Exists:
			newPayees = append(newPayees, payee)
		}
	}
	return newPayees, err
}

// newDebit returns the debit of transfer if it commits, or ErrChargeTooHigh.
func (t *transferSet) newDebit(transfer *protocol.Transfer, newPayees []*account) (protocol.Debit, error) {
	parameters := &t.parent.config.Parameters
	debit := protocol.Debit{
		Result: protocol.ResultCommitted, Fee: parameters.GetFees(len(transfer.Payments)),
		AccountPrice: parameters.AccountPrice * protocol.Amount(len(newPayees)),
	}
	if debit.GetCharge() <= transfer.MaxCharge {
		return debit, nil
	}
	cause := fmt.Sprintf("max_charge is %d, expected at least %d", transfer.MaxCharge, debit.GetCharge())
	switch len(newPayees) {
	case 0:
		return debit, fmt.Errorf("%w: %s for the fees", ErrChargeTooHigh, cause)
	case 1:
		return debit, fmt.Errorf("%w: %s: %d in fees and %d for %w %s", ErrChargeTooHigh, cause, debit.Fee, debit.AccountPrice, errNewPayee, newPayees[0].address)
	}
	return debit, fmt.Errorf("%w: %s: %d in fees and %d for %w %s and %d more",
		ErrChargeTooHigh, cause, debit.Fee, debit.AccountPrice, errNewPayee, newPayees[0].address, len(newPayees)-1)
}

// rememberPayees takes the unknown payees of a committed transfer, each of which exists or is now paid for.
func (t *transferSet) rememberPayees(payees []*account) {
	for _, payee := range payees {
		if payee.isRemembered = true; payee.owner != t.parent.header.Shard {
			t.payeeRecords = append(t.payeeRecords, payee.key[:]...)
		}
	}
}

// putPayees adds records to protocol.TablePayees in a State under construction, and empties each partition that
// overflows. A forgotten payee costs only another proof.
func (s *State) putPayees(records []byte) {
	s.putRecords(protocol.TablePayees, records)
	table, layout := &s.tables[protocol.TablePayees], protocol.TablePayees.GetLayout()
	for record := range slices.Chunk(records, layout.RecordSize) {
		if partition := (trie.Prefix{Key: record, BitCount: layout.PartitionBits}); table.CountRecords(partition) > maxPartitionPayees {
			*table = table.DeleteFunc(partition, func(string) bool { return true })
		}
	}
}
