package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// recordedNetwork makes all validators repeat one answer to GetBalance, and if isCutOff refuse the other calls that show a new block.
type recordedNetwork struct {
	answer   atomic.Pointer[salvorav1.GetBalanceResponse]
	isCutOff atomic.Bool
}

func (r *recordedNetwork) wrapHandler(_ protocol.ValidatorID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch answer := r.answer.Load(); {
		case answer != nil && request.URL.Path == salvorav1connect.LedgerServiceGetBalanceProcedure:
			data, _ := proto.Marshal(answer)
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(data)
		case r.isCutOff.Load() && request.URL.Path != salvorav1connect.LedgerServiceGetRootAncestorsProcedure:
			writer.WriteHeader(http.StatusBadGateway)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}

// fetchBalance reads the merchant's balance without a verifying client.
func (f *fixture) fetchBalance(url string) (*salvorav1.GetBalanceResponse, error) {
	return salvorav1connect.NewLedgerServiceClient(http.DefaultClient, url).GetBalance(f.ctx, &salvorav1.GetBalanceRequest{Address: f.merchant.String()})
}

func (f *fixture) requireBalanceIsBehind() {
	f.t.Helper()
	_, err := f.fetchBalance(f.url)
	require.Equal(f.t, connect.CodeUnavailable, connect.CodeOf(err))
	require.ErrorContains(f.t, err, "behind")
}

func TestGatewayPassesOnNoBalanceFromBeforeItsOwnBlocks(t *testing.T) {
	var network recordedNetwork
	f := newFixture(t, apitest.Options{WrapHandler: network.wrapHandler})
	f.startGateway()
	first := f.payMerchant(0)
	old, err := f.fetchBalance(f.network.GetURL(0))
	require.NoError(t, err)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), first, f.payMerchant(0))
	network.answer.Store(old)
	f.requireBalanceIsBehind()

	network.isCutOff.Store(true)
	f.stopGateway()
	f.startGateway()
	f.requireBalanceIsBehind()
}

func TestRestartedGatewayPassesOnNoBalanceFromBeforeItsLastAnswer(t *testing.T) {
	var network recordedNetwork
	f := newFixture(t, apitest.Options{WrapHandler: network.wrapHandler})
	old, err := f.fetchBalance(f.network.GetURL(0))
	require.NoError(t, err)
	f.payMerchant(0)
	recent, err := f.fetchBalance(f.network.GetURL(0))
	require.NoError(t, err)
	network.answer.Store(recent)
	network.isCutOff.Store(true) // The gateway stores no block.
	f.startGateway()
	_, err = f.fetchBalance(f.url)
	require.NoError(t, err)
	f.waitForReadiness(http.StatusServiceUnavailable, "no stored block")

	network.answer.Store(old)
	f.stopGateway()
	f.startGateway()
	f.requireBalanceIsBehind()
}

// serveWithAnyPin lets PinState, which a gateway does not verify, succeed without a proof.
func serveWithAnyPin(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	if request.URL.Path == salvorav1connect.LedgerServicePinStateProcedure {
		next = connect.NewUnaryHandlerSimple(request.URL.Path, func(context.Context, *salvorav1.PinStateRequest) (*salvorav1.PinStateResponse, error) {
			return new(salvorav1.PinStateResponse), nil
		})
	}
	next.ServeHTTP(writer, request)
}

func TestForwardedCallLeavesAPausedValidator(t *testing.T) {
	for _, procedure := range []string{salvorav1connect.LedgerServicePinStateProcedure, salvorav1connect.LedgerServiceGetHeadsProcedure} {
		t.Run(procedure, func(t *testing.T) {
			var pausedID atomic.Pointer[protocol.ValidatorID]
			f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Forwarded-For") != "" {
						pausedID.CompareAndSwap(nil, &id)
					}
					if paused := pausedID.Load(); paused != nil && *paused == id {
						<-request.Context().Done()
						return
					}
					serveWithAnyPin(writer, request, next)
				})
			}})
			f.startGateway()
			code, text := f.sendRequest(http.MethodPost, procedure, strings.NewReader("{}"))
			require.Equal(t, http.StatusOK, code, text)
			require.NotNil(t, pausedID.Load())
		})
	}
}

