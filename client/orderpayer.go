package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/core/orders"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// refusalPollInterval is the time between the reads of a call that waits for a newer proof before it refuses an order.
const refusalPollInterval = 250 * time.Millisecond

// PayerOptions names the sources of a payer's earlier debits. The validators' archive of 24 hours is always the last.
type PayerOptions struct {
	// Journal keeps the debits between processes. By default they are only in memory.
	Journal Journal
	// Gateways belong to the Payer's Client.
	Gateways []*Gateway
	// ReadEarlierDebits, if set, returns verified debits of the payer on the genesis's predecessors, which no node of this network
	// has. It may omit some, but must return none that the move has lost.
	ReadEarlierDebits func(context.Context) ([]Debit, error)
	// CheckEarlierRootBlock, if set, returns nil if the move has continued the chain of root, a block of the predecessor network, and
	// ErrForked if it has continued another. Without either answer, the Payer ignores the journal's records of that block.
	CheckEarlierRootBlock func(network protocol.NetworkID, root protocol.RootReference) error
}

// Payer pays the orders of one account exactly once. It is safe for concurrent use, and concurrent calls share their reads.
// Other processes may use the same account at the same time.
type Payer struct {
	client     *Client
	key        *protocol.SigningKey
	debits     *debitTracker
	settlement *settlementWatcher
}

// NewPayer returns a Payer without waiting for the network. The caller must Close it.
func (c *Client) NewPayer(key *protocol.SigningKey, options PayerOptions) *Payer {
	return &Payer{client: c, key: key, debits: newDebitTracker(c, key, options), settlement: newSettlementWatcher(c)}
}

// Close writes the remaining debits to the journal, and returns the journal's first error. No such error affects a payment.
func (p *Payer) Close() error { return p.debits.close() }

// PayOrder pays order unless it has executed already, and waits for until, which is StatusCommitted or StatusSettled. The
// error is nil only if the order's one execution has that status. It is always safe to call PayOrder again.
//
// ErrRejected is final for the order's name, and ErrConflict means that other payments have used it. A transfer that expires
// is signed again, until ctx ends. The payer's shard takes the transfer once it reflects after and every credit that the
// client has seen committed.
func (p *Payer) PayOrder(ctx context.Context, order Order, until Status, after ...protocol.Token) (OrderResult, error) {
	if err := cmp.Or(checkUntil(until), receipt.ValidateTokens(after, p.client.reader.ShardCount)); err != nil {
		return newUnknownResult(nil), err
	}
	call, err := p.startCall(ctx, &order, after)
	if err != nil {
		return newUnknownResult(nil), err
	}
	call.until = until
	for attempt := 0; ; attempt++ {
		debit, transfer, err := call.prepareTransfer(ctx)
		if err != nil {
			return call.reportFailure(err)
		}
		if debit != nil {
			return call.reportDebit(ctx, debit)
		}
		call.sent = append(call.sent, transfer)
		submitCtx, stopWatching := p.debits.watchDebit(ctx, transfer.ID)
		submitted, err := p.client.SubmitAndWait(submitCtx, transfer, until, call.listTokens()...)
		if stopWatching(); errors.Is(err, errDebitFound) {
			continue
		}
		switch outcome := &submitted.outcome; submitted.Status {
		case StatusCommitted, StatusSettled, StatusRejected:
			p.debits.addDebits(newDebit(transfer, outcome))
			return OrderResult{Receipt: submitted, DebitIndex: outcome.DebitIndex, Timestamp: outcome.Timestamp, IsRepeat: outcome.DebitIndex <= call.earlierDebitCount}, err
		case StatusConflict:
			return call.resolveConflict(ctx, outcome)
		case StatusExpired, StatusPruned:
			call.lastReason, call.query.minReadTime = submitted.Reason, time.Now()
			realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt))
		default:
			return OrderResult{Receipt: submitted}, err
		}
	}
}

// FindOrder is PayOrder until StatusCommitted, except that it signs nothing. If an account proof lacks the order, it returns
// StatusUnknown and no error. That proof is at most a second older than a read of GetBalance.
func (p *Payer) FindOrder(ctx context.Context, order Order) (OrderResult, error) {
	call, err := p.startCall(ctx, &order, nil)
	if err != nil {
		return newUnknownResult(nil), err
	}
	call.until, call.query.needsAll = StatusCommitted, true
	check, err := p.debits.checkOrder(ctx, call.query)
	if err != nil {
		return call.reportFailure(err)
	}
	if check.debit == nil {
		return newUnknownResult(nil), nil
	}
	return call.reportDebit(ctx, check.debit)
}

