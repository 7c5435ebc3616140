package api

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

const largeProofBytes = 1 << 20

type largeProofLedger struct {
	salvorav1connect.UnimplementedLedgerServiceHandler
}

func (largeProofLedger) GetBalance(context.Context, *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
	return &salvorav1.GetBalanceResponse{Proof: make([]byte, largeProofBytes)}, nil
}

func TestUnreadBalanceProofsOfOneClientAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := salvorav1connect.NewLedgerServiceHandler(largeProofLedger{}, newHandlerOptions())
		client := startPipeServer(t, newLedgerMux(handler), 1)
		requestBalance := func(expectedCode int) *http.Response {
			response, err := client.Post(balanceURL, "application/proto", strings.NewReader(""))
			require.NoError(t, err)
			require.Equal(t, expectedCode, response.StatusCode)
			return response
		}
		for range maxBalanceBytes / largeProofBytes / 2 {
			unread := requestBalance(http.StatusOK)
			t.Cleanup(func() { _ = unread.Body.Close() })
		}
		require.NoError(t, requestBalance(http.StatusTooManyRequests).Body.Close())
		time.Sleep(IOTimeout + IOTimeout/2)
		require.NoError(t, requestBalance(http.StatusOK).Body.Close())
	})
}
