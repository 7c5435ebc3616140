package gateway

import (
	"net"
	"net/http"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/ledgerproxy"
	"github.com/salvora/salvora/protocol"
)

// newLedgerProxy serves LedgerService from validators. No read of the present is older than the root blocks that
// storeSession has received, also after a restart.
func newLedgerProxy(ledger *reader.Reader, storeSession func(protocol.RootReference) error, genesis *protocol.Genesis) http.Handler {
	proxy := api.NewLedgerHandler(api.NewStatusProxy(ledgerproxy.NewReadProxy(ledger, storeSession), ledgerproxy.NewStatusProxy(ledger, storeSession), genesis))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, _, _ := net.SplitHostPort(request.RemoteAddr)
		proxy.ServeHTTP(writer, request.WithContext(nodepool.WithCallerAddress(request.Context(), host)))
	})
}