// ListDebits returns, in ascending order, every debit that can belong to an order with the creation time createdAt, which may
// be zero. The caller must not modify their transfers. Reads wait for their credits only after ReadTokens.
func (p *Payer) ListDebits(ctx context.Context, createdAt time.Time) ([]Debit, error) {
	query := debitQuery{minReadTime: time.Now(), needsAll: true}
	account, err := p.debits.readAccount(ctx, query)
	if err == nil {
		query.earliest, err = getEarliestTime(p.client.genesis, createdAt, account.BlockTime)
	}
	if err == nil {
		_, err = p.debits.checkOrder(ctx, query)
	}
	if err != nil {
		return nil, err
	}
	return p.debits.listDebits(query.earliest), nil
}

// ReadTokens returns the tokens of payments, which must be those of committed results or debits of this Payer. The client's
// later reads reflect them too.
func (p *Payer) ReadTokens(ctx context.Context, payments ...protocol.Payment) ([]protocol.Token, error) {
	sample, err := p.settlement.readSample(ctx, p.client.session.GetRootHeight())
	if err != nil {
		return nil, err
	}
	tokens := p.settlement.listTokens(sample, p.client.GetShard(p.key.Public()), payments)
	p.client.session.AddTokens(tokens)
	return tokens, nil
}

// orderCall is the state of one call for an order.
type orderCall struct {
	*Payer
	template    *protocol.Transfer
	chargeLimit *protocol.Amount // Nil for the fees.
	canceledBy  protocol.TransferID
	until       Status
	query       debitQuery
	// startBound is orders.GetStartBound, or 0 for an order that cannot have executed before the call.
	startBound protocol.Timestamp

	sent       []*protocol.Transfer
	lastReason string // Of the latest expiry.
	// earlierDebitCount is from the proof before the first signature. Another call may have signed the same bytes for one of those.
	earlierDebitCount protocol.DebitIndex
}

func (p *Payer) startCall(ctx context.Context, order *Order, after []protocol.Token) (*orderCall, error) {
	template, err := order.buildTransfer(p.client.network, p.key.Public())
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	call := &orderCall{Payer: p, template: template, canceledBy: order.CanceledBy, query: debitQuery{id: &template.ID, after: after}}
	if order.MaxCharge > 0 || order.HasMaxCharge {
		call.chargeLimit = &order.MaxCharge
	}
	if !p.client.session.IsOwnerCurrent(template.Payer) { // The session's tokens then miss credits, but a new read has them.
		call.query.minReadTime = time.Now()
	}
	account, err := p.debits.readAccount(ctx, call.query)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if order.IsNew {
		call.query.earliest = account.BlockTime
		return call, nil
	}
	call.startBound = orders.GetStartBound(startTime, account.Timestamp)
	call.query.earliest, err = getEarliestTime(p.client.genesis, order.CreatedAt, account.BlockTime)
	return call, err
}

// prepareTransfer returns the order's debit, or else a signed transfer that cannot execute besides one. The ledger checks a
// signature, but nothing checks a refusal, so that needs all debits of a proof from after the call's start.
func (c *orderCall) prepareTransfer(ctx context.Context) (*Debit, *protocol.Transfer, error) {
	for attempt := 0; ; attempt++ {
		check, err := c.debits.checkOrder(ctx, c.query)
		if err != nil || check.debit != nil {
			return check.debit, nil, err
		}
		if c.canceledBy != (protocol.TransferID{}) && c.debits.hasDebit(c.canceledBy) { // All debits before the anchor are known.
			return nil, nil, fmt.Errorf("%w by transfer %s", ErrOrderCanceled, c.canceledBy)
		}
		if blockTime := check.account.BlockTime; !orders.IsProofRecent(blockTime, protocol.NewTimestamp(time.Now())) {
			if !realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt)) {
				return nil, nil, fmt.Errorf("%w (the newest block of the payer's shard is %v old; check the local clock)",
					context.Cause(ctx), time.Since(blockTime.Time()).Round(time.Second))
			}
			continue
		}
		if len(c.sent) == 0 {
			c.earlierDebitCount = check.account.DebitCount
		}
		transfer, err := c.signTransfer(ctx, check)
		if !isRefusal(err) || c.query.needsAll && check.account.Timestamp > c.startBound {
			return nil, transfer, err
		}
		if c.query.needsAll && !realtime.Sleep(ctx, refusalPollInterval) {
			return nil, nil, fmt.Errorf("%w (no node has proved a block from after the call's start; by an older one, %s)", context.Cause(ctx), err.Error())
		}
		c.query.needsAll, c.query.minReadTime = true, time.Now()
	}
}

func isRefusal(err error) bool {
	_, isChargeError := errors.AsType[*ChargeError](err)
	return isChargeError || errors.Is(err, ErrFeeNotCovered)
}

