package gateway

import (
	"net"
	"net/http"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/protocol"
)

// newLedgerProxy serves LedgerService from validators. No read of the present is older than the root blocks that
// storeSession has received, also after a restart.
func newLedgerProxy(ledger *client.Client, storeSession func(protocol.RootReference) error, genesis *protocol.Genesis) http.Handler {
	relay := api.NewLedgerHandler(api.NewStatusProxy(ledger.NewRelay(storeSession), ledger.NewStatusRelay(storeSession), genesis))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host, _, _ := net.SplitHostPort(request.RemoteAddr)
		relay.ServeHTTP(writer, request.WithContext(client.WithCallerAddress(request.Context(), host)))
	})
}
