package gateway

import (
	"context"
	"fmt"
	"net/http"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// serveFork answers with cause until ctx ends, once the store is proved to hold a lost chain. The store stays as it is,
// because it may be the only record of the lost payments. The calls by which a client proves the fork are still forwarded.
func (g *gateway) serveFork(ctx context.Context, cause error) error {
	g.Logger.Error("the database holds a lost chain; keep it as the record of the undone payments, and restart with an empty data directory",
		"directory", g.DataDirectory, "error", cause)
	live, err := reader.New(reader.Options{Genesis: g.Genesis, URLs: g.URLs, DisableDirect: len(g.URLs) > 0})
	if err != nil {
		return err
	}
	defer live.Close()
	refusal := fmt.Errorf("%w: this gateway's database holds a lost chain, up to root block %s", protocol.ErrForked, g.ledger.Verifier.GetRootBlock())
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) { api.WriteError(writer, request, refusal) })
	mux.HandleFunc("GET /ready", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, refusal.Error(), http.StatusServiceUnavailable)
	})
	forwarder := api.NewGatewayMux(salvorav1connect.UnimplementedGatewayServiceHandler{}, newLedgerProxy(live, func(protocol.RootReference) error { return nil }, g.Genesis))
	for _, procedure := range []string{
		salvorav1connect.LedgerServiceGetGenesisProcedure,
		salvorav1connect.LedgerServiceGetHeadsProcedure,
		salvorav1connect.LedgerServiceGetRootAncestorsProcedure,
		salvorav1connect.LedgerServiceGetEpochTransitionsProcedure,
	} {
		mux.Handle(procedure, forwarder)
	}
	defer g.handler.serveUntil(ctx, mux)()
	<-ctx.Done()
	return context.Cause(ctx)
}
