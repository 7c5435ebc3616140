package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/protocol"
)

// Errors of an order for which the call has signed nothing. ErrFeeNotCovered and a ChargeError of PayOrder also prove that the order
// had not executed when the call began. The transfer of another call can still be pending.
var (
	ErrInvalidOrder  = errors.New("invalid order")
	ErrFeeNotCovered = errors.New("the payer cannot pay the fees")
)

// ErrOrderCanceled reports a debit with the id Order.CanceledBy. It comes with ErrOutcomeUnknown.
var ErrOrderCanceled = errors.New("the order is canceled")

// Order is a set of payments that executes at most once for its payer and name, however often and wherever it is repeated.
type Order struct {
	// Name is the idempotency key, such as an invoice number.
	Name string
	// ID replaces ComputeOrderID(Name) if it is not zero.
	ID protocol.TransferID
	// CreatedAt is optional. It states that the order was not signed before that time, so that earlier debits need no check.
	// Store it with the order: a repetition with the current time pays again.
	CreatedAt time.Time
	// IsNew states that the key is random, and that this call is its first use. No debit then needs a check.
	IsNew bool

	Payments  []protocol.Payment
	Reference []byte
	// MaxCharge limits fees and account prices. The default is the fees alone. The transfer allows only what the payees need.
	MaxCharge protocol.Amount
	// HasMaxCharge makes a MaxCharge of 0 a limit too.
	HasMaxCharge bool
	// CanceledBy is optional. Once the payer has a debit with that id, each transfer of this order has an anchor of at most that
	// debit's block time, and so cannot execute more than protocol.ExecutionWindow after it.
	CanceledBy protocol.TransferID
}

// OrderResult is the client's knowledge of one order. Transfer is the one that has executed, or else the last that the
// call has sent, or nil.
type OrderResult struct {
	Receipt
	DebitIndex protocol.DebitIndex // Of the execution.
	Timestamp  protocol.Timestamp  // Its block time.
	// IsRepeat is set if another call has signed Transfer. Calls that share the state of one account proof, which can be
	// Options.MaxAge old, can sign the same bytes, and then none is a repeat.
	IsRepeat bool
}

// Debit is a final execution of one of a payer's transfers.
type Debit = orders.Debit

// UncheckedOrderError reports that missing debits may hold the order. It matches ErrOutcomeUnknown.
type UncheckedOrderError struct {
	FirstMissing, LastMissing protocol.DebitIndex // The latest gap.
	Cause                     error
}

func (e *UncheckedOrderError) Error() string {
	return fmt.Sprintf("the order may be among the payer's debits %d to %d, which are unavailable; use a gateway that has them, "+
		"or state the order's creation time if it is later than they are: %v", e.FirstMissing, e.LastMissing, e.Cause)
}

func (e *UncheckedOrderError) Unwrap() []error { return []error{ErrOutcomeUnknown, e.Cause} }

// ComputeOrderID returns the transfer id of the order with name.
func ComputeOrderID(name string) protocol.TransferID { return orders.ComputeID(name) }

// buildTransfer returns the order's transfer without an anchor, a charge and a signature.
func (o *Order) buildTransfer(network protocol.NetworkID, payer protocol.Address) (*protocol.Transfer, error) {
	transfer := &protocol.Transfer{Network: network, Payer: payer, ID: o.ID, Reference: slices.Clone(o.Reference), Payments: slices.Clone(o.Payments)}
	if o.ID == (protocol.TransferID{}) {
		if o.Name == "" || !utf8.ValidString(o.Name) {
			return nil, fmt.Errorf("%w: the name is %q, expected UTF-8 text that is not empty", ErrInvalidOrder, o.Name)
		}
		transfer.ID = ComputeOrderID(o.Name)
	}
	if err := transfer.Validate(network); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidOrder, err)
	}
	return transfer, nil
}

// getEarliestTime returns the lowest block time at which an order that was created at createdAt can have executed. blockTime
// is a proved one.
func getEarliestTime(genesis *protocol.Genesis, createdAt time.Time, blockTime protocol.Timestamp) (protocol.Timestamp, error) {
	if createdAt.IsZero() {
		return 0, nil
	}
	timestamp := protocol.Timestamp(max(createdAt.UnixMilli(), 0))
	if !orders.IsCreationTimeValid(timestamp, protocol.NewTimestamp(time.Now()), blockTime) {
		return 0, fmt.Errorf("%w: the creation time %s is in the future", ErrInvalidOrder, createdAt.Format(time.RFC3339))
	}
	if timestamp < genesis.GetKeyedSince() {
		return 0, fmt.Errorf("%w: the creation time %s precedes the upgrade of %s, before which payments had no keys; "+
			"check the old network's history for the payment, and state a later creation time if it is unpaid",
			ErrInvalidOrder, createdAt.Format(time.RFC3339), genesis.Timestamp.Time().Format(time.RFC3339))
	}
	return orders.GetEarliestTime(timestamp), nil
}

// isSameOrder compares what the payees get. The anchor, the charge and the network differ between repetitions.
func isSameOrder(a, b *protocol.Transfer) bool {
	return a.GetKind() == b.GetKind() && slices.Equal(a.Payments, b.Payments) && bytes.Equal(a.Reference, b.Reference)
}
