package gateway_test

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestGatewayPassesOnNoBalanceFromBeforeItsOwnBlocks(t *testing.T) {
	var replayed atomic.Pointer[[]byte]
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if data := replayed.Load(); data != nil && request.URL.Path == salvorav1connect.LedgerServiceGetBalanceProcedure {
				writer.Header().Set("Content-Type", "application/proto")
				_, _ = writer.Write(*data)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	f.startGateway()
	request := &salvorav1.GetBalanceRequest{Address: f.merchant.String()}
	service := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url)
	first := f.payMerchant(0)
	old, err := service.GetBalance(f.ctx, request)
	require.NoError(t, err)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), first, f.payMerchant(0))
	data, err := proto.Marshal(old)
	require.NoError(t, err)
	replayed.Store(&data)
	_, err = service.GetBalance(f.ctx, request)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(t, err, "behind")
}

func TestForwardedCallHasThePasswordAndNoUpgrade(t *testing.T) {
	var header atomic.Pointer[http.Header]
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceGetGenesisProcedure {
				header.Store(new(request.Header.Clone()))
			}
			next.ServeHTTP(writer, request)
		})
	}})
	upstream, err := url.Parse(f.network.GetURL(0))
	require.NoError(t, err)
	upstream.User = url.UserPassword("a", "b")
	f.upstreamURLs = []string{upstream.String()}
	f.startGateway()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+salvorav1connect.LedgerServiceGetGenesisProcedure, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Connection": {"Upgrade"}, "Upgrade": {"h2c"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "Basic YTpi", header.Load().Get("Authorization"))
	require.Empty(t, header.Load().Get("Upgrade"))
}

func TestStreamEndsWhenTheValidatorEndsIt(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	body, sender := io.Pipe()
	defer sender.Close()
	go func() { _, _ = io.WriteString(sender, "\x00\x00\x00\x00\x01{") }() // A malformed message.
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+salvorav1connect.LedgerServiceSubmitStreamProcedure, body)
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/grpc+json")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
}

func TestFeedRefusesAPageThatOmitsAnEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.payMerchant(0)
	url := f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
		cursor, err := f.ledger.GetFeedCursor(f.ctx)
		return &salvorav1.WatchPaymentsResponse{Cursor: cursor.String()}, err
	})
	_, err := f.readFeed(url, protocol.NewGenesisCursor(shardCount))
	knownbug.Expect(t, "K7", func(t testing.TB) { require.ErrorIs(t, err, protocol.ErrInvalidProof) })
}
