package wallet

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/protocol"
)

// ErrNotPaid reports that the requested payment was not made, and never will be.
var ErrNotPaid = errors.New("nothing was paid")

// Result is what is known about a payment.
type Result struct {
	// Status is settled, committed, rejected or expired if IsFinal, and otherwise unknown.
	Status  string `json:"status"`
	IsFinal bool   `json:"final"`
	Reason  string `json:"reason,omitempty"`

	ID         protocol.TransferID `json:"id"`
	Payer      protocol.Address    `json:"payer"`
	Amount     protocol.Amount     `json:"amount"`
	ValidUntil protocol.Timestamp  `json:"valid_until_ms"`
	RootHeight protocol.RootHeight `json:"root_height,omitempty"`
	Tokens     []protocol.Token    `json:"tokens,omitempty"`
}

// newResult interprets the return values of client.SubmitAndWait.
func newResult(receipt client.Receipt, waitErr error) *Result {
	transfer := receipt.Transfer
	result := &Result{ID: transfer.ID, Payer: transfer.Payer, Amount: transfer.Total(), ValidUntil: transfer.GetValidUntil()}
	switch receipt.Status {
	case client.StatusSettled, client.StatusCommitted, client.StatusRejected, client.StatusExpired:
		result.Status, result.IsFinal, result.Reason = receipt.Status.String(), true, receipt.Reason
		result.RootHeight, result.Tokens = receipt.RootHeight, receipt.Tokens
	default:
		result.Status, result.Reason = client.StatusUnknown.String(), waitErr.Error()
	}
	return result
}

// CheckPaid returns nil if the payment is irrevocable, and otherwise ErrNotPaid or client.ErrOutcomeUnknown.
func (r *Result) CheckPaid() error {
	switch {
	case !r.IsFinal:
		return client.ErrOutcomeUnknown
	case r.Status == client.StatusSettled.String() || r.Status == client.StatusCommitted.String():
		return nil
	}
	return fmt.Errorf("%w: the transfer is %s: %s", ErrNotPaid, r.Status, r.Reason)
}

// WriteText writes the result for a terminal.
func (r *Result) WriteText(writer io.Writer) error {
	text := fmt.Sprintf("Status: %s\nAmount: %d\nTransfer id: %s\n", r.Status, r.Amount, r.ID)
	if r.Reason != "" {
		text += fmt.Sprintf("Reason: %s\n", r.Reason)
	}
	if len(r.Tokens) > 0 {
		tokens := make([]string, len(r.Tokens))
		for index, token := range r.Tokens {
			tokens[index] = token.String()
		}
		text += fmt.Sprintf("Read tokens: %s\n", strings.Join(tokens, ","))
	}
	if r.Status == client.StatusCommitted.String() {
		text += "The payment is irrevocable. The payee's committee has yet to apply the credit.\n"
	}
	_, err := io.WriteString(writer, text)
	return err
}
