// Package gatewaytest owns a proxy that plays a dishonest gateway in tests.
package gatewaytest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

// Omitter passes on the answers of an honest gateway, without some events. Every proof that it sends is valid.
type Omitter struct {
	// IsOmitted selects transfers, and IsPayoutOmitted payouts. Either may be nil.
	IsOmitted       func(*salvorav1.PaymentEvent) bool
	IsPayoutOmitted func(*salvorav1.PayoutEvent) bool
	// RefusedProcedure, if set, is answered with unavailable.
	RefusedProcedure string

	honest salvorav1connect.GatewayServiceClient
}

// Start serves the whole API of the gateway at honestURL until the test ends, and returns its own URL.
func (o Omitter) Start(t testing.TB, honestURL string) string {
	target, err := url.Parse(honestURL)
	require.NoError(t, err)
	o.honest = salvorav1connect.NewGatewayServiceClient(http.DefaultClient, honestURL)
	mux := http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{
		Rewrite:      func(request *httputil.ProxyRequest) { request.SetURL(target) },
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) },
	})
	const history, feed = salvorav1connect.GatewayServiceGetHistoryProcedure, salvorav1connect.GatewayServiceWatchPaymentsProcedure
	mux.Handle(history, connect.NewUnaryHandlerSimple(history, o.getHistory))
	mux.Handle(feed, connect.NewServerStreamHandlerSimple(feed, o.watchPayments))
	if o.RefusedProcedure != "" {
		mux.HandleFunc(o.RefusedProcedure, func(writer http.ResponseWriter, request *http.Request) {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("refused")))
		})
	}
	server := httptest.NewServer(mux)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

func (o Omitter) getHistory(ctx context.Context, request *salvorav1.GetHistoryRequest) (*salvorav1.GetHistoryResponse, error) {
	response, err := o.honest.GetHistory(ctx, request)
	if err == nil {
		response.Events, response.Payouts = o.filterPage(response.GetEvents(), response.GetPayouts())
	}
	return response, err
}

func (o Omitter) watchPayments(ctx context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse]) error {
	source, err := o.honest.WatchPayments(ctx, request)
	if err != nil {
		return err
	}
	for source.Receive() {
		message := source.Msg()
		message.Events, message.Payouts = o.filterPage(message.GetEvents(), message.GetPayouts())
		if err := stream.Send(message); err != nil {
			return err
		}
	}
	return source.Err()
}

func (o Omitter) filterPage(events []*salvorav1.PaymentEvent, payouts []*salvorav1.PayoutEvent) ([]*salvorav1.PaymentEvent, []*salvorav1.PayoutEvent) {
	return filterEvents(events, o.IsOmitted, func(event *salvorav1.PaymentEvent) *[]byte { return &event.BlockProof }),
		filterEvents(payouts, o.IsPayoutOmitted, func(event *salvorav1.PayoutEvent) *[]byte { return &event.BlockProof })
}

// filterEvents moves the block proof of an omitted event to the next one of its block.
func filterEvents[Event any](events []Event, isOmitted func(Event) bool, getBlockProof func(Event) *[]byte) (kept []Event) {
	var unsentProof []byte
	for _, event := range events {
		if proof := *getBlockProof(event); len(proof) > 0 {
			unsentProof = proof
		}
		if isOmitted == nil || !isOmitted(event) {
			*getBlockProof(event), unsentProof = unsentProof, nil
			kept = append(kept, event)
		}
	}
	return kept
}
