package gateway_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// waitUntilPruned returns once the gateway reports a gap in place of the merchant's newest event.
func (f *fixture) waitUntilPruned() {
	request := &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}}
	for err := error(nil); connect.CodeOf(err) != connect.CodeNotFound; time.Sleep(20 * time.Millisecond) {
		_, err = f.service.GetHistory(f.ctx, request)
		require.NoError(f.t, f.ctx.Err())
	}
}

func TestFeedFailsIfAGatewayRepeatsAGap(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	start := f.getAccountCursor()
	f.payMerchant(0)
	var hasSentMessage atomic.Bool
	url := f.startFaultyGateway(func(request *salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
		if !hasSentMessage.Swap(true) {
			return &salvorav1.WatchPaymentsResponse{Cursor: start.WithAccount(nil).String()}, nil
		}
		gap := &salvorav1.Gap{ResumeCursor: request.GetCursor(), Start: &salvorav1.PageStart{Address: request.GetAddress(), Cursor: request.GetCursor()}}
		detail, err := connect.NewErrorDetail(gap)
		refusal := connect.NewError(connect.CodeNotFound, errors.Join(errors.New("pruned"), err))
		refusal.AddDetail(detail)
		return nil, refusal
	})
	reader, err := f.ledger.NewGateway(url, 5*time.Second)
	require.NoError(t, err)
	err = reader.WatchPayments(f.ctx, f.merchant, start, func(*client.PaymentPage) error { return errFeedComplete })
	require.ErrorIs(t, err, client.ErrIncomplete)
	require.ErrorContains(t, err, "lack credits of 5")
}

func TestHistoryIsCompleteIfItsGapHidesOnlyTheOpeningBalance(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.retention = 500 * time.Millisecond
	f.startGateway()
	f.waitUntilPruned()
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 10)
	require.NoError(t, err)
	require.True(t, page.IsBalanceChecked)
	require.Equal(t, new(protocol.Amount(protocol.DevelopmentBalance)), page.OpeningBalance)
}
