package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	// Shard and Offset identify the event.
	Shard     protocol.ShardID
	Offset    protocol.TransferOffset
	Timestamp protocol.Timestamp // Block time.
}

// PaymentPage is a part of a history or feed.
type PaymentPage struct {
	Events []PaymentEvent
	Cursor protocol.FeedCursor // Continues beyond Events. It must not be modified.
}

// pageVerifier checks one page. It takes only an event's index from outside the proofs.
type pageVerifier struct {
	gateway      *Gateway
	address      protocol.Address
	isDescending bool

	cursor protocol.FeedCursor   // Beyond the events so far.
	header *protocol.ShardHeader // Of the latest event.
}

func newPageVerifier(gateway *Gateway, address protocol.Address, cursor protocol.FeedCursor, isDescending bool) *pageVerifier {
	return &pageVerifier{gateway: gateway, address: address, isDescending: isDescending, cursor: slices.Clone(cursor)}
}

func (v *pageVerifier) verifyPage(ctx context.Context, messages []*salvorav1.PaymentEvent, nextCursor string) (_ *PaymentPage, err error) {
	page := &PaymentPage{Events: make([]PaymentEvent, len(messages))}
	for index, message := range messages {
		if index == 0 || len(message.GetBlockProof()) > 0 {
			v.header, err = v.verifyBlock(ctx, message.GetBlockProof())
		}
		if err == nil {
			page.Events[index], err = v.verifyEvent(message)
		}
		if err != nil {
			return nil, fmt.Errorf("event %d: %w", index, err)
		}
	}
	if v.isDescending && nextCursor == "" {
		return page, nil
	}
	if page.Cursor, err = protocol.ParseFeedCursor(nextCursor, len(v.cursor)); err != nil {
		return nil, err
	}
	return page, v.checkNextCursor(page.Cursor)
}

func (v *pageVerifier) checkNextCursor(next protocol.FeedCursor) error {
	if v.isDescending && !v.cursor.Covers(next) || !v.isDescending && !next.Covers(v.cursor) {
		return fmt.Errorf("%w: %s would repeat events up to %s", protocol.ErrInvalidCursor, next, v.cursor)
	}
	return nil
}

// verifyError returns err, unless it is a GapError whose cursor would repeat events.
func (v *pageVerifier) verifyError(err error) error {
	if gap, isGap := errors.AsType[*GapError](err); isGap {
		return cmp.Or(v.checkNextCursor(gap.ResumeCursor), err)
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
	return proof.VerifyAncestry()
}

func (v *pageVerifier) verifyEvent(message *salvorav1.PaymentEvent) (PaymentEvent, error) {
	var group protocol.TransferGroup
	if err := codec.Decode(message.GetTransferProof(), &group); err != nil {
		return PaymentEvent{}, err
	}
	index := int(message.GetIndex())
	transfer, result, err := group.VerifyTransfer(v.header, index)
	if err != nil {
		return PaymentEvent{}, err
	}
	if !transfer.IsEventOf(v.address, result) {
		return PaymentEvent{}, fmt.Errorf("%w: transfer %s is not an event of the account", protocol.ErrInvalidProof, transfer.ID)
	}
	event := PaymentEvent{
		Transfer: transfer, Status: StatusRejected,
		Shard: v.header.Shard, Offset: protocol.NewTransferOffset(v.header.Height, index), Timestamp: v.header.Timestamp,
	}
	if result == protocol.ResultCommitted {
		event.Status, event.Received = StatusCommitted, transfer.SumPaymentsTo(v.address)
		if transfer.Payer == v.address {
			event.Sent = transfer.Total()
		}
	}
	return event, v.advanceCursor(&event)
}

// advanceCursor refuses an event that the cursor has passed: a merchant would credit it twice.
func (v *pageVerifier) advanceCursor(event *PaymentEvent) error {
	offset := &v.cursor[event.Shard]
	if (event.Offset < *offset) != v.isDescending {
		return fmt.Errorf("%w: transfer %s is repeated or out of order", protocol.ErrInvalidProof, event.Transfer.ID)
	}
	*offset = event.Offset
	if !v.isDescending {
		*offset++
	}
	return nil
}