func TestForwardedCallLeavesAnUnavailableValidator(t *testing.T) {
	for _, procedure := range []string{salvorav1connect.LedgerServicePinStateProcedure, salvorav1connect.LedgerServiceGetHeadsProcedure} {
		t.Run(procedure, func(t *testing.T) {
			var unavailableID atomic.Pointer[protocol.ValidatorID]
			f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Forwarded-For") != "" && (unavailableID.CompareAndSwap(nil, &id) || *unavailableID.Load() == id) {
						_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("unavailable")))
						return
					}
					serveWithAnyPin(writer, request, next)
				})
			}})
			f.startGateway()
			f.waitForReadiness(http.StatusOK, "ready")
			code, text := f.sendRequest(http.MethodPost, procedure, strings.NewReader("{}"))
			require.Equal(t, http.StatusOK, code, text)
			require.NotNil(t, unavailableID.Load())
		})
	}
}

func TestStateChunksComeFromOneValidatorUntilItIsPaused(t *testing.T) {
	const procedure = salvorav1connect.LedgerServiceGetStateChunkProcedure
	var pausedID atomic.Int64
	pausedID.Store(-1)
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case pausedID.Load() == int64(id):
				<-request.Context().Done()
			case request.URL.Path == procedure:
				writer.Header().Set("Content-Type", "application/proto")
				data, _ := proto.Marshal(&salvorav1.GetStateChunkResponse{Chunk: []byte{byte(id)}})
				_, _ = writer.Write(data)
			default:
				next.ServeHTTP(writer, request)
			}
		})
	}})
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	fetchSource := func() (int, string) { return f.sendRequest(http.MethodPost, procedure, strings.NewReader("{}")) }
	_, first := fetchSource()
	for range 16 {
		_, source := fetchSource()
		require.Equal(t, first, source, "only that validator has pinned the state")
	}
	var response struct{ Chunk []byte }
	require.NoError(t, json.Unmarshal([]byte(first), &response))
	pausedID.Store(int64(response.Chunk[0]))
	for code := 0; code != http.StatusOK; {
		code, _ = fetchSource()
	}
}

func TestForwardedCallHasThePasswordAndNoUpgrade(t *testing.T) {
	var header atomic.Pointer[http.Header]
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServicePinStateProcedure && request.Header.Get("X-Forwarded-For") != "" {
				header.Store(new(request.Header.Clone()))
			}
			serveWithAnyPin(writer, request, next)
		})
	}})
	upstream, err := url.Parse(f.network.GetURL(0))
	require.NoError(t, err)
	upstream.User = url.UserPassword("a", "b")
	f.upstreamURLs = []string{upstream.String()}
	f.startGateway()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+salvorav1connect.LedgerServicePinStateProcedure, strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Connection": {"Upgrade"}, "Upgrade": {"h2c"}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "Basic YTpi", header.Load().Get("Authorization"))
	require.Empty(t, header.Load().Get("Upgrade"))
}

func TestStreamEndsAfterAMalformedMessage(t *testing.T) {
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

func TestGatewayChecksTheTokensAndPlainFieldsOfABalance(t *testing.T) {
	var network recordedNetwork
	f := newFixture(t, apitest.Options{WrapHandler: network.wrapHandler})
	old, err := f.fetchBalance(f.network.GetURL(0))
	require.NoError(t, err)
	f.payMerchant(0)
	recent, err := f.fetchBalance(f.network.GetURL(0))
	require.NoError(t, err)
	altered := proto.CloneOf(old)
	altered.Exists, altered.RootHeight, altered.Token = false, recent.GetRootHeight(), recent.GetToken()
	network.answer.Store(altered)
	network.isCutOff.Store(true) // The gateway stores no block.
	f.startGateway()

	actual, err := f.fetchBalance(f.url)
	require.NoError(t, err)
	assert.True(t, proto.Equal(old, actual), "root_height is %d, expected %d", actual.GetRootHeight(), old.GetRootHeight())
	request := &salvorav1.GetBalanceRequest{Address: f.merchant.String(), After: []string{recent.GetToken()}}
	_, err = salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).GetBalance(f.ctx, request)
	require.ErrorContains(t, err, "behind")
}

