package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// Reasons why a capture or a void cannot enter a block. Anyone can sign one for a hold that does not exist, so neither
// is recorded.
var (
	ErrUnknownHold  = errors.New("the hold is not open")
	ErrHoldExceeded = errors.New("the capture exceeds the hold")
)

// holdChanges holds the records of protocol.TableHolds that one block has changed. The zero value is ready.
type holdChanges struct {
	records map[protocol.HoldKey]protocol.HoldRecord
}

func (h *holdChanges) getRecord(parent *State, key protocol.HoldKey) protocol.HoldRecord {
	if record, isChanged := h.records[key]; isChanged {
		return record
	}
	return parent.getHoldRecord(key)
}

// setRecord replaces the record of a hold, and returns the payer's new held sum.
func (h *holdChanges) setRecord(parent *State, key protocol.HoldKey, record protocol.HoldRecord) protocol.Amount {
	if h.records == nil {
		h.records = make(map[protocol.HoldKey]protocol.HoldRecord)
	}
	sum := h.getRecord(parent, key.GetSumKey()).Remaining - h.getRecord(parent, key).GetHeldAmount() + record.GetHeldAmount()
	h.records[key], h.records[key.GetSumKey()] = record, protocol.HoldRecord{Remaining: sum}
	return sum
}

// putRecords writes the changes to a State under construction. A closed hold stays as a zero record until the sweep,
// because a deletion would rewrite its whole slot.
func (h *holdChanges) putRecords(s *State) {
	if len(h.records) > 0 {
		s.putRecords(protocol.TableHolds, encodeHoldRecords(h.records))
	}
}

// encodeHoldRecords concatenates records in key order.
func encodeHoldRecords(records map[protocol.HoldKey]protocol.HoldRecord) (encoded []byte) {
	for _, key := range slices.SortedFunc(maps.Keys(records), func(a, b protocol.HoldKey) int { return bytes.Compare(a[:], b[:]) }) {
		encoded = protocol.AppendHoldRecord(encoded, key, records[key])
	}
	return encoded
}

func (s *State) getHoldRecord(key protocol.HoldKey) protocol.HoldRecord {
	record, _ := s.tables[protocol.TableHolds].Get(key[:])
	return protocol.ParseHoldRecord(record)
}

// GetHold returns the record of payer's hold, or with the zero hash that of payer's held sum.
func (s *State) GetHold(payer protocol.Address, holdHash protocol.Hash) protocol.HoldRecord {
	return s.getHoldRecord(protocol.NewHoldKey(payer.AccountKey(), holdHash))
}

// ProveHold proves the result of GetHold against the summary of ProveBalance.
func (s *State) ProveHold(payer protocol.Address, holdHash protocol.Hash) trie.Proof {
	key := protocol.NewHoldKey(payer.AccountKey(), holdHash)
	return s.tables[protocol.TableHolds].ProveKey(key[:])
}

// HasHolds returns protocol.Account.HasHolds of payer.
func (s *State) HasHolds(payer protocol.Address) bool {
	key := payer.AccountKey()
	record, found := s.tables[protocol.TableAccounts].Get(key[:])
	if !found {
		return false
	}
	_, account := protocol.ParseAccountRecord(record)
	return account.HasHolds
}

// getHeldAmount returns the part of the payer's balance that its holds reserve.
func (t *transferSet) getHeldAmount(payer *account) protocol.Amount {
	if !payer.hasHolds || payer.owner != t.parent.header.Shard {
		return 0
	}
	return t.holds.getRecord(t.parent, protocol.NewHoldKey(payer.key, protocol.Hash{})).Remaining
}

// applyHoldTransfer is applyTransfer for a transfer with a protocol.HoldAction, once checkTransfer has accepted it.
func (t *transferSet) applyHoldTransfer(view RootView, loaded *loadedTransfer) error {
	witnessErr := checkWitness(view, loaded.Transfer)
	if witnessErr != nil && !errors.Is(witnessErr, ErrWitnessAhead) {
		return witnessErr
	}
	key := protocol.NewHoldKey(loaded.payer.key, loaded.Hold.Terms.Hash())
	if loaded.Hold.Kind == protocol.KindOpen {
		return t.openHold(loaded, key)
	}
	if _, exists := t.balances.getBalance(loaded.payer); !exists { // During a move, the table also has copies.
		return fmt.Errorf("%w: %s in shard %d", ErrUnknownPayer, loaded.Payer, t.parent.header.Shard)
	}
	record := t.holds.getRecord(t.parent, key)
	if !record.IsOpen() {
		return ErrUnknownHold
	}
	if loaded.Hold.Kind == protocol.KindVoid { // It is free: each one removes a record that a fee has paid for.
		t.recordHold(loaded, key, protocol.HoldRecord{}, protocol.Debit{})
		return nil
	}
	unknownPayees := t.listUnknownPayees(loaded)
	newPayees, proofErr := t.selectNewPayees(view, loaded, unknownPayees)
	debit, chargeErr := t.newDebit(loaded.Transfer, newPayees)
	record, holdErr := captureFunds(record, loaded.Transfer, debit.GetCharge())
	if err := cmp.Or(proofErr, chargeErr, holdErr, t.checkPayees(view, loaded), witnessErr); err != nil {
		return err
	}
	t.rememberPayees(unknownPayees)
	t.recordHold(loaded, key, record, debit)
	return nil
}

