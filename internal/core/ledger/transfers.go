package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

// transferSet admits and applies the transfers of one block, in order.
type transferSet struct {
	parent   *State
	now      protocol.Timestamp
	staged   *stagedIndex
	balances *balanceChanges
	holds    holdChanges

	keys          map[protocol.ReplayKey]struct{}
	outcomes      []protocol.Outcome
	debits        []protocol.Debit
	replayRecords []byte
	payeeRecords  []byte
	assumed       []assumedPayee
	rateLimit     int // transfers that the block may hold
	weight        int
	fees          protocol.Amount
	depositors    []protocol.Address
	addresses     []protocol.Address // the payer and payees of each transfer of one group
}

// loadedTransfer is a transfer with its hashes and with what the parent state holds for it.
type loadedTransfer struct {
	*protocol.Transfer
	key       protocol.TransferKey
	bodyHash  protocol.Hash
	replayKey protocol.ReplayKey
	isKeyUsed bool // the replay table has key
	payer     *account
	payees    []*account
}

// resetTransfers prepares t, which may be the zero value, for a block. outcomes and debits are empty, and their capacity is
// the expected number of transfers.
func (t *transferSet) resetTransfers(balances *balanceChanges, now protocol.Timestamp, outcomes []protocol.Outcome, debits []protocol.Debit) {
	sizeHint := cap(outcomes)
	if t.keys == nil {
		t.keys = make(map[protocol.ReplayKey]struct{}, sizeHint)
	}
	clear(t.keys)
	*t = transferSet{
		parent:        balances.parent,
		staged:        balances.parent.staged,
		now:           now,
		balances:      balances,
		rateLimit:     balances.parent.GetTransferLimit(now),
		keys:          t.keys,
		outcomes:      outcomes,
		debits:        debits,
		replayRecords: slices.Grow(t.replayRecords[:0], sizeHint*protocol.TableReplay.GetLayout().RecordSize),
		addresses:     t.addresses,
	}
}

// releaseState keeps recycled buffers from retaining a state or its outcomes.
func (t *transferSet) releaseState() {
	t.parent, t.balances.parent, t.outcomes, t.debits = nil, nil, nil, nil
}

// applyTransfers calls applyTransfer for each transfer, and splits them by its result.
func (t *transferSet) applyTransfers(
	view RootView, transfers []*protocol.Transfer, bodyHashes []protocol.Hash,
) (applied []*protocol.Transfer, exclusions []Exclusion) {
	loaded := make([]loadedTransfer, min(len(transfers), trie.MaxLookupKeys))
	for group := range slices.Chunk(transfers, trie.MaxLookupKeys) {
		t.loadTransfers(loaded, group)
		for index, transfer := range group {
			loaded[index].bodyHash, bodyHashes = bodyHashes[0], bodyHashes[1:]
			if err := t.applyTransfer(view, &loaded[index]); err != nil {
				exclusions = append(exclusions, Exclusion{Transfer: transfer, Err: err})
			} else {
				applied = append(slices.Grow(applied, 1+len(bodyHashes)), transfer)
			}
		}
	}
	return applied, exclusions
}

// loadTransfers fills loaded, except for bodyHash, from at most trie.MaxLookupKeys transfers.
func (t *transferSet) loadTransfers(loaded []loadedTransfer, transfers []*protocol.Transfer) {
	t.addresses = slices.Grow(t.addresses[:0], 2*len(transfers))
	crypto.WithBatchHasher(func(hasher *crypto.BatchHasher) {
		for index, transfer := range transfers {
			t.addresses = append(t.addresses, transfer.Payer)
			for _, payment := range transfer.Payments {
				t.addresses = append(t.addresses, payment.Payee)
			}
			loaded[index] = loadedTransfer{Transfer: transfer}
			transfer.QueueKey(hasher, &loaded[index].key)
		}
	})
	accounts := t.balances.loadAccounts(len(t.addresses), func(index int) *protocol.Address { return &t.addresses[index] })
	var keys [trie.MaxLookupKeys][]byte
	var records [trie.MaxLookupKeys]string
	for index := range transfers {
		transfer := &loaded[index]
		end := 1 + len(transfer.Payments)
		transfer.payer, transfer.payees, accounts = accounts[0], accounts[1:end], accounts[end:]
		transfer.replayKey = protocol.NewReplayKey(transfer.payer.key.Slot(), transfer.key)
		keys[index] = transfer.replayKey[:]
	}
	t.parent.tables[protocol.TableReplay].GetAll(keys[:len(transfers)], records[:])
	for index := range transfers {
		loaded[index].isKeyUsed = records[index] != ""
	}
}