func TestForwardedGRPCCallLeavesAValidatorThatRefusesIt(t *testing.T) {
	for name, option := range map[string]connect.ClientOption{"gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
		for _, code := range []connect.Code{connect.CodeUnavailable, connect.CodeResourceExhausted, connect.CodeInvalidArgument} {
			t.Run(name+" "+code.String(), func(t *testing.T) {
				var hasRefused atomic.Bool
				f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
					return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if request.Header.Get("X-Forwarded-For") != "" && !hasRefused.Swap(true) {
							_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("refused")))
							return
						}
						serveWithAnyPin(writer, request, next)
					})
				}})
				f.startGateway()
				f.waitForReadiness(http.StatusOK, "ready")
				transport := &http.Transport{Protocols: new(http.Protocols)}
				transport.Protocols.SetUnencryptedHTTP2(true)
				defer transport.CloseIdleConnections()
				_, err := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, f.url, option).PinState(f.ctx, &salvorav1.PinStateRequest{})
				require.True(t, hasRefused.Load())
				if code == connect.CodeInvalidArgument {
					require.EqualError(t, err, "invalid_argument: refused")
				} else {
					require.NoError(t, err)
				}
			})
		}
	}
}

func TestGatewayPassesOnNoBalanceFromBeforeAForwardedStatus(t *testing.T) {
	type service = salvorav1connect.LedgerServiceClient
	calls := map[string]func(*fixture, service, []byte) error{
		"Submit": func(f *fixture, ledger service, transfer []byte) error {
			_, err := ledger.Submit(f.ctx, &salvorav1.SubmitRequest{
				Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: transfer}, WaitFor: salvorav1.Status_STATUS_SETTLED,
			})
			return err
		},
		"AwaitStatus": func(f *fixture, ledger service, transfer []byte) error {
			_, err := ledger.AwaitStatus(f.ctx, &salvorav1.AwaitStatusRequest{
				Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: transfer}, WaitFor: salvorav1.Status_STATUS_SETTLED,
			})
			return err
		},
		"SubmitBatch": func(f *fixture, ledger service, transfer []byte) error {
			stream, err := ledger.SubmitBatch(f.ctx, &salvorav1.SubmitStreamRequest{Transfers: [][]byte{transfer}})
			for isOpen := err == nil; isOpen; err = stream.Err() {
				isOpen = stream.Receive()
			}
			return err
		},
	}
	for callName, call := range calls {
		for name, option := range map[string]connect.ClientOption{"JSON": connect.WithProtoJSON(), "gRPC": connect.WithGRPC(), "gRPC-Web": connect.WithGRPCWeb()} {
			t.Run(callName+" "+name, func(t *testing.T) {
				var network recordedNetwork
				f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
					mux := http.NewServeMux()
					mux.Handle("/", network.wrapHandler(id, next))
					mux.Handle("/"+salvorav1connect.LedgerServiceName+"/"+callName, next)
					return mux
				}})
				old, err := f.fetchBalance(f.network.GetURL(0))
				require.NoError(t, err)
				paid, err := f.ledger.Pay(f.ctx, f.network.GetAccount(1, 0), f.merchant, 5)
				require.NoError(t, err)
				network.answer.Store(old)
				network.isCutOff.Store(true) // The gateway learns of later root blocks only from the status.
				f.startGateway()
				_, err = f.fetchBalance(f.url)
				require.NoError(t, err)

				transport := &http.Transport{Protocols: new(http.Protocols)}
				transport.Protocols.SetUnencryptedHTTP2(true)
				defer transport.CloseIdleConnections()
				ledger := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, f.url, option)
				require.NoError(t, call(f, ledger, codec.Encode(paid.Transfer)))
				f.requireBalanceIsBehind()
				f.stopGateway()
				f.startGateway()
				f.requireBalanceIsBehind()
			})
		}
	}
}

func TestGatewayForwardsNoSignatureOfAwaitStatus(t *testing.T) {
	bodies := make(chan []byte, 100)
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.LedgerServiceAwaitStatusProcedure {
				body, _ := io.ReadAll(request.Body)
				bodies <- body
				request.Body = io.NopCloser(bytes.NewReader(body))
			}
			next.ServeHTTP(writer, request)
		})
	}})
	f.startGateway()
	paid, err := f.ledger.Pay(f.ctx, f.network.GetAccount(1, 0), f.merchant, 5)
	require.NoError(t, err)
	transfer := paid.Transfer
	_, err = salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).AwaitStatus(f.ctx, &salvorav1.AwaitStatusRequest{
		Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: codec.Encode(transfer)},
	})
	require.NoError(t, err)
	body := <-bodies
	require.True(t, bytes.Contains(body, transfer.ID[:]))
	require.False(t, bytes.Contains(body, transfer.Signature[:]))
}
