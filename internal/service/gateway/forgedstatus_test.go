package gateway_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestGatewayPassesOnNoForgedStatus(t *testing.T) {
	var isLying atomic.Bool
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != salvorav1connect.LedgerServiceSubmitProcedure || !isLying.Swap(false) {
				next.ServeHTTP(writer, request)
				return
			}
			data, _ := proto.Marshal(&salvorav1.SubmitResponse{Result: &salvorav1.TransferStatus{Status: salvorav1.Status_STATUS_EXPIRED}})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(data)
		})
	}})
	paid, err := f.ledger.Pay(f.ctx, f.network.GetAccount(1, 0), f.merchant, 5)
	require.NoError(t, err)
	f.startGateway()
	resendTransfer := func() salvorav1.Status {
		response, _ := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).Submit(f.ctx, &salvorav1.SubmitRequest{
			Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(paid.Transfer)}, WaitFor: salvorav1.Status_STATUS_SETTLED,
		})
		return response.GetResult().GetStatus()
	}
	require.Equal(t, salvorav1.Status_STATUS_SETTLED, resendTransfer())
	isLying.Store(true)
	status := resendTransfer()
	knownbug.Expect(t, "operator-23", func(t testing.TB) { require.Equal(t, salvorav1.Status_STATUS_SETTLED, status) })
}
