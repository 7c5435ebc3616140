package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// PaymentEvent is a verified transfer from or to one account.
type PaymentEvent struct {
	Transfer *protocol.Transfer
	// Status is StatusCommitted, or StatusRejected if the account is the payer.
	Status Status
	// Received and Sent are the account's credit and debit, without fees. Both are 0 for a rejection, and for the
	// open and the void of a hold: held funds stay the payer's until a capture.
	Received, Sent protocol.Amount
	// Fee and AccountPrice are what the account also paid, if it is the payer. A rejection costs the fee.
	Fee, AccountPrice protocol.Amount
	// DebitIndex counts the executed transfers of Transfer.Payer from 1.
	DebitIndex protocol.DebitIndex
	// Shard and Offset identify the event.
	Shard     protocol.ShardID
	Offset    protocol.TransferOffset
	Timestamp protocol.Timestamp // Block time.
}

// PayoutEvent is a verified credit from the treasury: a validator's reward, or a returned bond.
type PayoutEvent struct {
	Amount protocol.Amount
	// Shard and Offset identify the event.
	Shard     protocol.ShardID
	Offset    protocol.TransferOffset
	Timestamp protocol.Timestamp // Block time.
}

// PaymentPage is a part of a history or feed. The pages of a whole history hold every change of the balance.
type PaymentPage struct {
	Events  []PaymentEvent
	Payouts []PayoutEvent
	// OpeningBalance is the balance at genesis. It is set on the last page of a history, if it is proved.
	OpeningBalance *protocol.Amount
	// IsBalanceChecked is set on the last page of a history that is proved complete. See Gateway.GetHistory.
	IsBalanceChecked bool
	Cursor           protocol.FeedCursor // Continues beyond Events. It must not be modified.
}

func (p *PaymentPage) countEvents() int { return len(p.Events) + len(p.Payouts) }

func (p *PaymentPage) addEvent(event *accountEvent) {
	if event.payment != nil {
		p.Events = append(p.Events, *event.payment)
	} else {
		p.Payouts = append(p.Payouts, *event.payout)
	}
}

// GetEffect returns what the event does to the account.
func (e *PaymentEvent) GetEffect() protocol.Effect {
	totals := protocol.NewAccountTotals(e.Received, 0).Subtract(protocol.NewAccountTotals(e.Sent+e.Fee+e.AccountPrice, 0))
	if e.Sent > 0 || e.Status == StatusRejected || len(e.Transfer.Payments) == 0 { // An open and a void are events only of their payer.
		totals.DebitCount = 1
	}
	return protocol.Effect{AccountTotals: totals, Shard: e.Shard, Offset: e.Offset, Timestamp: e.Timestamp}
}

// GetEffect returns what the payout does to the account.
func (e *PayoutEvent) GetEffect() protocol.Effect {
	return protocol.Effect{AccountTotals: protocol.NewAccountTotals(e.Amount, 0), Shard: e.Shard, Offset: e.Offset, Timestamp: e.Timestamp}
}

// accountEvent is a verified event of either kind.
type accountEvent struct {
	protocol.Effect
	header  *protocol.ShardHeader
	payment *PaymentEvent // Nil for a payout.
	payout  *PayoutEvent
}

func compareEvents(a, b accountEvent) int { return a.Compare(b.Effect) }

// pageVerifier checks one page. It takes only an event's index from outside the proofs.
type pageVerifier struct {
	// acceptsAncestors lets the live chain prove a block from before the checkpoint.
	acceptsAncestors bool

	gateway      *Gateway
	address      protocol.Address
	reference    []byte // Of a read of FindPayments.
	isDescending bool
	start        protocol.FeedCursor // Of the request.

	cursor protocol.FeedCursor   // Beyond the events so far.
	header *protocol.ShardHeader // Of the latest event.
	root   *protocol.RootHeader  // At which header is final.
	body   *protocol.ShardBody   // Of header, without its transfers; nil until an event has proved it.

	verifiedCount int // The events and payouts that verifyPage has verified, also if it has failed.
}

func newPageVerifier(gateway *Gateway, address protocol.Address, cursor protocol.FeedCursor, isDescending bool) *pageVerifier {
	return &pageVerifier{gateway: gateway, address: address, isDescending: isDescending, start: cursor, cursor: slices.Clone(cursor)}
}

// pageMessage is the common part of GetHistoryResponse and WatchPaymentsResponse.
type pageMessage interface {
	GetStart() *salvorav1.PageStart
	GetEvents() []*salvorav1.PaymentEvent
	GetPayouts() []*salvorav1.PayoutEvent
}

