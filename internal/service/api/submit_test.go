package api

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// steppingLoop runs the simulation for one second after each callback.
type steppingLoop struct {
	sync.Mutex
	*querytest.Fixture
}

func (l *steppingLoop) Post(callback func()) {
	l.Lock()
	defer l.Unlock()
	l.Member.Loop.Post(callback)
	l.World.RunFor(time.Second)
}

func TestSubmitThatReturnedPendingIsForwardedAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := querytest.NewFixture(t, querytest.Options{})
		f.Shards[0].Refusal = ingress.BusyDestination
		handler := NewHandler(Config{QueryLoop: &steppingLoop{Fixture: f}, Ingress: f.Member.Ingress, Genesis: f.Chain.Genesis})
		client := salvorav1connect.NewLedgerServiceClient(startPipeServer(t, handler, 0), "http://localhost")
		form := &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(f.NewTransfer(f.Payer, f.Payee, 1))}
		response, err := client.Submit(t.Context(), &salvorav1.SubmitRequest{Form: form})
		require.NoError(t, err)
		require.Equal(t, salvorav1.Status_STATUS_PENDING, response.GetResult().GetStatus())
		synctest.Wait()
		f.Shards[0].Refusal = ingress.NotBusy
		f.RunRounds(8)
		f.RequireBalance(f.Member, f.Payer, protocol.DevelopmentBalance-1)
	})
}
