package api

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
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
	longtest.SkipIfShort(t)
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

func TestUnreadHTTP1ResponseEndsAfterTheTimeout(t *testing.T) {
	for name, serveCall := range map[string]http.HandlerFunc{"refusal": refuseCall, "no body": func(http.ResponseWriter, *http.Request) {}} {
		synctest.Test(t, func(t *testing.T) {
			listener, server := make(hosttest.PipeListener), &http.Server{Handler: LimitUnreadResponses(serveCall), ReadTimeout: time.Hour}
			go func() { _ = server.Serve(listener) }()
			defer func() { require.NoError(t, server.Close()) }()
			local, remote := net.Pipe()
			listener <- remote
			_, err := io.WriteString(local, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
			require.NoError(t, err)
			time.Sleep(IOTimeout + time.Second)
			_, err = local.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, name)
		})
	}
}

func TestOversizedRequestWithoutContentLengthIsInvalid(t *testing.T) {
	for _, test := range []struct {
		procedure, contentType string
		maxBytes               int
	}{
		{salvorav1connect.LedgerServiceGetBalanceProcedure, "application/json", maxRequestBytes},
		{salvorav1connect.LedgerServiceGetStateChunkProcedure, "application/proto", maxRequestBytes},
		{salvorav1connect.LedgerServiceSubmitBatchProcedure, "application/connect+json", maxRequestBytes},
		{salvorav1connect.LedgerServicePinStateProcedure, "application/json", maxStreamMessageBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, handler := salvorav1connect.NewLedgerServiceHandler(new(service), newHandlerOptions())
			body := io.NopCloser(strings.NewReader(strings.Repeat(" ", test.maxBytes+1)))
			response, err := startPipeServer(t, newLedgerMux(handler), 0).Post("http://localhost"+test.procedure, test.contentType, body)
			require.NoError(t, err)
			text, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Contains(t, string(text), "invalid_argument", test.procedure)
			require.Contains(t, string(text), fmt.Sprintf("exceeds the limit of %d bytes", test.maxBytes), test.procedure)
		})
	}
}
