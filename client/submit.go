package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// Status is what is known about a transfer.
type Status = receipt.Status

// Statuses without a proof. The transfer may still commit, unless it is invalid.
const (
	StatusUnknown = receipt.StatusUnknown
	StatusPending = receipt.StatusPending
	StatusBusy    = receipt.StatusBusy    // A queue is full.
	StatusRefused = receipt.StatusRefused // One node cannot admit the transfer in its current state.
	StatusInvalid = receipt.StatusInvalid // The client has confirmed that the signature is wrong.
)

// Statuses with a verified proof.
const (
	StatusCommitted = receipt.StatusCommitted // The debit and the credits are irrevocable.
	StatusSettled   = receipt.StatusSettled   // Each payee's shard also holds its credit: balances include it, and the payee can spend it.
	StatusRejected  = receipt.StatusRejected  // A final block records the transfer without paying.
	StatusExpired   = receipt.StatusExpired   // The payer's shard passed the execution window without the transfer.
	StatusConflict  = receipt.StatusConflict  // Another transfer with this payer and id has an outcome.
	StatusPruned    = receipt.StatusPruned    // The state no longer tells whether the transfer committed.
)

// Errors of Submit, SubmitAndWait and Pay. Only ErrRejected and ErrExpired prove that nobody was paid.
var (
	ErrTooManyPending = errors.New("too many unresolved transfers")
	ErrRejected       = errors.New("transfer was rejected")
	ErrExpired        = errors.New("transfer expired")
	ErrConflict       = errors.New("transfer id conflict")
	ErrNotSettled     = errors.New("transfer is committed but not yet settled")
	ErrOutcomeUnknown = errors.New("outcome of the transfer is unknown")
)

// Receipt is the client's knowledge of one transfer.
type Receipt struct {
	Transfer *protocol.Transfer
	Status   Status
	// Reason explains Status. For StatusExpired, it includes the last refusal.
	Reason string
	// Done marks the last Receipt of the transfer.
	Done bool
	// Err is set with Done if no proof ended the transfer: the context's error, ErrClosed, ErrForked or
	// protocol.ErrInvalidSignature.
	Err error

	Shard      protocol.ShardID    // The payer's; with a proven Status, that of the proving header.
	Height     protocol.Height     // Of the proving header; the transfer executed at or before it.
	RootHeight protocol.RootHeight // At which that header is final.
	// SettledRootHeight is set by Submit with StatusSettled. Every balance from that root height on includes the credits.
	SettledRootHeight protocol.RootHeight
	// Tokens make another client's read or submission reflect the transfer.
	Tokens []protocol.Token

	outcome protocol.Outcome // See receipt.Result.
}

// Submit starts to send transfer, which must not be modified afterwards, and never blocks. The payer's
// shard takes the transfer once it reflects after. The client resends it until its end is proven or ctx ends.
//
// Unless Submit returns an error, onReceipt gets each refusal, then StatusCommitted if the transfer
// commits, and last a Receipt with Done. All callbacks run on one goroutine: they must not block, and may
// call Submit but no blocking method.
func (c *Client) Submit(ctx context.Context, transfer *protocol.Transfer, onReceipt func(Receipt), after ...protocol.Token) error {
	if err := cmp.Or(transfer.Validate(c.network), receipt.ValidateTokens(after, c.shardCount)); err != nil {
		return err
	}
	s := &submission{
		Transfer: retry.Transfer{Subject: receipt.NewSubject(transfer), Signed: transfer, Shard: c.GetShard(transfer.Payer)},
		ctx:      ctx, onReceipt: onReceipt,
	}
	c.watchTokens(s, after)
	s.Owner = s
	codec.WithEncoding(transfer.Code, func(encoding []byte) { s.encoding = append(s.encoding, encoding...) })
	return c.tracker.enqueue(s)
}

// SubmitAndWait submits transfer and waits for until, which is StatusCommitted or StatusSettled. The
// error is nil only if the transfer reached that status. After ErrOutcomeUnknown or ErrNotSettled, call it
// again with the same transfer: a new one could pay twice.
func (c *Client) SubmitAndWait(ctx context.Context, transfer *protocol.Transfer, until Status, after ...protocol.Token) (Receipt, error) {
	unsent := Receipt{Transfer: transfer, Status: StatusUnknown}
	if err := checkUntil(until); err != nil {
		return unsent, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	receipts := make(chan Receipt, 2)
	err := c.Submit(ctx, transfer, func(latest Receipt) {
		if latest.Done || latest.Status == until {
			receipts <- latest
		}
	}, after...)
	if err != nil {
		return unsent, err
	}
	result := <-receipts
	return result, result.getError(until)
}

// Pay pays amount to payee and waits until the payment is settled. It can spend every credit that this
// client has seen committed. The errors are those of SubmitAndWait, and a ChargeError if it would cost an account price.
func (c *Client) Pay(ctx context.Context, key *protocol.SigningKey, payee protocol.Address, amount protocol.Amount) (Receipt, error) {
	if _, isKnown := c.verifier.clock.computeLead(); !isKnown || c.arePricesStale() { // Following many epochs takes longer than NewTransfer waits.
		if _, err := c.GetBalance(ctx, key.Public()); err != nil {
			return Receipt{Status: StatusUnknown}, err
		}
	}
	payment := protocol.Payment{Payee: payee, Amount: amount}
	if _, err := c.getLimitedCharge(ctx, c.GetFees(1), payment); err != nil {
		return Receipt{Status: StatusUnknown}, err
	}
	transfer, err := c.NewTransfer(key, nil, payment)
	if err != nil {
		return Receipt{Status: StatusInvalid}, err
	}
	if !c.session.IsOwnerCurrent(transfer.Payer) {
		if _, err := c.GetBalance(ctx, transfer.Payer); err != nil {
			return Receipt{Transfer: transfer, Status: StatusUnknown}, err
		}
	}
	return c.submitInSession(ctx, transfer, StatusSettled)
}

func checkUntil(until Status) error {
	if until != StatusCommitted && until != StatusSettled {
		return fmt.Errorf("until is %s, expected committed or settled", until)
	}
	return nil
}

// setResult takes the header that has proved result, or nil.
func (r *Receipt) setResult(result receipt.Result, final *protocol.HeaderProof) {
	r.Status, r.Reason, r.Tokens, r.outcome = result.Status, result.Reason, result.Tokens, result.Outcome
	if final != nil {
		r.Shard, r.Height, r.RootHeight = final.Header.Shard, final.Header.Height, final.Root.Header.Height
	}
}

func (r *Receipt) getError(until Status) error {
	switch r.Status {
	case until:
		return nil
	case StatusInvalid:
		return r.Err
	case StatusCommitted:
		return fmt.Errorf("%w: %w", ErrNotSettled, r.Err)
	case StatusRejected:
		return fmt.Errorf("%w: %s", ErrRejected, r.Reason)
	case StatusExpired:
		return fmt.Errorf("%w: %s", ErrExpired, r.Reason)
	case StatusConflict:
		return fmt.Errorf("%w: %s", ErrConflict, r.Reason)
	case StatusPruned:
		return fmt.Errorf("%w: %s", ErrOutcomeUnknown, r.Reason)
	}
	return fmt.Errorf("%w: %w (last attempt: %s)", ErrOutcomeUnknown, r.Err, cmp.Or(r.Reason, "no answer"))
}

func formatTokens(tokens []protocol.Token) (texts []string) {
	for _, token := range tokens {
		texts = append(texts, token.String())
	}
	return texts
}