// verifyPage returns the events in the order of the read, and the offsets beyond them, which are nil at the end of a history.
func (v *pageVerifier) verifyPage(ctx context.Context, response pageMessage, nextCursor string) ([]accountEvent, protocol.FeedCursor, error) {
	if err := v.checkStart(response.GetStart()); err != nil {
		return nil, nil, err
	}
	payouts := newPageVerifier(v.gateway, v.address, v.start, v.isDescending)
	events, err := verifyEach(ctx, v, response.GetEvents(), v.verifyEvent)
	if err == nil || errors.Is(err, receipt.ErrRetiredEpoch) {
		payoutEvents, payoutErr := verifyEach(ctx, payouts, response.GetPayouts(), payouts.verifyPayout)
		events, err = append(events, payoutEvents...), cmp.Or(err, payoutErr)
	}
	if v.verifiedCount = len(events); err != nil {
		return nil, nil, err
	}
	slices.SortFunc(events, compareEvents)
	if v.isDescending {
		if slices.Reverse(events); nextCursor == "" {
			return events, nil, nil
		}
	}
	next, err := protocol.ParseFeedCursor(nextCursor, len(v.cursor))
	if err != nil {
		return nil, nil, err
	}
	return events, next.WithAccount(nil), cmp.Or(v.checkNextCursor(next), payouts.checkNextCursor(next))
}

// verifyEach also returns the events that precede an error.
func verifyEach[Message interface{ GetBlockProof() []byte }, Event any](
	ctx context.Context, v *pageVerifier, messages []Message, verify func(Message) (Event, error),
) (_ []Event, err error) {
	events, proofs := make([]Event, len(messages)), make([]*protocol.BlockProof, len(messages))
	var roots []*protocol.RootHeader
	for index, message := range messages {
		if index == 0 || len(message.GetBlockProof()) > 0 {
			proofs[index] = new(protocol.BlockProof)
			if err := codec.Decode(message.GetBlockProof(), proofs[index]); err != nil {
				return nil, fmt.Errorf("event %d: %w", index, err)
			}
			roots = append(roots, &proofs[index].Final.Root.Header)
		}
	}
	v.gateway.reader.GetAccountReader().Verifier.PrefetchAncestors(ctx, v.gateway.node, roots)
	for index, message := range messages {
		if proofs[index] != nil {
			v.header, err = v.verifyBlock(ctx, proofs[index])
		}
		if err == nil {
			events[index], err = verify(message)
		}
		if err != nil {
			return events[:index], fmt.Errorf("event %d: %w", index, err)
		}
	}
	return events, nil
}

func (v *pageVerifier) checkNextCursor(next protocol.FeedCursor) error {
	isBeyond := func(cursor protocol.FeedCursor) bool {
		return v.isDescending && cursor.Covers(next) || !v.isDescending && next.Covers(cursor)
	}
	if !isBeyond(v.start) {
		return fmt.Errorf("%w: cursor %s would repeat events up to %s", receipt.ErrBehind, next, v.start)
	}
	if !isBeyond(v.cursor) {
		return fmt.Errorf("%w: %s would repeat events up to %s", protocol.ErrInvalidCursor, next, v.cursor)
	}
	return next.CheckNetwork(v.gateway.reader.Network)
}

// checkStart refuses the response to another read, which would skip events although each of its proofs is valid.
func (v *pageVerifier) checkStart(start *salvorav1.PageStart) error {
	if start.GetAddress() != v.address.String() || start.GetCursor() != v.start.String() || !bytes.Equal(start.GetReference(), v.reference) {
		return fmt.Errorf("%w: the response is not for this address and cursor; a proxy may be replaying responses", receipt.ErrBehind)
	}
	return nil
}

// verifyError returns the error of a call. A refusal with a Gap becomes a GapError, if it continues this read.
func (v *pageVerifier) verifyError(err error) error {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal {
		return err
	}
	for _, detail := range refusal.Details() {
		value, _ := detail.Value() // Nil for an unknown type.
		if gap, isGap := value.(*salvorav1.Gap); isGap {
			cursor, err := protocol.ParseFeedCursor(gap.GetResumeCursor(), len(v.start))
			if err := cmp.Or(v.checkStart(gap.GetStart()), err); err != nil {
				return err
			}
			return cmp.Or[error](v.checkNextCursor(cursor), &GapError{Reason: receipt.SanitizeReason(refusal.Message()), ResumeCursor: cursor.WithAccount(nil)})
		}
	}
	return err
}

func (v *pageVerifier) verifyBlock(ctx context.Context, proof *protocol.BlockProof) (*protocol.ShardHeader, error) {
	err := v.gateway.reader.History.VerifyHeader(ctx, v.gateway.node, &proof.Final)
	if v.acceptsAncestors && errors.Is(err, receipt.ErrRetiredEpoch) {
		err = v.gateway.reader.History.VerifyAncestralHeader(ctx, &proof.Final)
	}
	if err != nil {
		return nil, err
	}
	v.root, v.body = &proof.Final.Root.Header, nil
	header, err := proof.VerifyAncestry()
	if err != nil {
		return nil, err
	}
	return new(*header), nil // A buffered event must not retain the whole proof.
}

// recordWrite makes the client's later reads reflect the latest event's block, and its credits of payments (S11).
func (v *pageVerifier) recordWrite(payments []protocol.Payment) {
	session := v.gateway.reader.Session
	session.AddTokens(session.GetBlockTokens(v.header, v.root, payments))
}

