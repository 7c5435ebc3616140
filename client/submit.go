package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/client/submitter"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/retry"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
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
	ErrTooManyPending = submitter.ErrTooManyPending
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
	return c.submitter.Submit(ctx, transfer, receiptObserver(onReceipt), after)
}

// receiptObserver implements submitter.Observer.
type receiptObserver func(Receipt)

func (onReceipt receiptObserver) HandleUpdate(transfer *retry.Transfer, isDone bool, err error) {
	latest := Receipt{Transfer: transfer.Signed, Done: isDone, Err: err, Shard: transfer.Shard, SettledRootHeight: transfer.SettledRootHeight}
	latest.setResult(transfer.Result, transfer.Final)
	onReceipt(latest)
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
	if c.verifier.NeedsRecentBlock() { // Following many epochs takes longer than NewTransfer waits.
		if _, err := c.GetBalance(ctx, key.Public()); err != nil {
			return Receipt{Status: StatusUnknown}, err
		}
	}
	payment := protocol.Payment{Payee: payee, Amount: amount}
	if _, err := c.GetLimitedCharge(ctx, c.GetFees(1), payment); err != nil {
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

// SubmitInOneCall is SubmitAndWait until StatusSettled in the way of a simple wallet: one call of the API's
// Submit method, whose answer holds the whole proof. It also returns the URL of the node that answered. It
// asks another node only after a failure or a timeout of several seconds, so prefer SubmitAndWait.
func (c *Client) SubmitInOneCall(ctx context.Context, transfer *protocol.Transfer) (latest Receipt, nodeURL string, err error) {
	latest = Receipt{Transfer: transfer, Status: StatusUnknown, Done: true}
	if err := transfer.Validate(c.network); err != nil {
		return latest, "", err
	}
	request := &salvorav1.SubmitRequest{
		Form:    &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(transfer)},
		WaitFor: salvorav1.Status_STATUS_SETTLED, TimeoutMs: uint32(reader.MaxNodeWait.Milliseconds()),
	}
	r := c.reader.Nodes.NewShardRead(c.GetShard(transfer.Payer), func(ctx context.Context, node *nodepool.Endpoint) error {
		response, err := node.GetService().Submit(ctx, request)
		if err != nil {
			return err
		}
		nodeURL = node.URL
		return c.verifySettlement(ctx, node, response.GetResult(), &latest)
	})
	r.Timeout += reader.MaxNodeWait
	latest.Err = c.reader.Nodes.RunRead(ctx, r)
	return latest, nodeURL, latest.getError(StatusSettled)
}

// verifySettlement stores what claim proves in latest. It fails unless that ends the transfer.
func (c *Client) verifySettlement(ctx context.Context, node *nodepool.Endpoint, claim *salvorav1.TransferStatus, latest *Receipt) error {
	if claim.GetStatus() < salvorav1.Status_STATUS_COMMITTED {
		return fmt.Errorf("%w: the transfer is %s: %s", receipt.ErrBehind, Status(claim.GetStatus()), claim.GetReason())
	}
	result, final, err := c.verifier.VerifyOutcome(ctx, node, claim, latest.Transfer)
	if err != nil {
		return err
	}
	if latest.Status != StatusCommitted { // A later proof may show only that the outcome is pruned.
		c.session.AddTokens(result.Tokens)
		latest.setResult(result, final)
	}
	var positions receipt.SettledPositions
	if _, err := c.verifier.VerifySettledHeads(ctx, node, claim.GetHeads(), &positions); err != nil {
		return err
	}
	if latest.Status == StatusCommitted {
		if destination, isUnsettled := receipt.FindUnsettled(latest.Tokens, positions.Get); isUnsettled {
			return fmt.Errorf("%w: shard %d has not settled the credit", receipt.ErrBehind, destination)
		}
		latest.Status = StatusSettled
	}
	return nil
}

// submitInSession is SubmitAndWait after everything that the client has seen of the payer's shard.
func (c *Client) submitInSession(ctx context.Context, transfer *protocol.Transfer, until Status) (Receipt, error) {
	return c.SubmitAndWait(ctx, transfer, until, c.session.GetTokens(c.GetShard(transfer.Payer))...)
}
