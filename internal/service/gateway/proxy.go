package gateway

import (
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/paymentstore"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// newLedgerProxy serves LedgerService from validators. No read of the present is older than the gateway's blocks
// or than its earlier answers, also after a restart.
func newLedgerProxy(ledger *client.Client, store *paymentstore.Store, genesis *protocol.Genesis, logger *slog.Logger) http.Handler {
	relay := api.NewLedgerHandler(api.NewStatusProxy(ledger.NewRelay(store.RaiseRootBlock), ledger.NewStatusRelay(store.RaiseRootBlock), genesis))
	mux := http.NewServeMux()
	mux.Handle("/", newReverseProxy(ledger.NewForwarder(), logger))
	for _, procedure := range []string{
		salvorav1connect.LedgerServiceSubmitProcedure,
		salvorav1connect.LedgerServiceAwaitStatusProcedure,
		salvorav1connect.LedgerServiceSubmitBatchProcedure,
		salvorav1connect.LedgerServiceSubmitStreamProcedure,
		salvorav1connect.LedgerServiceGetGenesisProcedure,
		salvorav1connect.LedgerServiceGetBalanceProcedure,
		salvorav1connect.LedgerServiceGetHeadsProcedure,
		salvorav1connect.LedgerServiceGetRootAncestorsProcedure,
		salvorav1connect.LedgerServiceGetEpochTransitionsProcedure,
		salvorav1connect.LedgerServiceGetNetworkStatusProcedure,
		salvorav1connect.LedgerServiceGetFinalBlocksProcedure,
		salvorav1connect.LedgerServiceGetEpochStateProcedure,
		salvorav1connect.LedgerServiceGetStateChunkProcedure,
	} {
		mux.HandleFunc(procedure, func(writer http.ResponseWriter, request *http.Request) {
			host, _, _ := net.SplitHostPort(request.RemoteAddr)
			relay.ServeHTTP(writer, request.WithContext(client.WithCallerAddress(request.Context(), host)))
		})
	}
	return mux
}

// rewriteRequest leaves the choice of a node to the transport.
func rewriteRequest(request *httputil.ProxyRequest) {
	request.SetXForwarded()
	// An upgrade, such as curl's to HTTP/2, concerns only the caller's connection.
	request.Out.Header.Del("Connection")
	request.Out.Header.Del("Upgrade")
}

// newReverseProxy forwards calls unchanged. Their callers verify the answers, as they would a validator's.
func newReverseProxy(transport http.RoundTripper, logger *slog.Logger) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite:       rewriteRequest,
		Transport:     transport,
		FlushInterval: -1,
		ErrorLog:      slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
		ErrorHandler:  api.WriteUnavailable,
		ModifyResponse: func(response *http.Response) error {
			// A validator must not be able to serve a page from the dashboard's origin.
			response.Header.Set("Content-Security-Policy", "sandbox; default-src 'none'")
			// The gateway sets its own, and browsers refuse duplicates.
			maps.DeleteFunc(response.Header, func(name string, _ []string) bool { return strings.HasPrefix(name, "Access-Control-") })
			return nil
		},
	}
}
