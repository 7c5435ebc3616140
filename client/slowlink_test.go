package client_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestPageThatIsArrivingOutlastsTheGatewayTimeout(t *testing.T) {
	const timeout = 2 * time.Second
	f := newFixture(t, querytest.Options{})
	cursor := protocol.NewGenesisCursor(2).WithNetwork(f.Genesis.NetworkID())
	data, err := proto.Marshal(&salvorav1.GetHistoryResponse{Start: &salvorav1.PageStart{Address: protocol.Address(f.payee.Public()).String(), Cursor: cursor.String()}})
	require.NoError(t, err)
	f.overrides.Store(salvorav1connect.GatewayServiceGetHistoryProcedure, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/proto")
		for index := range data {
			_, _ = writer.Write(data[index : index+1])
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(2 * timeout / time.Duration(len(data)))
		}
	}))
	gateway, err := f.newEntryClient(0).NewGateway(f.GetURL(0), timeout)
	require.NoError(t, err)
	_, err = gateway.GetHistory(f.ctx, f.payee.Public(), cursor, 1)
	require.NoError(t, err)
}

func TestTransferSettlesWhenHeadsArriveAfterTheFirstTimeout(t *testing.T) {
	const roundTrip = 2500 * time.Millisecond
	f := newFixture(t, querytest.Options{})
	overrideUnary(f, salvorav1connect.LedgerServiceGetHeadsProcedure, func(ctx context.Context, request *salvorav1.GetHeadsRequest) (*salvorav1.GetHeadsResponse, error) {
		realtime.Sleep(ctx, roundTrip)
		return f.newHonestService().GetHeads(ctx, request)
	})
	_, err := f.newEntryClient(0).SubmitAndWait(f.ctx, f.NewTransfer(f.payer, f.payee, 1), client.StatusSettled)
	require.NoError(t, err)
}
