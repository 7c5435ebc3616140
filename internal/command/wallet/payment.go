// Package wallet owns what "salvora pay" adds to client.Payer: the journal's files, a name for each payment, and the
// continuation of a payment from before a migration. docs/payers.md is its reference.
package wallet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/legacy/payerrecord"
	"github.com/salvora/salvora/protocol"
)

// Wallet is one payer's access to a network.
type Wallet struct {
	Address protocol.Address
	Ledger  *Ledger
	Payer   *client.Payer
	Journal *Journal
	// Records reads what releases of formats 1 to 3 have stored.
	Records *payerrecord.Reader
	// After holds the tokens of the credits that the payer spends.
	After []protocol.Token
}

// Request describes a single payment.
type Request struct {
	// Order has one payment. Its Name is empty if the user has given none.
	Order client.Order
	// RecordPath is the name as the user has typed it, where an earlier release has kept its record.
	RecordPath string
	// IgnoresInterrupted pays although an equal payment without a name was interrupted.
	IgnoresInterrupted bool
	// Refusal, if set, forbids a signature. A payment that has executed still gets its result.
	Refusal error
	// IsPayoutRow recognizes the transfers of a payout with the order's name.
	IsPayoutRow func(protocol.TransferID) bool
	// OnWait is called before a wait of about duration for the transfers of other commands. cause forbids a signature.
	OnWait func(duration time.Duration, cause error)
}

// Payment is a Request that has a name. The caller must Close it.
type Payment struct {
	*Wallet
	order       client.Order
	record      *payerrecord.Payment // From before a migration, or nil.
	refusal     error
	isPayoutRow func(protocol.TransferID) bool
	onWait      func(time.Duration, error)
	startTime   time.Time
	locks       []*os.File
}

