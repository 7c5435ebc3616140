package api

import (
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/query"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

// NewGatewayMux returns the routes of a gateway's two services. ledger gets each call of LedgerService that
// is within a validator's limits.
func NewGatewayMux(gateway salvorav1connect.GatewayServiceHandler, ledger http.Handler) *http.ServeMux {
	path, handler := salvorav1connect.NewGatewayServiceHandler(gateway, newHandlerOptions())
	mux := newLedgerMux(ledger)
	mux.Handle(path, limitConcurrency(limitUnaryCall(handler, maxRequestBytes), "gateway reads", maxBulkReads))
	mux.Handle(salvorav1connect.GatewayServiceWatchPaymentsProcedure, limitFeeds(limitUnaryCall(disableProxyBuffering(handler), maxStreamMessageBytes), connlimit.ReadBudget().HTTPConnections))
	return mux
}

// limitFeeds leaves a third of connectionLimit to other calls and to refusals. An HTTP/1.1 feed occupies a connection, also
// in the overdraft of its limit and while it waits for a slot.
func limitFeeds(next http.Handler, connectionLimit int) http.Handler {
	feeds, limit := limitConcurrency(next, "feeds", maxCalls), connectionLimit/3
	http1Feeds := limitQueuedCalls(feeds, "feeds over HTTP/1.1", limit, limit/2)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 1 {
			http1Feeds.ServeHTTP(writer, request)
		} else {
			feeds.ServeHTTP(writer, request)
		}
	})
}

// NewLedgerHandler serves ledger with a validator's encodings.
func NewLedgerHandler(ledger salvorav1connect.LedgerServiceHandler) http.Handler {
	_, handler := salvorav1connect.NewLedgerServiceHandler(ledger, newHandlerOptions())
	return handler
}

// LimitWriteTime applies the API's write timeout to another handler.
func LimitWriteTime(next http.Handler) http.Handler { return limitWriteTime(next) }

// WriteUnavailable answers a call with the code unavailable, in the caller's protocol.
func WriteUnavailable(writer http.ResponseWriter, request *http.Request, cause error) {
	WriteError(writer, request, fmt.Errorf("%w: %w", query.ErrUnavailable, cause))
}

// WriteError ends a call with the code of err.
func WriteError(writer http.ResponseWriter, request *http.Request, err error) {
	_ = connect.NewErrorWriter().Write(writer, request, convertError(err)) // Fails only if the client has gone.
}

// writeOversized refuses a call with a code that no client retries.
func writeOversized(writer http.ResponseWriter, request *http.Request, maxBytes int64) {
	err := newInvalidArgument(fmt.Errorf("the request exceeds the limit of %d bytes", maxBytes))
	_ = connect.NewErrorWriter().Write(writer, request, err) // Fails only if the client has gone.
}

// refuseGatewayCall is a validator's answer to GatewayService. Clients retry a 404, which a reverse proxy also sends.
func refuseGatewayCall(writer http.ResponseWriter, request *http.Request) {
	err := newInvalidArgument(errors.New("this node is not a gateway, but a validator; read histories and feeds from a gateway's URL"))
	_ = connect.NewErrorWriter().Write(writer, request, err) // Fails only if the client has gone.
}
