package ledger

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/protocol"
)

// transferSet admits and applies the transfers of one block, in order.
type transferSet struct {
	parent   *State
	now      protocol.Timestamp
	balances *balanceChanges

	keys          map[protocol.ReplayKey]struct{}
	outcomes      []protocol.Outcome
	replayRecords []byte
	paymentCount  int
	fees          protocol.Amount
	depositors    []protocol.Address
	payees        []*account // reused for each transfer
}

func newTransferSet(balances *balanceChanges, now protocol.Timestamp, sizeHint int) *transferSet {
	return &transferSet{
		parent:        balances.parent,
		now:           now,
		balances:      balances,
		keys:          make(map[protocol.ReplayKey]struct{}, sizeHint),
		outcomes:      make([]protocol.Outcome, 0, sizeHint),
		replayRecords: make([]byte, 0, sizeHint*protocol.TableReplay.GetLayout().RecordSize),
	}
}

// CheckAdmission returns nil if transfer could be the first of the block after s. It does not verify
// the signature. Insufficient funds are no error: they lead to a recorded rejection. Neither is a
// frozen slot: the transfer waits at the leader until the move ends.
func (s *State) CheckAdmission(view RootView, transfer *protocol.Transfer) error {
	return newTransferSet(newBalanceChanges(s.adoptOwners(view.GetSlotMap(), transfer.Payer), 2), view.GetTimestamp(), 1).applyTransfer(view, transfer, transfer.Key())
}

// checkBackpressure returns an error if the root chain bars new credits for destination.
func (s *State) checkBackpressure(view RootView, destination protocol.ShardID) error {
	if view != nil && destination != s.header.Shard && !view.IsAcceptingCredits(destination) {
		return fmt.Errorf("%w: shard %d is stalled or over its credit backlog", ErrDestinationBusy, destination)
	}
	return nil
}

// applyTransfers calls applyTransfer for each transfer, and splits them by its result.
func (t *transferSet) applyTransfers(view RootView, transfers []*protocol.Transfer) (applied []*protocol.Transfer, exclusions []Exclusion) {
	for _, transfer := range transfers {
		if err := t.applyTransfer(view, transfer, transfer.Key()); err != nil {
			exclusions = append(exclusions, Exclusion{Transfer: transfer, Err: err})
		} else {
			applied = append(applied, transfer)
		}
	}
	return applied, exclusions
}

// applyTransfer records an outcome for transfer, or returns why it is inadmissible and changes
// nothing. A nil view skips checkBackpressure, for a block that Validate has accepted or that is final.
func (t *transferSet) applyTransfer(view RootView, transfer *protocol.Transfer, key protocol.TransferKey) error {
	payer := t.balances.getAccount(transfer.Payer)
	payerSlot := protocol.GetHashSlot(payer.hash)
	if err := t.checkTransfer(transfer, payerSlot, key); err != nil {
		return err
	}
	balance, exists := t.balances.getBalance(payer)
	payeeCount, feePerPayee := protocol.Amount(len(transfer.Payments)), t.parent.config.Parameters.Fee
	if !exists {
		return fmt.Errorf("%w: %s in shard %d", ErrUnknownPayer, transfer.Payer, t.parent.header.Shard)
	}
	if balance/payeeCount < feePerPayee { // The product could overflow.
		return fmt.Errorf("%w: balance is %d, fee is %d for each of %d payees", ErrFeeNotCovered, balance, feePerPayee, payeeCount)
	}
	if err := t.loadPayees(view, transfer); err != nil {
		return err
	}

	fee := feePerPayee * payeeCount
	outcome := protocol.Outcome{
		Key:        key,
		BodyHash:   transfer.BodyHash(),
		Result:     protocol.ResultInsufficientFunds,
		ValidUntil: transfer.ValidUntil,
	}
	t.balances.addDelta(payer, -fee)
	if transfer.Total() <= balance-fee {
		outcome.Result = protocol.ResultCommitted
		for index, payee := range t.payees {
			t.balances.addDelta(payer, -transfer.Payments[index].Amount)
			if transfer.Payments[index].IsDeposit() {
				t.depositors = append(t.depositors, transfer.Payer)
				continue
			}
			t.balances.addDelta(payee, transfer.Payments[index].Amount)
			if payee.owner != payer.owner {
				outcome.DestinationMask |= protocol.GetDestinationBit(payee.owner)
			}
		}
	}
	t.fees += fee
	t.paymentCount += len(transfer.Payments)
	t.keys[protocol.NewReplayKey(payerSlot, key)] = struct{}{}
	t.outcomes = append(t.outcomes, outcome)
	t.replayRecords = protocol.AppendReplayRecord(t.replayRecords, payerSlot, &outcome)
	return nil
}

// checkTransfer applies the rules that depend on no balance and no payee.
func (t *transferSet) checkTransfer(transfer *protocol.Transfer, payerSlot protocol.Slot, key protocol.TransferKey) error {
	if err := transfer.Validate(t.parent.config.Network); err != nil {
		return err
	}
	if err := t.parent.checkReplayTable(payerSlot, key); err != nil {
		return err
	}
	_, isInBlock := t.keys[protocol.NewReplayKey(payerSlot, key)]
	switch {
	case isInBlock:
		return ErrDuplicate
	case transfer.ValidUntil < t.now:
		return fmt.Errorf("%w: valid_until is %d, block time is %d", ErrExpired, transfer.ValidUntil, t.now)
	case transfer.ValidUntil > t.now.Add(protocol.MaxValidity):
		return fmt.Errorf("%w: valid_until %d is over %s after block time %d",
			ErrValidityTooLong, transfer.ValidUntil, protocol.MaxValidity, t.now)
	case t.paymentCount+len(transfer.Payments) > protocol.MaxBlockPayments:
		return fmt.Errorf("%w: the limit is %d payments", ErrBlockFull, protocol.MaxBlockPayments)
	}
	return nil
}

// loadPayees fills t.payees, and checks that every destination can take a credit (S8).
func (t *transferSet) loadPayees(view RootView, transfer *protocol.Transfer) error {
	t.payees = t.payees[:0]
	for _, payment := range transfer.Payments {
		if payment.IsDeposit() {
			if err := t.checkDeposit(transfer); err != nil {
				return err
			}
		}
		payee := t.balances.getAccount(payment.Payee)
		if err := cmp.Or(t.parent.checkOutbox(payee.owner), t.parent.checkBackpressure(view, payee.owner)); err != nil {
			return err
		}
		t.payees = append(t.payees, payee)
	}
	return nil
}
