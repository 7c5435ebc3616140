package gateway_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/ledgerproxy"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestSubmitIsAnsweredWhileTheDiskIsBlocked(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	transfer := f.network.NewTransfer(f.network.GetAccount(0, 0), f.network.GetAccount(0, 1), 5)
	blocked, released, answered := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	markBlocked := sync.OnceFunc(func() { close(blocked) })
	proxy := ledgerproxy.NewStatusProxy(apitest.NewReader(t, reader.Options{Genesis: f.network.Genesis}), func(protocol.RootReference) error {
		markBlocked()
		<-released
		return nil
	})
	go func() {
		_, err := proxy.FetchStatus(f.ctx, transfer, testTimeout, true, func(ctx context.Context, node salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error) {
			response, err := node.Submit(ctx, &salvorav1.SubmitRequest{
				Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(transfer)}, WaitFor: salvorav1.Status_STATUS_COMMITTED,
			})
			return response.GetResult(), err
		})
		answered <- err
	}()
	_, err := f.ledger.AwaitOutcome(f.ctx, transfer)
	require.NoError(t, err, "the transfer is sent, and another node has its status")
	select {
	case <-blocked:
	case <-f.ctx.Done():
		require.FailNow(t, "the proxy has not stored the root block of the status")
	}
	knownbug.Expect(t, "gateway-disk-blocks-submit", knownbug.Checks{
		Fixed: func(t testing.TB) {
			require.Eventually(t, func() bool { return len(answered) > 0 }, time.Second, 10*time.Millisecond)
		},
		Bound: func(t testing.TB) {
			close(released)
			require.NoError(t, <-answered)
		},
	})
}
