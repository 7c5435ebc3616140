package gateway_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// stalledValidator answers only transfers with a reference, as refused, and counts the calls that carry transfers.
type stalledValidator struct {
	salvorav1connect.UnimplementedLedgerServiceHandler
	callCount, openCallCount atomic.Int64
}

func (v *stalledValidator) wrapHandler(_ protocol.ValidatorID, next http.Handler) http.Handler {
	_, handler := salvorav1connect.NewLedgerServiceHandler(v)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.URL.Path, "/Submit") {
			next.ServeHTTP(writer, request)
			return
		}
		v.callCount.Add(1)
		v.openCallCount.Add(1)
		defer v.openCallCount.Add(-1)
		handler.ServeHTTP(writer, request)
	})
}

func refuseReferencedTransfers(request *salvorav1.SubmitStreamRequest, send func(*salvorav1.SubmitStreamResponse) error) {
	for _, data := range request.GetTransfers() {
		if transfer := new(protocol.Transfer); codec.Decode(data, transfer) == nil && len(transfer.Reference) > 0 {
			hash := transfer.BodyHash()
			_ = send(&salvorav1.SubmitStreamResponse{Events: []*salvorav1.TransferEvent{{BodyHash: hash[:], Status: salvorav1.Status_STATUS_REFUSED}}})
		}
	}
}

func (*stalledValidator) SubmitBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	refuseReferencedTransfers(request, stream.Send)
	<-ctx.Done()
	return nil
}

func (*stalledValidator) SubmitStream(_ context.Context, stream *connect.BidiStream[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]) error {
	for request, err := stream.Receive(); err == nil; request, err = stream.Receive() {
		refuseReferencedTransfers(request, stream.Send)
	}
	return nil
}

type testStream struct {
	*connect.BidiStreamForClientSimple[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]
	fixture   *fixture
	networkID protocol.NetworkID
	cancel    func()
	sentCount int
}

func (f *fixture) openStream() *testStream {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithCancel(f.ctx)
	f.t.Cleanup(transport.CloseIdleConnections)
	call, err := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, f.url).SubmitStream(ctx)
	require.NoError(f.t, err)
	context.AfterFunc(ctx, func() { _ = call.CloseRequest() })
	return &testStream{BidiStreamForClientSimple: call, fixture: f, networkID: f.network.Genesis.NetworkID(), cancel: cancel}
}

// sendStalled sends messageCount messages, each with a new unsigned transfer from shard 0.
func (s *testStream) sendStalled(messageCount, paymentCount int) {
	transfer := s.newTransfer(0, paymentCount)
	for range messageCount {
		s.sentCount++
		transfer.AnchorTime = protocol.Timestamp(s.sentCount)
		require.NoError(s.fixture.t, s.Send(&salvorav1.SubmitStreamRequest{Transfers: [][]byte{codec.Encode(transfer)}}))
	}
}

func (s *testStream) newTransfer(shard protocol.ShardID, paymentCount int) *protocol.Transfer {
	payments := slices.Repeat([]protocol.Payment{{Payee: s.fixture.merchant, Amount: 1}}, paymentCount)
	return &protocol.Transfer{Network: s.networkID, Payer: s.fixture.network.GetAccount(shard, 0).Public(), Payments: payments}
}

// fetchStatus sends a transfer with a reference, always the same for equal arguments, and returns the status of its event.
func (s *testStream) fetchStatus(shard protocol.ShardID, paymentCount int) salvorav1.Status {
	transfer := s.newTransfer(shard, paymentCount)
	transfer.Reference = []byte("answered")
	require.NoError(s.fixture.t, s.Send(&salvorav1.SubmitStreamRequest{Transfers: [][]byte{codec.Encode(transfer)}}))
	for hash := transfer.BodyHash(); ; {
		message, err := s.Receive()
		require.NoError(s.fixture.t, err)
		if event := message.GetEvents()[0]; protocol.Hash(event.GetBodyHash()) == hash {
			return event.GetStatus()
		}
	}
}

