package client

import (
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
	// Received and Sent are the account's credit and debit, without fees. Both are 0 for a rejection.
	Received, Sent protocol.Amount
	// Fee and AccountPrice are what the account also paid, if it is the payer. A rejection costs the fee.
	Fee, AccountPrice protocol.Amount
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
	// OpeningBalance is the balance at genesis. It is set on the last page of a history, if the gateway has the genesis state.
	OpeningBalance *protocol.Amount
	// IsBalanceChecked is set with OpeningBalance, if that and the events explain a verified balance. See Gateway.GetHistory.
	IsBalanceChecked bool
	Cursor           protocol.FeedCursor // Continues beyond Events. It must not be modified.
}

// pageVerifier checks one page. It takes only an event's index from outside the proofs.
type pageVerifier struct {
	gateway      *Gateway
	address      protocol.Address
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

func (v *pageVerifier) verifyPage(ctx context.Context, response pageMessage, nextCursor string) (_ *PaymentPage, err error) {
	if err := v.checkStart(response.GetStart()); err != nil {
		return nil, err
	}
	page, payouts := new(PaymentPage), newPageVerifier(v.gateway, v.address, v.start, v.isDescending)
	var payoutErr error
	if page.Events, err = verifyEach(ctx, v, response.GetEvents(), v.verifyEvent); err == nil || errors.Is(err, receipt.ErrRetiredEpoch) {
		page.Payouts, payoutErr = verifyEach(ctx, payouts, response.GetPayouts(), payouts.verifyPayout)
	}
	v.verifiedCount = len(page.Events) + len(page.Payouts)
	if err := cmp.Or(err, payoutErr); err != nil {
		return nil, err
	}
	if v.isDescending && nextCursor == "" {
		return page, nil
	}
	if page.Cursor, err = protocol.ParseFeedCursor(nextCursor, len(v.cursor)); err != nil {
		return nil, err
	}
	return page, cmp.Or(v.checkNextCursor(page.Cursor), payouts.checkNextCursor(page.Cursor))
}

// verifyEach also returns the events that precede an error.
func verifyEach[Message interface{ GetBlockProof() []byte }, Event any](
	ctx context.Context, v *pageVerifier, messages []Message, verify func(Message) (Event, error),
) (_ []Event, err error) {
	events := make([]Event, len(messages))
	for index, message := range messages {
		if index == 0 || len(message.GetBlockProof()) > 0 {
			v.header, err = v.verifyBlock(ctx, message.GetBlockProof())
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
	return next.CheckNetwork(v.gateway.client.network)
}

// checkStart refuses the response to another read, which would skip events although each of its proofs is valid.
func (v *pageVerifier) checkStart(start *salvorav1.PageStart) error {
	if start.GetAddress() != v.address.String() || start.GetCursor() != v.start.String() {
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
			return cmp.Or[error](v.checkNextCursor(cursor), &GapError{Reason: receipt.SanitizeReason(refusal.Message()), ResumeCursor: cursor})
		}
	}
	return err
}

func (v *pageVerifier) verifyBlock(ctx context.Context, data []byte) (*protocol.ShardHeader, error) {
	var proof protocol.BlockProof
	if err := codec.Decode(data, &proof); err != nil {
		return nil, err
	}
	if err := v.gateway.client.pastVerifier.verifyHeader(ctx, v.gateway.node, &proof.Final); err != nil {
		return nil, err
	}
	v.root, v.body = &proof.Final.Root.Header, nil
	return proof.VerifyAncestry()
}

// recordWrite makes the client's later reads reflect the latest event's block, and its credits of payments (S11).
func (v *pageVerifier) recordWrite(payments []protocol.Payment) {
	session := v.gateway.client.session
	session.AddTokens(session.GetBlockTokens(v.header, v.root, payments))
}

func (v *pageVerifier) verifyEvent(message *salvorav1.PaymentEvent) (PaymentEvent, error) {
	var group protocol.TransferGroup
	if err := codec.Decode(message.GetTransferProof(), &group); err != nil {
		return PaymentEvent{}, err
	}
	index := int(message.GetIndex())
	transfer, debit, err := group.VerifyTransfer(v.header, index)
	if err != nil {
		return PaymentEvent{}, err
	}
	if !transfer.IsEventOf(v.address, debit.Result) {
		return PaymentEvent{}, fmt.Errorf("%w: transfer %s is not an event of the account", protocol.ErrInvalidProof, transfer.ID)
	}
	event := PaymentEvent{
		Transfer: transfer, Status: StatusRejected,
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
	return event, v.advanceCursor(event.Offset)
}

func (v *pageVerifier) verifyPayout(message *salvorav1.PayoutEvent) (PayoutEvent, error) {
	body, err := v.verifyBody(message.GetBodyProof())
	if err != nil {
		return PayoutEvent{}, err
	}
	index := message.GetIndex()
	if index >= uint32(len(body.Payouts)) || body.Payouts[index].Payee != v.address {
		return PayoutEvent{}, fmt.Errorf("%w: payout %d is not an event of the account", protocol.ErrInvalidProof, index)
	}
	v.recordWrite(body.Payouts[index : index+1])
	offset := protocol.NewTransferOffset(v.header.Height, protocol.FirstPayoutIndex+int(index))
	return PayoutEvent{body.Payouts[index].Amount, v.header.Shard, offset, v.header.Timestamp}, v.advanceCursor(offset)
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

// verifyOpeningBalance returns the balance of address at genesis, or nil without a proof.
func verifyOpeningBalance(genesis *protocol.Genesis, address protocol.Address, data []byte) (*protocol.Amount, error) {
	var proof protocol.StateProof
	if len(data) == 0 {
		return nil, nil
	}
	if err := codec.Decode(data, &proof); err != nil {
		return nil, err
	}
	account, _, err := proof.VerifyAccount(genesis.GetShardHeader(protocol.NewSlotTable(len(genesis.Shards)).GetOwner(address)), address)
	return &account.Balance, err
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