// OpenPayment decides the name of request. The error wraps client.ErrOutcomeUnknown if an interrupted command may have made the payment.
func (w *Wallet) OpenPayment(ctx context.Context, request Request) (*Payment, error) {
	p := &Payment{Wallet: w, order: request.Order, refusal: request.Refusal, isPayoutRow: request.IsPayoutRow, onWait: request.OnWait, startTime: time.Now()}
	if p.order.CreatedAt.IsZero() {
		p.order.CreatedAt = parseCreationTime(p.order.Name)
	}
	var err error
	if p.record, err = w.Records.FindPayment(request.RecordPath, p.getContents()); errors.Is(err, payerrecord.ErrOtherPayment) {
		return nil, fmt.Errorf("%w: %w", ErrNotPaid, err)
	}
	if p.record != nil {
		p.order.Name = p.record.GetName(p.order.Name)
	} else if err == nil && !request.IgnoresInterrupted {
		err = p.checkInterrupted(ctx)
	}
	if errors.Is(err, fs.ErrPermission) {
		err = fmt.Errorf("%w\nIt may hold an interrupted payment. Give this user access to it, such as with chown -R, and repeat the command", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: this command sent nothing: %w", client.ErrOutcomeUnknown, err)
	}
	if p.record == nil && !utf8.ValidString(p.order.Name) {
		return nil, fmt.Errorf("%w: the name is %q, expected UTF-8 text", ErrNotPaid, p.order.Name)
	}
	if p.order.Name != "" {
		return p, nil
	}
	if p.refusal != nil {
		return nil, p.refusal
	}
	if err := p.assignName(ctx); err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	return p, nil
}

func (p *Payment) getContents() payerrecord.Contents {
	return payerrecord.Contents{Payment: p.order.Payments[0], Reference: string(p.order.Reference)}
}

func (p *Payment) hashOrder() string { return hashOrder(p.order.Payments[0], p.order.Reference) }

func (p *Payment) isOwnMarker(m marker) bool {
	isListed := func(network protocol.NetworkID) bool { return network.String() == m.network }
	return m.payer == p.Address.String() && slices.ContainsFunc(p.Ledger.Networks, isListed)
}

// checkInterrupted fails if the user may have meant to repeat an interrupted payment that has another name.
func (p *Payment) checkInterrupted(ctx context.Context) error {
	if !parseCreationTime(p.order.Name).IsZero() {
		return nil
	}
	name, err := p.Journal.findInterrupted(p.hashOrder(), p.isOwnMarker)
	if name == "" && err == nil {
		name, err = p.Records.FindInterruptedPayment(p.getContents())
	}
	if name == "" && err == nil {
		return nil
	}
	if p.order.Name != "" {
		if found, _ := p.Payer.FindOrder(ctx, p.order); found.Status != client.StatusUnknown { // Nothing will be signed.
			return nil
		}
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("an equal payment was interrupted, and may be paid\nTo resume that payment, pass --record %q. To pay again, pass --new", name)
}

// assignName fails while the network does not answer, because the marker of an unsent payment would stop the next command.
func (p *Payment) assignName(ctx context.Context) error {
	balance, err := p.Ledger.GetBalance(ctx, p.Address, p.After...)
	if err != nil {
		return err
	}
	if !balance.Exists {
		return fmt.Errorf("payer account %s does not exist at root height %d", p.Address, balance.RootHeight)
	}
	p.order.Name, p.order.IsNew = generateName(balance.BlockTime), true
	p.locks, err = p.Journal.createMarkers(ctx, p.hashOrder(), p.Ledger.GetNetworkID(), p.order.Name)
	return err
}

// GetName returns the payment's idempotency key.
func (p *Payment) GetName() string { return p.order.Name }

// Complete pays unless the payment has executed already, and waits until it is settled or ctx ends. The error wraps ErrNotPaid
// if that is proved. The result is nil if the payment has no transfer.
func (p *Payment) Complete(ctx context.Context) (*Result, error) {
	if p.record != nil {
		if result := p.resolveRecord(ctx); result != nil {
			return result, result.CheckPaid()
		}
	}
	if err := p.checkUnexecuted(ctx); err != nil {
		return nil, err
	}
	markerName := strings.ToLower(rand.Text())
	if !p.order.IsNew {
		locks, _ := p.Journal.createMarkers(ctx, hashName(p.order.Name), p.Ledger.GetNetworkID(), markerName) // The name is safe without them.
		p.locks = append(p.locks, locks...)
	}
	earlierRules := p.Ledger.GetRules()
	paid, err := p.Payer.PayOrder(ctx, p.order, client.StatusSettled, p.After...)
	if paid.DebitIndex > 0 { // A marker that stays only turns a later exit code 1 into 3.
		_ = p.Journal.removeMarkers(hashName(p.order.Name), "")
	} else if paid.Transfer == nil {
		_ = p.Journal.removeMarkers(hashName(p.order.Name), markerName)
	}
	_, isChargeError := errors.AsType[*client.ChargeError](err)
	switch {
	case errors.Is(err, client.ErrConflict):
		return nil, fmt.Errorf("%w: the name %q belongs to a transfer with another payee, amount or reference: %w", ErrNotPaid, p.order.Name, err)
	case isChargeError || errors.Is(err, client.ErrFeeNotCovered):
		if err := p.confirmRefusal(ctx, err); err != nil {
			return nil, err
		}
		return p.Complete(ctx)
	case paid.Transfer == nil:
		return nil, fmt.Errorf("this command sent nothing: %w", err)
	}
	result := newResult(paid, err, isChargeExact(paid, earlierRules, p.Ledger.GetRules()))
	result.Name, result.prove = p.order.Name, func(ctx context.Context) (*client.PaymentProof, error) {
		return p.Ledger.ProvePayment(ctx, paid.Transfer)
	}
	if !result.IsFinal {
		return result, err
	}
	return result, result.CheckPaid()
}

// checkUnexecuted returns the error that forbids a signature, unless the payment has executed.
func (p *Payment) checkUnexecuted(ctx context.Context) error {
	if p.order.IsNew {
		return nil
	}
	if found, err := p.Payer.FindOrder(ctx, p.order); found.Status != client.StatusUnknown {
		return nil
	} else if err != nil {
		return fmt.Errorf("this command sent nothing: %w", err)
	}
	if p.refusal != nil {
		return p.confirmRefusal(ctx, p.refusal)
	}
	debits, err := p.Payer.ListDebits(ctx, p.order.CreatedAt)
	if slices.ContainsFunc(debits, func(debit client.Debit) bool { return p.isPayoutRow(debit.Transfer.ID) }) {
		return fmt.Errorf("%w: %w: the name %q belongs to a payout", ErrNotPaid, client.ErrConflict, p.order.Name)
	}
	return err
}

// resolveRecord returns the result of the transfer from before the migration. It returns nil if that was interrupted and has
// provably expired, so that the payment continues under its name.
func (p *Payment) resolveRecord(ctx context.Context) *Result {
	status, err := p.record.GetStatus(ctx)
	if status == client.StatusExpired && err == nil && !p.record.HasResult() {
		return nil
	}
	result := newRecordedResult(p.record.Transfer, status, err)
	result.Name, result.prove = p.order.Name, func(ctx context.Context) (*client.PaymentProof, error) {
		return p.Ledger.ProveLegacyPayment(ctx, p.record.Transfer)
	}
	return result
}

// MarkReported records that the user knows the payment's final outcome, so that an equal payment is a new one.
func (p *Payment) MarkReported() error {
	if p.record != nil {
		return p.record.MarkReported()
	}
	return p.Journal.removeMarkers(p.hashOrder(), p.order.Name)
}

// Close leaves a payment with a generated name as interrupted, unless MarkReported has been called.
func (p *Payment) Close() (err error) {
	for _, lock := range p.locks {
		err = errors.Join(err, lock.Close())
	}
	return err
}
