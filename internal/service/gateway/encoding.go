package gateway

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/service/paymentstore"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	defaultPageEvents = 100
	maxPageEvents     = 1000
)

func parseHistoryRequest(request *salvorav1.GetHistoryRequest, shardCount int) (query *paymentstore.Query, err error) {
	if request.GetLimit() > maxPageEvents {
		return nil, fmt.Errorf("limit is %d, expected at most %d", request.GetLimit(), maxPageEvents)
	}
	query = &paymentstore.Query{IsDescending: true, Limit: cmp.Or(int(request.GetLimit()), defaultPageEvents), OmitProofs: request.GetOmitProofs()}
	if query.Reference = request.GetReference(); len(query.Reference) > protocol.MaxReferenceSize || len(query.Reference) > 0 && request.GetTransferId() != "" {
		return nil, fmt.Errorf("reference has %d bytes, expected at most %d, and none with transfer_id", len(query.Reference), protocol.MaxReferenceSize)
	}
	if id := request.GetTransferId(); id != "" {
		query.TransferID = new(protocol.TransferID)
		err = query.TransferID.UnmarshalText([]byte(id))
	} else {
		query.Address, err = protocol.ParseAddress(request.GetAddress())
	}
	if err == nil && request.GetCursor() != "" {
		query.Cursor, err = protocol.ParseFeedCursor(request.GetCursor(), shardCount)
	}
	if query.Cursor.GetAccount().IsFeed() {
		err = fmt.Errorf("%w: only a verifying client can read a history from the cursor of its feed", protocol.ErrInvalidCursor)
	}
	return query, err
}

func parseWatchRequest(request *salvorav1.WatchPaymentsRequest, shardCount int) (query *paymentstore.Query, err error) {
	query = &paymentstore.Query{Cursor: protocol.NewGenesisCursor(shardCount), Limit: maxPageEvents, OmitProofs: request.GetOmitProofs()}
	if query.Address, err = protocol.ParseAddress(request.GetAddress()); err == nil && request.GetCursor() != "" {
		query.Cursor, err = protocol.ParseFeedCursor(request.GetCursor(), shardCount)
	}
	if account := query.Cursor.GetAccount(); account.IsFeed() {
		query.Excluded, err = account.Coverage, account.CheckAddress(query.Address)
		if query.OmitProofs { // Only a verifying client needs the delivered events before Bound again.
			for shard, bound := range account.Bound {
				query.Cursor[shard].TransferOffset = max(query.Cursor[shard].TransferOffset, bound.TransferOffset)
			}
		}
	}
	return query, err
}

// convertStoreError gives a read of an account that the store does not keep a code that no client retries.
func convertStoreError(err error) error {
	if errors.Is(err, paymentstore.ErrAccountNotKept) {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return err
}

// newPrunedError names the first gap of page, which must have a ResumeCursor.
func newPrunedError(page *paymentstore.Page, pageStart *salvorav1.PageStart, formatCursor cursorFormatter) error {
	shard := 0
	for page.Cursor[shard] == page.ResumeCursor[shard] {
		shard++
	}
	start := min(page.Cursor[shard].TransferOffset, page.ResumeCursor[shard].TransferOffset)
	end := max(page.Cursor[shard].TransferOffset, page.ResumeCursor[shard].TransferOffset)
	detail, err := connect.NewErrorDetail(&salvorav1.Gap{ResumeCursor: formatCursor(page.ResumeCursor), Start: pageStart})
	if err != nil {
		return err
	}
	pruned := connect.NewError(connect.CodeNotFound,
		fmt.Errorf("pruned: the gateway lacks heights %d to %d of shard %d", start.GetHeight(), (end-1).GetHeight(), shard))
	pruned.AddDetail(detail)
	return pruned
}

func encodeEvents(events []paymentstore.Event) (transfers []*salvorav1.PaymentEvent, payouts []*salvorav1.PayoutEvent) {
	for _, event := range events {
		if event.Transfer == nil {
			payouts = append(payouts, &salvorav1.PayoutEvent{
				Amount: event.Payout.Amount.String(), Shard: uint32(event.Shard), Height: uint64(event.Offset.GetHeight()),
				Index: uint32(event.Offset.GetIndex() - protocol.FirstPayoutIndex), TimestampMs: uint64(event.Timestamp),
				BlockProof: event.BlockProof, BodyProof: event.BodyProof,
			})
			continue
		}
		status, reason := salvorav1.Status_STATUS_REJECTED, event.Result.String()
		if event.Result == protocol.ResultCommitted {
			status, reason = salvorav1.Status_STATUS_COMMITTED, ""
		}
		message := &salvorav1.PaymentEvent{
			Transfer:      encodeTransfer(event.Transfer),
			Status:        status,
			Reason:        reason,
			Shard:         uint32(event.Shard),
			Height:        uint64(event.Offset.GetHeight()),
			Index:         uint32(event.Offset.GetIndex()),
			TimestampMs:   uint64(event.Timestamp),
			BlockProof:    event.BlockProof,
			TransferProof: event.TransferProof,
			Fee:           event.Fee.String(),
			AccountPrice:  event.AccountPrice.String(),
			DebitIndex:    uint64(event.Index),
		}
		if hold := event.Transfer.Hold; hold != nil {
			message.HoldAmount, message.HoldCaptureKey = hold.Terms.Amount.String(), hold.Terms.CaptureKey.String()
		}
		transfers = append(transfers, message)
	}
	return transfers, payouts
}

func encodeTransfer(transfer *protocol.Transfer) *salvorav1.Transfer {
	message := &salvorav1.Transfer{
		NetworkId:    transfer.Network.String(),
		Payer:        transfer.Payer.String(),
		Id:           transfer.ID.String(),
		AnchorTimeMs: uint64(transfer.AnchorTime),
		MaxCharge:    transfer.MaxCharge.String(),
		Reference:    transfer.Reference,
		Hold:         apimessage.EncodeHoldAction(transfer.Hold),
		Signature:    hex.EncodeToString(transfer.Signature[:]),
	}
	for _, payment := range transfer.Payments {
		message.Payments = append(message.Payments, &salvorav1.Payment{Payee: payment.Payee.String(), Amount: payment.Amount.String()})
	}
	return message
}