func (c *orderCall) signTransfer(ctx context.Context, check orderCheck) (*protocol.Transfer, error) {
	parameters, paymentCount := c.client.withPrices(c.client.GetRules()), len(c.template.Payments)
	if spendable, fees := parameters.GetSpendableAmount(check.account.Amount), parameters.GetFees(paymentCount); !check.account.Exists || spendable < fees {
		return nil, fmt.Errorf("%w: %s can spend %d, expected at least %d", ErrFeeNotCovered, c.template.Payer, spendable, fees)
	}
	charge, err := c.client.GetLimitedCharge(ctx, *cmp.Or(c.chargeLimit, new(c.client.GetFees(paymentCount))), c.template.Payments...)
	if err != nil {
		return nil, err
	}
	transfer := *c.template
	transfer.AnchorTime, transfer.MaxCharge = check.anchor, charge
	transfer.Sign(c.key)
	return &transfer, nil
}

// listTokens omits the tokens of the payer's own shard, which change with each block and would split the batches.
func (c *orderCall) listTokens() []protocol.Token {
	shard := c.client.GetShard(c.template.Payer)
	credits := slices.DeleteFunc(c.client.session.GetTokens(shard), func(token protocol.Token) bool { return token.Source == shard })
	return append(credits, c.query.after...)
}

// resolveConflict takes the outcome of another body with the order's key.
func (c *orderCall) resolveConflict(ctx context.Context, outcome *protocol.Outcome) (OrderResult, error) {
	c.debits.startCatchUp(c.query.earliest) // The other process has probably paid the next orders too.
	other := *c.template
	other.AnchorTime = outcome.AnchorTime
	for _, other.MaxCharge = range c.client.listPossibleCharges(other.Payments) {
		if other.BodyHash() == outcome.BodyHash {
			other.Sign(c.key)
			return c.reportDebit(ctx, newDebit(&other, outcome))
		}
	}
	// A hash that differs proves no other payments, because the other signer may have chosen any charge.
	check, err := c.debits.checkOrder(ctx, debitQuery{id: c.query.id, earliest: outcome.Timestamp, minReadTime: time.Now(), needsAll: true})
	if check.debit == nil {
		return c.reportFailure(cmp.Or(err, fmt.Errorf("%w: the account proof lacks debit %d", receipt.ErrBehind, outcome.DebitIndex)))
	}
	return c.reportDebit(ctx, check.debit)
}

// reportDebit returns the result of an order whose key has debit.
func (c *orderCall) reportDebit(ctx context.Context, debit *Debit) (OrderResult, error) {
	result := OrderResult{
		Receipt:    Receipt{Transfer: debit.Transfer, Done: true, Shard: c.client.GetShard(debit.Transfer.Payer), RootHeight: c.client.session.GetRootHeight()},
		DebitIndex: debit.Index, Timestamp: debit.Timestamp,
		IsRepeat: debit.Index <= c.earlierDebitCount || !slices.ContainsFunc(c.sent, func(sent *protocol.Transfer) bool { return sent.Signature == debit.Transfer.Signature }),
	}
	switch {
	case !isSameOrder(debit.Transfer, c.template):
		result.Status = StatusConflict
		result.Reason = fmt.Sprintf("the key has been used for other payments or another reference, in debit %d of %s with a total of %d",
			debit.Index, debit.Timestamp.Time().Format(time.RFC3339), debit.Transfer.Total())
	case debit.Result != protocol.ResultCommitted:
		result.Status, result.Reason = StatusRejected, debit.Result.String()
	default:
		result.Status = StatusCommitted
		result.Err = c.settlement.awaitStatus(ctx, &result.Receipt, c.until)
	}
	return result, result.getError(c.until)
}

// reportFailure returns the result of a call that has not found the order's outcome.
func (c *orderCall) reportFailure(err error) (OrderResult, error) {
	if !isRefusal(err) && !errors.Is(err, ErrOutcomeUnknown) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	if len(c.sent) == 0 {
		return newUnknownResult(nil), err
	}
	if c.lastReason != "" {
		err = fmt.Errorf("%w (last attempt: %s)", err, c.lastReason)
	}
	return newUnknownResult(c.sent[len(c.sent)-1]), err
}

func newUnknownResult(sent *protocol.Transfer) OrderResult {
	return OrderResult{Receipt: Receipt{Transfer: sent, Status: StatusUnknown}}
}

func newDebit(transfer *protocol.Transfer, outcome *protocol.Outcome) *Debit {
	return &Debit{Transfer: transfer, Index: outcome.DebitIndex, Result: outcome.Result, Timestamp: outcome.Timestamp}
}
