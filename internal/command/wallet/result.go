package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// ErrNotPaid reports that the requested payment was not made.
var ErrNotPaid = errors.New("nothing was paid")

// statusLost is the Result.Status after ErrPaymentLost.
const statusLost = "lost"

// Result is what is known about a payment.
type Result struct {
	// Status is settled, committed, rejected, expired or lost if IsFinal, and otherwise unknown.
	Status  string `json:"status"`
	IsFinal bool   `json:"final"`
	Reason  string `json:"reason,omitempty"`

	ID         protocol.TransferID `json:"id"`
	Payer      protocol.Address    `json:"payer"`
	Amount     protocol.Amount     `json:"amount"`
	ValidUntil protocol.Timestamp  `json:"valid_until_ms"`
	RootHeight protocol.RootHeight `json:"root_height,omitempty"`
	Tokens     []protocol.Token    `json:"tokens,omitempty"`

	Name string `json:"idempotency_key"`
	// IsRepeat tells that another command signed the transfer.
	IsRepeat bool `json:"repeated"`
	// MaxCharge is the signed limit of the fee and the account price. A transfer from before format 4 has none.
	MaxCharge *protocol.Amount `json:"max_charge,omitempty"`

	// EncodedTransfer is what a proof of the payment holds.
	EncodedTransfer []byte `json:"-"`

	isChargeExact bool
	prove         func(context.Context) (*client.PaymentProof, error)
}

// isChargeExact reports whether paid has cost its MaxCharge. The rules are from before and after the call of PayOrder, so only a
// transfer of that call is known to have executed between them.
func isChargeExact(paid client.OrderResult, earlierRules, laterRules protocol.RuleSet) bool {
	return paid.Transfer.MaxCharge == 0 || !paid.IsRepeat && earlierRules == laterRules && paid.Transfer.MaxCharge == earlierRules.Fee
}

// newResult interprets the return values of client.Payer.PayOrder, which has a transfer.
func newResult(paid client.OrderResult, payErr error, isChargeExact bool) *Result {
	transfer := paid.Transfer
	result := &Result{ID: transfer.ID, Payer: transfer.Payer, Amount: transfer.Total(), ValidUntil: transfer.GetValidUntil(), MaxCharge: new(transfer.MaxCharge)}
	result.EncodedTransfer = codec.Encode(transfer)
	switch paid.Status {
	case client.StatusSettled, client.StatusCommitted, client.StatusRejected:
		result.Status, result.IsFinal, result.Reason, result.IsRepeat = paid.Status.String(), true, paid.Reason, paid.IsRepeat
		result.RootHeight, result.Tokens, result.isChargeExact = paid.RootHeight, paid.Tokens, isChargeExact
	default:
		result.Status, result.Reason = client.StatusUnknown.String(), payErr.Error()
	}
	return result
}

// newRecordedResult interprets the return values of payerrecord.Payment.GetStatus. It has no tokens, because a read would wait
// for the heights of the stopped network.
func newRecordedResult(transfer *legacy.Transfer, status client.Status, cause error) *Result {
	result := &Result{
		Status: status.String(), IsFinal: status != client.StatusUnknown, IsRepeat: true,
		ID: transfer.ID, Payer: transfer.Payer, Amount: transfer.Payments[0].Amount, ValidUntil: transfer.ValidUntil, EncodedTransfer: codec.Encode(transfer),
	}
	switch {
	case errors.Is(cause, ErrPaymentLost):
		result.Status, result.Reason = statusLost, cause.Error()
	case cause != nil:
		result.Reason = cause.Error()
	case status == client.StatusCommitted:
		result.Status = client.StatusSettled.String() // A migration applies every credit.
	default:
		result.Reason = "the transfer was signed before the network's migration; to pay again, use another name"
	}
	return result
}

// ProvePayment returns the proof of a result that is paid.
func (r *Result) ProvePayment(ctx context.Context) (*client.PaymentProof, error) { return r.prove(ctx) }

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
	if r.isChargeExact {
		text += fmt.Sprintf("Charge: %d\n", *r.MaxCharge)
	} else if r.MaxCharge != nil {
		text += fmt.Sprintf("Charge: at most %d\n", *r.MaxCharge)
	}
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