// applyTransfer records an outcome for transfer, or returns why it is inadmissible and changes
// nothing. view is nil for a block that Validate has accepted or that is final.
func (t *transferSet) applyTransfer(view RootView, loaded *loadedTransfer) error {
	transfer, payer := loaded.Transfer, loaded.payer
	if err := t.checkTransfer(loaded); err != nil {
		return err
	}
	if transfer.Hold != nil {
		return t.applyHoldTransfer(view, loaded)
	}
	witnessErr := checkWitness(view, transfer)
	if witnessErr != nil && !errors.Is(witnessErr, ErrWitnessAhead) {
		return witnessErr
	}
	balance, exists := t.getSpendableBalance(payer)
	stagedBalance, hasStaged := balance, false // With the staged credits, which only an unfunded transfer looks up.
	unknownPayees := t.listUnknownPayees(loaded)
	newPayees, proofErr := t.selectNewPayees(view, loaded, unknownPayees)
	isFunded := t.coversCost(balance, transfer, len(newPayees))
	if !isFunded {
		stagedBalance, hasStaged = t.getStagedBalance(payer)
	}
	payeeCount, feePerPayee := protocol.Amount(len(transfer.Payments)), t.parent.config.Parameters.Fee
	switch canPayFee := exists && t.coversFee(balance, transfer); {
	case !canPayFee && hasStaged && t.coversFee(stagedBalance, transfer),
		!isFunded && t.coversCost(stagedBalance, transfer, len(newPayees)-t.countStagedPayees(newPayees)):
		return ErrCreditUndecided
	case !exists:
		return fmt.Errorf("%w: %s in shard %d", ErrUnknownPayer, transfer.Payer, t.parent.header.Shard)
	case !canPayFee:
		return fmt.Errorf("%w: spendable balance is %d, fee is %d for each of %d payees; an account keeps its held funds and the account price of %d",
			ErrFeeNotCovered, balance, feePerPayee, payeeCount, t.parent.config.Parameters.AccountPrice)
	}
	debit, chargeErr := t.newDebit(transfer, newPayees)
	if err := cmp.Or(t.checkPayees(view, loaded), proofErr, chargeErr, witnessErr); err != nil {
		return err
	}
	if !isFunded {
		t.recordDebit(loaded, protocol.Debit{Result: protocol.ResultInsufficientFunds, Fee: debit.Fee}, 0)
		return nil
	}
	t.rememberPayees(unknownPayees)
	t.recordDebit(loaded, debit, t.applyPayments(loaded))
	return nil
}

// applyPayments moves the amounts of a funded transfer, and returns its protocol.Outcome.DestinationMask.
func (t *transferSet) applyPayments(transfer *loadedTransfer) (destinationMask uint64) {
	for index, payee := range transfer.payees {
		payment := &transfer.Payments[index]
		t.balances.addDelta(transfer.payer, -payment.Amount)
		if payment.IsDeposit() {
			t.depositors = append(t.depositors, transfer.Payer)
			continue
		}
		t.balances.addDelta(payee, payment.Amount)
		if payee.owner != transfer.payer.owner {
			destinationMask |= protocol.GetDestinationBit(payee.owner)
		}
	}
	return destinationMask
}

// recordDebit numbers debit, takes its charge from the payer, and adds the outcome to the block and to the replay table.
func (t *transferSet) recordDebit(transfer *loadedTransfer, debit protocol.Debit, destinationMask uint64) {
	transfer.payer.debitCount++
	debit.Index = transfer.payer.debitCount
	t.balances.addDelta(transfer.payer, -debit.GetCharge())
	t.fees += debit.GetCharge()
	t.weight += transfer.GetWeight()
	t.keys[transfer.replayKey] = struct{}{}
	t.debits = append(t.debits, debit)
	t.outcomes = append(t.outcomes, protocol.Outcome{
		Key: transfer.key, BodyHash: transfer.bodyHash, Result: debit.Result, Timestamp: t.now,
		AnchorTime: transfer.AnchorTime, DebitIndex: debit.Index, DestinationMask: destinationMask,
	})
	t.replayRecords = protocol.AppendReplayRecord(t.replayRecords, transfer.payer.key.Slot(), &t.outcomes[len(t.outcomes)-1])
}

func (t *transferSet) coversFee(balance protocol.Amount, transfer *protocol.Transfer) bool {
	return balance/protocol.Amount(len(transfer.Payments)) >= t.parent.config.Parameters.Fee // The product could overflow.
}

// coversCost reports whether a spendable balance pays the fees, the amounts and newPayeeCount account prices.
func (t *transferSet) coversCost(balance protocol.Amount, transfer *protocol.Transfer, newPayeeCount int) bool {
	parameters := &t.parent.config.Parameters
	remainder, total := balance-parameters.Fee*protocol.Amount(len(transfer.Payments)), transfer.Total()
	return t.coversFee(balance, transfer) && total <= remainder && protocol.Amount(newPayeeCount)*parameters.AccountPrice <= remainder-total
}

// checkTransfer applies the rules that depend on no balance and no payee.
func (t *transferSet) checkTransfer(transfer *loadedTransfer) error {
	if err := t.parent.config.validateTransfer(transfer.Transfer); err != nil {
		return err
	}
	_, isInBlock := t.keys[transfer.replayKey]
	switch {
	case transfer.isKeyUsed || isInBlock:
		return ErrDuplicate
	case transfer.GetValidUntil() < t.now:
		return fmt.Errorf("%w: anchor_time %d is over %s before block time %d", ErrExpired, transfer.AnchorTime, protocol.ExecutionWindow, t.now)
	case transfer.AnchorTime > t.now:
		return fmt.Errorf("%w: anchor_time is %d, block time is %d", ErrAnchorAhead, transfer.AnchorTime, t.now)
	case len(t.outcomes) >= t.rateLimit:
		return fmt.Errorf("%w: a shard admits %d transfers per second", ErrBlockFull, MaxTransferRate)
	}
	weight, maxWeight := transfer.GetWeight(), protocol.MaxBlockPayments
	if weight > maxWeight && t.parent.config.ProtocolVersion >= protocol.Version5 {
		maxWeight = protocol.MaxTransferWeight
	}
	if t.weight+weight > maxWeight {
		return fmt.Errorf("%w: the limit is the weight of %d payments", ErrBlockFull, maxWeight)
	}
	return nil
}

// checkPayees checks that every destination can take a credit (S8).
func (t *transferSet) checkPayees(view RootView, transfer *loadedTransfer) error {
	for index, payment := range transfer.Payments {
		if payment.IsDeposit() {
			return t.checkDeposit(view, transfer.Transfer) // A valid deposit is the only payment, and credits no shard.
		}
		if err := t.parent.checkDestinationCapacity(view, transfer.payees[index].owner); err != nil {
			return err
		}
	}
	return nil
}