func (v *pageVerifier) verifyEvent(message *salvorav1.PaymentEvent) (accountEvent, error) {
	var group protocol.TransferGroup
	if err := codec.Decode(message.GetTransferProof(), &group); err != nil {
		return accountEvent{}, err
	}
	index := int(message.GetIndex())
	transfer, debit, err := group.VerifyTransfer(v.header, index)
	if err != nil {
		return accountEvent{}, err
	}
	if !transfer.IsEventOf(v.address, debit.Result) {
		return accountEvent{}, fmt.Errorf("%w: transfer %s is not an event of the account", protocol.ErrInvalidProof, transfer.ID)
	}
	event := v.newTransferEvent(transfer, debit, index)
	return event, v.advanceCursor(event.Offset)
}

// newTransferEvent takes the verified transfer at index in the block of header.
func (v *pageVerifier) newTransferEvent(transfer *protocol.Transfer, debit protocol.Debit, index int) accountEvent {
	event := &PaymentEvent{
		Transfer: transfer, Status: StatusRejected, DebitIndex: debit.Index,
		Shard: v.header.Shard, Offset: protocol.NewTransferOffset(v.header.Height, index), Timestamp: v.header.Timestamp,
	}
	if debit.Result == protocol.ResultCommitted {
		v.recordWrite(transfer.Payments)
		event.Status, event.Received = StatusCommitted, transfer.SumPaymentsTo(v.address)
		if transfer.Payer == v.address {
			event.Sent = transfer.Total()
		}
	} else {
		v.recordWrite(nil) // A rejection costs the fee.
	}
	if transfer.Payer == v.address {
		event.Fee, event.AccountPrice = debit.Fee, debit.AccountPrice
	}
	return accountEvent{Effect: event.GetEffect(), header: v.header, payment: event}
}

func (v *pageVerifier) verifyPayout(message *salvorav1.PayoutEvent) (accountEvent, error) {
	body, err := v.verifyBody(message.GetBodyProof())
	if err != nil {
		return accountEvent{}, err
	}
	index := message.GetIndex()
	if index >= uint32(len(body.Payouts)) || body.Payouts[index].Payee != v.address {
		return accountEvent{}, fmt.Errorf("%w: payout %d is not an event of the account", protocol.ErrInvalidProof, index)
	}
	event := v.newPayoutEvent(body.Payouts[index], int(index))
	return event, v.advanceCursor(event.Offset)
}

func (v *pageVerifier) newPayoutEvent(payout protocol.Payment, index int) accountEvent {
	v.recordWrite([]protocol.Payment{payout})
	event := &PayoutEvent{payout.Amount, v.header.Shard, protocol.NewTransferOffset(v.header.Height, protocol.FirstPayoutIndex+index), v.header.Timestamp}
	return accountEvent{Effect: event.GetEffect(), header: v.header, payout: event}
}

// verifyBody returns the body of header. data may be empty if an earlier event has proved it.
func (v *pageVerifier) verifyBody(data []byte) (*protocol.ShardBody, error) {
	if v.body != nil {
		return v.body, nil
	}
	if len(data) == 0 {
		return nil, fmt.Errorf("%w: body_proof of height %d is missing", protocol.ErrInvalidProof, v.header.Height)
	}
	var proof protocol.BodyProof
	if err := codec.Decode(data, &proof); err != nil {
		return nil, err
	}
	if err := proof.VerifyInclusion(v.header); err != nil {
		return nil, err
	}
	v.body = &proof.Body
	return v.body, nil
}

// verifyOpeningTotals returns the totals of address at genesis. Without a proof it returns zero, which is safe to
// assume: an opening balance is then one more missing credit.
func verifyOpeningTotals(genesis *protocol.Genesis, address protocol.Address, data []byte) (_ protocol.AccountTotals, isProved bool, err error) {
	var proof protocol.StateProof
	var account protocol.Account
	if len(data) > 0 {
		if err = codec.Decode(data, &proof); err == nil {
			account, _, err = proof.VerifyAccount(genesis.GetShardHeader(genesis.Parameters.NewGenesisSlotTable().GetOwner(address)), address)
		}
	}
	return protocol.NewAccountTotals(account.Balance, account.DebitCount), len(data) > 0 && err == nil, err
}

// advanceCursor refuses an event that the cursor has passed: a merchant would credit it twice. One from
// before the page is ErrBehind, as in a replayed response, so the call is retried.
func (v *pageVerifier) advanceCursor(eventOffset protocol.TransferOffset) error {
	if (eventOffset < v.start[v.header.Shard].TransferOffset) != v.isDescending {
		return fmt.Errorf("%w: cursor %s has passed index %d at height %d", receipt.ErrBehind, v.start, eventOffset.GetIndex(), v.header.Height)
	}
	offset := &v.cursor[v.header.Shard].TransferOffset
	if (eventOffset < *offset) != v.isDescending {
		return fmt.Errorf("%w: index %d at height %d is repeated or out of order", protocol.ErrInvalidProof, eventOffset.GetIndex(), v.header.Height)
	}
	*offset = eventOffset
	if !v.isDescending {
		*offset++
	}
	return nil
}
