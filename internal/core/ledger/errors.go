package ledger

import "errors"

// Reasons why a transfer cannot enter a block. None is recorded, and none costs a fee.
var (
	ErrDuplicate       = errors.New("payer and transfer id already have an outcome")
	ErrExpired         = errors.New("the execution window has passed")
	ErrAnchorAhead     = errors.New("anchor_time is after block time")
	ErrChargeTooHigh   = errors.New("the charge exceeds max_charge")
	ErrPayeeUnproved   = errors.New("no proof shows whether a payee exists")
	ErrWitnessAhead    = errors.New("the proof of a payee is of a later root block")
	ErrUnusableWitness = errors.New("the proof of a payee does not match the root chain")
	ErrUnknownPayer    = errors.New("payer account does not exist")
	ErrFeeNotCovered   = errors.New("payer balance does not cover the fee")
	ErrInvalidDeposit  = errors.New("a deposit must be one payment of exactly the bond")
	ErrDestinationBusy = errors.New("payee's shard is not accepting credits")
	ErrBlockFull       = errors.New("block is full")
	ErrSlotFrozen      = errors.New("slot of the payer or of a payee is moving to another shard")
)

// errNewPayee is a cause of ErrChargeTooHigh.
var errNewPayee = errors.New("the new account of")

// Errors that wrap every refusal of a peer's data.
var (
	ErrInvalidBlock = errors.New("invalid shard block")
	ErrInvalidChunk = errors.New("invalid snapshot chunk")
)

// IsBusy reports whether err is backpressure: the same transfer can be admitted once load drops.
func IsBusy(err error) bool {
	return errors.Is(err, ErrDestinationBusy) || errors.Is(err, ErrBlockFull) || errors.Is(err, ErrSlotFrozen)
}

// IsPremature reports whether err can end with a later root block: by its time, a credit, a new hold, or the decision on a staged one.
func IsPremature(err error) bool {
	return errors.Is(err, ErrAnchorAhead) || errors.Is(err, ErrCreditUndecided) || errors.Is(err, ErrUnknownPayer) || errors.Is(err, ErrFeeNotCovered) ||
		errors.Is(err, errNewPayee) || errors.Is(err, ErrUnknownHold)
}

// IsAwaitingWitness reports whether err can end with new proofs of the payees.
func IsAwaitingWitness(err error) bool {
	return errors.Is(err, ErrPayeeUnproved) || errors.Is(err, ErrWitnessAhead) || errors.Is(err, ErrUnusableWitness)
}