func TestGatewayStreamIsOneRequestAndContinuesBesideStalledTransfers(t *testing.T) {
	var validator stalledValidator
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: validator.wrapHandler})
	f.startGateway()
	stream := f.openStream()
	stream.sendStalled(2000, 1)
	for range 2 {
		require.Equal(t, salvorav1.Status_STATUS_REFUSED, stream.fetchStatus(0, 1))
	}
	require.EqualValues(t, 1, validator.callCount.Load())

	require.NoError(t, stream.CloseRequest())
	_, err := stream.Receive()
	require.NotErrorIs(t, err, io.EOF)
	require.ErrorContains(t, err, "2000 transfers before their last event")
}

func TestGatewayBoundsTheUnresolvedTransfersOfAllStreamsOfAClient(t *testing.T) {
	var validator stalledValidator
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: validator.wrapHandler})
	f.startGateway()
	first, second := f.openStream(), f.openStream()
	first.sendStalled(2700, protocol.MaxPayees)
	require.Equal(t, salvorav1.Status_STATUS_BUSY, first.fetchStatus(0, protocol.MaxPayees))
	require.Equal(t, salvorav1.Status_STATUS_BUSY, second.fetchStatus(0, protocol.MaxPayees))
	require.Equal(t, salvorav1.Status_STATUS_REFUSED, second.fetchStatus(1, protocol.MaxPayees))

	first.cancel()
	for second.fetchStatus(0, protocol.MaxPayees) == salvorav1.Status_STATUS_BUSY {
		require.NoError(t, f.ctx.Err())
	}
	require.Eventually(t, func() bool { return validator.openCallCount.Load() == 1 }, testTimeout, time.Millisecond)
}

func TestStreamEndsWhenTheValidatorEndsIt(t *testing.T) {
	for _, code := range []connect.Code{connect.CodeResourceExhausted, connect.CodeUnavailable} {
		t.Run(code.String(), func(t *testing.T) {
			const procedure = salvorav1connect.LedgerServiceSubmitStreamProcedure
			ending := connect.NewBidiStreamHandler(procedure, func(_ context.Context, stream *connect.BidiStream[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]) error {
				return connect.NewError(code, stream.Send(new(salvorav1.SubmitStreamResponse)))
			})
			var faultyID atomic.Pointer[protocol.ValidatorID]
			f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				next = new(stalledValidator).wrapHandler(id, next)
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path == procedure && (faultyID.CompareAndSwap(nil, &id) || *faultyID.Load() == id) {
						ending.ServeHTTP(writer, request)
						return
					}
					next.ServeHTTP(writer, request)
				})
			}})
			f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
			f.startGateway()
			_, err := f.openStream().Receive() // The caller's side stays open.
			require.Equal(t, code, connect.CodeOf(err))
			require.Equal(t, salvorav1.Status_STATUS_REFUSED, f.openStream().fetchStatus(0, 1), "the next stream has the other validator")
		})
	}
}

func TestCommittedTransferEndsAsUnknownIfTheNextValidatorRefusesIt(t *testing.T) {
	const procedure = salvorav1connect.LedgerServiceSubmitBatchProcedure
	refusing := connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
			refuseReferencedTransfers(request, stream.Send)
			return nil
		})
	liar := &lyingValidator{lie: lie{omitsHeads: true}}
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == procedure && liar.id.Load() != nil {
				refusing.ServeHTTP(writer, request)
				return
			}
			liar.wrapHandler(id, next).ServeHTTP(writer, request)
		})
	}})
	f.startGateway()
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), 5, func(transfer *protocol.Transfer) { transfer.Reference = []byte("a") })
	statuses, err := f.collectStatuses("SubmitBatch", transfer)
	require.NoError(t, err)
	require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_UNKNOWN}, statuses)
}

func TestStalledTransferHoldsNoQuotaOfTheOthersInItsBatch(t *testing.T) {
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: new(stalledValidator).wrapHandler})
	f.startGateway()
	source := &testStream{fixture: f, networkID: f.network.Genesis.NetworkID()}
	request, answered := &salvorav1.SubmitStreamRequest{Transfers: [][]byte{codec.Encode(source.newTransfer(0, 1))}}, source.newTransfer(1, protocol.MaxPayees)
	const answeredCount = 12
	for index := range answeredCount {
		answered.Reference = []byte{byte(index)}
		request.Transfers = append(request.Transfers, codec.Encode(answered))
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	for range 2700 / answeredCount {
		call, err := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, f.url).SubmitBatch(ctx, request)
		require.NoError(t, err)
		for range answeredCount {
			require.True(t, call.Receive(), call.Err())
			require.Equal(t, salvorav1.Status_STATUS_REFUSED, call.Msg().GetEvents()[0].GetStatus())
		}
	}
}

