package api

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

const balanceURL = "http://localhost" + salvorav1connect.LedgerServiceGetBalanceProcedure

func refuseCall(writer http.ResponseWriter, request *http.Request) {
	WriteBusy(writer, request, errors.New("test refusal"))
}

func TestUnreadShortResponseEndsAfterTheTimeout(t *testing.T) {
	for name, handler := range map[string]http.Handler{
		"refusal":       LimitUnreadResponses(http.HandlerFunc(refuseCall)),
		"accepted call": newLedgerMux(http.HandlerFunc(refuseCall)),
	} {
		synctest.Test(t, func(t *testing.T) {
			client := startPipeServer(t, handler, 1)
			readAfter := func(delay time.Duration) error {
				response, err := client.Post(balanceURL, "application/json", nil)
				require.NoError(t, err)
				time.Sleep(delay)
				_, err = io.ReadAll(response.Body)
				return errors.Join(err, response.Body.Close())
			}
			require.NoError(t, readAfter(IOTimeout-time.Second), name)
			require.Error(t, readAfter(IOTimeout+time.Second), name)
		})
	}
}

func TestUnreadRefusalsOfOneClientAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startPipeServer(t, LimitUnreadResponses(http.HandlerFunc(refuseCall)), 1)
		for index := range maxCalls/2 + 1 {
			response, err := client.Post(balanceURL, "application/json", nil)
			if require.Equal(t, index < maxCalls/2, err == nil, "call %d: %v", index, err); err == nil {
				t.Cleanup(func() { _ = response.Body.Close() })
			}
		}
	})
}

func TestOversizedRequestWithoutContentLengthIsInvalid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := salvorav1connect.NewLedgerServiceHandler(new(service), newHandlerOptions())
		body := io.NopCloser(strings.NewReader(strings.Repeat(" ", maxRequestBytes+1)))
		response, err := startPipeServer(t, newLedgerMux(handler), 0).Post(balanceURL, "application/json", body)
		require.NoError(t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Contains(t, string(text), "invalid_argument")
	})
}