// captureFunds returns record after the payments and the charge of capture (S30).
func captureFunds(record protocol.HoldRecord, capture *protocol.Transfer, charge protocol.Amount) (protocol.HoldRecord, error) {
	action, total, excessCharge := capture.Hold, capture.Total(), record.GetExcessCharge(charge)
	if limit := record.GetCaptureLimit(&action.Terms, action.MaxCaptured, charge); total > limit {
		return record, fmt.Errorf("%w: its payments total %d, expected at most %d after captures of %d",
			ErrHoldExceeded, total, limit, action.Terms.Amount-record.Remaining)
	}
	record.Remaining, record.ChargeReserve = record.Remaining-total-excessCharge, record.ChargeReserve-(charge-excessCharge)
	if action.IsFinal || !record.IsOpen() {
		return protocol.HoldRecord{}, nil
	}
	return record, nil
}

// openHold costs one fee, and reserves the amount, the charge reserve and the deposit. It is funded, rejected or left
// out exactly as a payment of that sum is.
func (t *transferSet) openHold(loaded *loadedTransfer, key protocol.HoldKey) error {
	terms, parameters := &loaded.Hold.Terms, &t.parent.config.Parameters
	record := protocol.HoldRecord{Remaining: terms.Amount, ChargeReserve: terms.ChargeReserve, Deposit: parameters.AccountPrice, Deadline: terms.Expiry}
	debit := protocol.Debit{Fee: parameters.Fee}
	isFunded := func(balance protocol.Amount) bool { // The sum of all four could overflow.
		return debit.Fee <= balance && record.Deposit <= balance-debit.Fee && terms.Amount+terms.ChargeReserve <= balance-debit.Fee-record.Deposit
	}
	balance, exists := t.getSpendableBalance(loaded.payer)
	stagedBalance, hasStaged := t.getStagedBalance(loaded.payer)
	switch canPayFee := exists && balance >= debit.Fee; {
	case !canPayFee && hasStaged && stagedBalance >= debit.Fee, !isFunded(balance) && isFunded(stagedBalance):
		return ErrCreditUndecided
	case !exists:
		return fmt.Errorf("%w: %s in shard %d", ErrUnknownPayer, loaded.Payer, t.parent.header.Shard)
	case !canPayFee:
		return fmt.Errorf("%w: spendable balance is %d, fee is %d", ErrFeeNotCovered, balance, debit.Fee)
	case t.holds.getRecord(t.parent, key).IsOpen(): // A genesis carries holds, but not the replay records of their opens.
		return fmt.Errorf("%w: the hold is open already", protocol.ErrInvalidHold)
	case debit.Fee > loaded.MaxCharge:
		return fmt.Errorf("%w: max_charge is %d, expected at least %d for the fee", ErrChargeTooHigh, loaded.MaxCharge, debit.Fee)
	case !isFunded(balance):
		debit.Result, record = protocol.ResultInsufficientFunds, protocol.HoldRecord{}
	}
	t.recordHold(loaded, key, record, debit)
	return nil
}

// recordHold stores the new record of a transfer's hold, and applies its payments and its debit.
func (t *transferSet) recordHold(loaded *loadedTransfer, key protocol.HoldKey, record protocol.HoldRecord, debit protocol.Debit) {
	loaded.payer.hasHolds = t.holds.setRecord(t.parent, key, record) > 0
	t.recordDebit(loaded, debit, t.applyPayments(loaded))
}

// addClosedHolds returns target, the source's records of protocol.TableHolds in slots, with a zero record for each
// hold that s has imported and the source has since deleted. An import can only write records.
func (s *State) addClosedHolds(slots []protocol.Slot, target []byte) []byte {
	records := make(map[protocol.HoldKey]protocol.HoldRecord)
	for _, slot := range slots {
		for record := range s.tables[protocol.TableHolds].Records(getSlotPrefix(slot)) {
			records[protocol.GetHoldKey(record)] = protocol.HoldRecord{}
		}
	}
	for record := range slices.Chunk(target, protocol.TableHolds.GetLayout().RecordSize) {
		records[protocol.HoldKey(record)] = protocol.ParseHoldRecord(string(record))
	}
	return encodeHoldRecords(records)
}

// isClosedHold reports whether record stands for an absent one, and so does not count in the digest of its slot.
func isClosedHold(table protocol.Table, record string) bool {
	return table == protocol.TableHolds && !protocol.ParseHoldRecord(record).IsOpen()
}