func (*stalledValidator) Submit(context.Context, *salvorav1.SubmitRequest) (*salvorav1.SubmitResponse, error) {
	return &salvorav1.SubmitResponse{Result: &salvorav1.TransferStatus{Status: salvorav1.Status_STATUS_REFUSED}}, nil
}

func TestResentTransferAvoidsTheValidatorThatGaveItNoOutcome(t *testing.T) {
	for _, name := range []string{"Submit", "SubmitStream", "silent SubmitStream"} {
		t.Run(name, func(t *testing.T) {
			var faulty stalledValidator
			var faultyID atomic.Pointer[protocol.ValidatorID]
			f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Forwarded-For") != "" && (faultyID.CompareAndSwap(nil, &id) || *faultyID.Load() == id) {
						faulty.wrapHandler(id, next).ServeHTTP(writer, request)
						return
					}
					next.ServeHTTP(writer, request)
				})
			}})
			f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
			f.startGateway()
			transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), 5, func(transfer *protocol.Transfer) { transfer.Reference = []byte("a") })
			method, isSilent := strings.CutPrefix(name, "silent ")
			if isSilent {
				stream := f.openStream()
				stream.sendStalled(1, 1)
				require.NoError(t, stream.Send(&salvorav1.SubmitStreamRequest{After: []string{"x"}})) // The caller ends the stream.
				_, err := stream.Receive()
				require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
			} else {
				statuses, err := f.collectStatuses(method, transfer)
				require.NoError(t, err)
				require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_REFUSED}, statuses)
			}
			statuses, err := f.collectStatuses(method, transfer)
			require.NoError(t, err)
			require.Contains(t, statuses, salvorav1.Status_STATUS_SETTLED)
		})
	}
}

func TestPayerSettlesDespiteAFaultyFirstURLOfItsGateway(t *testing.T) {
	type handlerWrapper func(protocol.ValidatorID, http.Handler) http.Handler
	for name, wrapFaulty := range map[string]handlerWrapper{
		"refuses":            new(stalledValidator).wrapHandler,
		"forges a rejection": (&lyingValidator{lie: lie{status: salvorav1.Status_STATUS_REJECTED}}).wrapHandler,
		"answers no proxied call": func(protocol.ValidatorID, http.Handler) http.Handler {
			return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				<-request.Context().Done()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var faultyCallCount atomic.Int64
			var faultyID atomic.Pointer[protocol.ValidatorID]
			f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.Header.Get("X-Forwarded-For") == "" || !faultyID.CompareAndSwap(nil, &id) && *faultyID.Load() != id {
						next.ServeHTTP(writer, request)
						return
					}
					faultyCallCount.Add(1)
					wrapFaulty(id, next).ServeHTTP(writer, request)
				})
			}})
			f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
			f.startGateway()
			payer, err := client.New(client.Options{Genesis: f.network.Genesis, URLs: []string{f.url}, DisableDirect: true})
			require.NoError(t, err)
			defer payer.Close()
			transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), 5, func(transfer *protocol.Transfer) { transfer.Reference = []byte("a") })
			_, err = payer.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
			require.NoError(t, err)
			require.Positive(t, faultyCallCount.Load())
		})
	}
}

// A validator could answer with a true proof of absence, although the transfer has paid on its own network.
func TestGatewayAsksNoValidatorAboutATransferOfAnotherNetwork(t *testing.T) {
	f := newFixture(t, apitest.Options{WrapHandler: new(stalledValidator).wrapHandler})
	f.startGateway()
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), 5, func(transfer *protocol.Transfer) {
		transfer.Network, transfer.Reference = protocol.NetworkID{1}, []byte("a")
	})
	for _, method := range []string{"SubmitStream", "SubmitBatch"} {
		statuses, err := f.collectStatuses(method, transfer)
		require.NoError(t, err)
		require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_INVALID}, slices.Compact(statuses))
	}
}
