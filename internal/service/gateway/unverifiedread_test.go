package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestRetryAfterAlteredTransitionsGetsAnotherValidator(t *testing.T) {
	altered := [][]byte{[]byte("altered")}
	f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if id != 0 || request.URL.Path != salvorav1connect.LedgerServiceGetEpochTransitionsProcedure {
				next.ServeHTTP(writer, request)
				return
			}
			data, _ := proto.Marshal(&salvorav1.GetEpochTransitionsResponse{Transitions: altered})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(data)
		})
	}})
	ledger := f.newClient(client.Options{URLs: []string{f.network.GetURL(0), f.network.GetURL(1)}, DisableDirect: true})
	relay := ledger.NewRelay(func(protocol.RootReference) error { return nil })
	var transitions [][]byte
	for range 2 {
		response, err := relay.GetEpochTransitions(f.ctx, &salvorav1.GetEpochTransitionsRequest{})
		require.NoError(t, err)
		transitions = response.GetTransitions()
	}
	knownbug.Expect(t, "clients-16", func(t testing.TB) { require.NotEqual(t, altered, transitions) })
}
