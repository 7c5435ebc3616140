package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// newFixtureWithOneLie starts a gateway whose first call for a caller is answered by serveLie.
func newFixtureWithOneLie(t *testing.T, serveLie func(_ http.ResponseWriter, _ *http.Request, honest http.Handler)) *fixture {
	var hasLied atomic.Bool
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("X-Forwarded-For") != "" && !hasLied.Swap(true) {
				serveLie(writer, request, next)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	t.Cleanup(func() { require.True(t, hasLied.Load()) })
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	return f
}

// newAlteringHandler returns a handler that decodes the honest answer into message, and sends it after alterMessage.
func newAlteringHandler(message proto.Message, alterMessage func()) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		recorder := httptest.NewRecorder()
		request.Header.Del("Accept-Encoding")
		honest.ServeHTTP(recorder, request)
		if proto.Unmarshal(recorder.Body.Bytes(), message) == nil {
			alterMessage()
		}
		data, _ := proto.Marshal(message)
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(data)
	}
}

func TestGatewayPassesOnNoForgedFeeOrNetworkID(t *testing.T) {
	for name, forged := range map[string]*salvorav1.GetNetworkStatusResponse{"fee": {Fee: "77"}, "network_id": {NetworkId: protocol.NetworkID{1}.String()}} {
		t.Run(name, func(t *testing.T) {
			var message salvorav1.GetNetworkStatusResponse
			f := newFixtureWithOneLie(t, newAlteringHandler(&message, func() { proto.Merge(&message, forged) }))
			status, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).GetNetworkStatus(f.ctx, &salvorav1.GetNetworkStatusRequest{})
			require.NoError(t, err)
			require.Equal(t, f.network.Genesis.Parameters.Fee.String(), status.GetFee())
			require.Equal(t, f.network.Genesis.NetworkID().String(), status.GetNetworkId())
		})
	}
}

func TestGatewayPassesOnOnlyTheProvenHeadOfFinalBlocks(t *testing.T) {
	type head = salvorav1.ShardHead
	for name, forgeHead := range map[string]func(honest, old, other *head) *head{
		"plain fields": func(honest, _, _ *head) *head { return &head{Shard: 1, Height: 1 << 40, Proof: honest.GetProof()} },
		"no proof":     func(_, _, _ *head) *head { return &head{Height: 1 << 40} },
		"old head":     func(_, old, _ *head) *head { return old },
		"other shard":  func(_, _, other *head) *head { return other },
	} {
		t.Run(name, func(t *testing.T) {
			var message salvorav1.GetFinalBlocksResponse
			var old, other atomic.Pointer[head]
			f := newFixtureWithOneLie(t, newAlteringHandler(&message, func() { message.Head = forgeHead(message.GetHead(), old.Load(), other.Load()) }))
			fetchHead := func(url string, shard uint32) *head {
				request := &salvorav1.GetFinalBlocksRequest{Shard: shard, FromHeight: 1}
				page, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, url).GetFinalBlocks(f.ctx, request)
				require.NoError(t, err)
				require.NotEmpty(t, page.GetBlocks())
				return page.GetHead()
			}
			old.Store(fetchHead(f.network.GetURL(0), 0))
			f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(0))
			other.Store(fetchHead(f.network.GetURL(0), 1))

			actual := fetchHead(f.url, 0)
			var proof protocol.HeaderProof
			require.NoError(t, codec.Decode(actual.GetProof(), &proof))
			require.Zero(t, actual.GetShard())
			require.Zero(t, proof.Header.Shard)
			require.EqualValues(t, proof.Header.Height, actual.GetHeight())
			require.Greater(t, actual.GetHeight(), old.Load().GetHeight())
		})
	}
}

func TestGatewayPassesOnNoForgedRefusalOfAValidRead(t *testing.T) {
	for method, body := range map[string]string{
		"GetBalance":     fmt.Sprintf(`{"address": %q}`, protocol.Address(protocol.DeriveDevelopmentKey(0).Public())),
		"GetFinalBlocks": `{"from_height": 1}`, "GetHeads": "{}", "GetNetworkStatus": "{}", "GetEpochTransitions": "{}",
	} {
		for _, code := range []connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound} {
			t.Run(method+" "+code.String(), func(t *testing.T) {
				f := newFixtureWithOneLie(t, func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("forged")))
				})
				expected := http.StatusOK
				if method == "GetFinalBlocks" && code == connect.CodeNotFound {
					expected = http.StatusNotFound // The caller then asks the archive.
				}
				actual, text := f.sendRequest(http.MethodPost, path.Join("/", salvorav1connect.LedgerServiceName, method), strings.NewReader(body))
				require.Equal(t, expected, actual, text)
			})
		}
	}
}

func TestGatewayRefusesAnInvalidReadAsAValidatorDoes(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	listRefusals := func(url string) (texts []string) {
		addRefusal := func(_ any, err error) {
			require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
			texts = append(texts, err.Error())
		}
		ledger, address := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, url), f.merchant.String()
		addRefusal(ledger.GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: "x"}))
		addRefusal(ledger.GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: address, After: []string{"x"}}))
		addRefusal(ledger.GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: address, TimeoutMs: 30_001}))
		addRefusal(ledger.GetFinalBlocks(f.ctx, &salvorav1.GetFinalBlocksRequest{}))
		addRefusal(ledger.GetFinalBlocks(f.ctx, &salvorav1.GetFinalBlocksRequest{Shard: shardCount, FromHeight: 1}))
		return texts
	}
	require.Equal(t, listRefusals(f.network.GetURL(0)), listRefusals(f.url))
}

func TestHistoryAfterAStatusOfTheGatewayNeverLacksThatPayment(t *testing.T) {
	var servesBlocks atomic.Bool
	var oldHeads atomic.Pointer[salvorav1.GetHeadsResponse]
	servesBlocks.Store(true)
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch method, heads := path.Base(request.URL.Path), oldHeads.Load(); {
			case method == "GetHeads" && heads != nil:
				data, _ := proto.Marshal(heads)
				writer.Header().Set("Content-Type", "application/proto")
				_, _ = writer.Write(data)
			case (method == "GetFinalBlocks" || method == "GetSegment") && !servesBlocks.Load():
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("unavailable")))
			default:
				next.ServeHTTP(writer, request)
			}
		})
	}})
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	heads, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).GetHeads(f.ctx, &salvorav1.GetHeadsRequest{})
	require.NoError(t, err)
	oldHeads.Store(heads)
	servesBlocks.Store(false)
	statuses, err := f.collectStatuses("Submit", f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 1), 5))
	require.NoError(t, err)
	require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_SETTLED}, statuses)

	hasHistory := func() bool {
		page, err := f.service.GetHistory(f.ctx, &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}})
		if err != nil {
			require.ErrorContains(t, err, "unavailable: behind")
			return false
		}
		require.Len(t, page.GetEvents(), 1)
		return true
	}
	require.False(t, hasHistory(), "the heads are from before the payment")
	oldHeads.Store(nil)
	for !hasHistory() {
		servesBlocks.Store(true)
	}
}
