package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// debitWaitTimeouts is the time for which a gateway may lack the next debit, in answer timeouts. It trails the validators.
const debitWaitTimeouts = 2

// ReadDebits passes the proved transfers of payer to onPage, from the debit at lastIndex down to that at firstIndex
// without a gap. Rejections are debits too. It fails with ErrIncomplete at the first debit that the gateway does not prove.
// The debits may precede Options.Checkpoint.
func (g *Gateway) ReadDebits(ctx context.Context, payer protocol.Address, firstIndex, lastIndex protocol.DebitIndex, onPage func([]PaymentEvent) error) error {
	firstIndex = max(firstIndex, 1)
	for attempt, progressTime := 0, time.Now(); lastIndex >= firstIndex; attempt++ {
		events, err := g.fetchDebits(ctx, payer, firstIndex, lastIndex)
		switch {
		case err != nil:
		case len(events) > 0:
			err = onPage(events)
			lastIndex, attempt, progressTime = lastIndex-protocol.DebitIndex(len(events)), 0, time.Now()
		case time.Since(progressTime) >= debitWaitTimeouts*g.reader.Nodes.AnswerTimeout || !realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt)):
			err = fmt.Errorf("%w: %s does not prove debit %d", ErrIncomplete, g.node.URL, lastIndex)
		}
		if err != nil {
			return fmt.Errorf("read the debits of %s: %w", payer, err)
		}
	}
	return nil
}

// fetchDebits returns the consecutive debits from lastIndex down that one response proves.
func (g *Gateway) fetchDebits(ctx context.Context, payer protocol.Address, firstIndex, lastIndex protocol.DebitIndex) (events []PaymentEvent, _ error) {
	request := &salvorav1.GetDebitsRequest{Payer: payer.String(), FirstIndex: uint64(firstIndex), LastIndex: uint64(lastIndex)}
	err := g.retryCall(ctx, func(ctx context.Context, _ *silenceTimer) error {
		response, err := g.service.GetDebits(ctx, request)
		if err != nil {
			return err
		}
		page := newPageVerifier(g, payer, nil, true)
		page.acceptsAncestors, events = true, nil
		_, err = verifyEach(ctx, page, response.GetGroups(), func(message *salvorav1.DebitGroup) (_ struct{}, err error) {
			var group protocol.TransferGroup
			if err := codec.Decode(message.GetTransferProof(), &group); err != nil {
				return struct{}{}, err
			}
			groupStart := (group.Path.Index - 1) * protocol.TransferGroupSize
			if _, _, err := group.VerifyTransfer(page.header, groupStart+len(group.Transfers)-1); err != nil {
				return struct{}{}, err
			}
			for index, transfer := range slices.Backward(group.Transfers) {
				if next := lastIndex - protocol.DebitIndex(len(events)); transfer.Payer == payer && group.Debits[index].Index == next && next >= firstIndex {
					events = append(events, *page.newTransferEvent(transfer, group.Debits[index], groupStart+index).payment)
				}
			}
			return struct{}{}, nil
		})
		if len(events) > 0 { // The next call reports the error.
			return nil
		}
		return err
	})
	return events, err
}
