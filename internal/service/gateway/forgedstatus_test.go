package gateway_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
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

func TestGatewayPassesOnNoForgedStatus(t *testing.T) {
	var isLying atomic.Bool
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != salvorav1connect.LedgerServiceSubmitProcedure || !isLying.Swap(false) {
				next.ServeHTTP(writer, request)
				return
			}
			data, _ := proto.Marshal(&salvorav1.SubmitResponse{Result: &salvorav1.TransferStatus{Status: salvorav1.Status_STATUS_EXPIRED}})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(data)
		})
	}})
	paid, err := f.ledger.Pay(f.ctx, f.network.GetAccount(1, 0), f.merchant, 5)
	require.NoError(t, err)
	f.startGateway()
	resendTransfer := func() salvorav1.Status {
		response, _ := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).Submit(f.ctx, &salvorav1.SubmitRequest{
			Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: codec.Encode(paid.Transfer)}, WaitFor: salvorav1.Status_STATUS_SETTLED,
		})
		return response.GetResult().GetStatus()
	}
	require.Equal(t, salvorav1.Status_STATUS_SETTLED, resendTransfer())
	isLying.Store(true)
	require.Equal(t, salvorav1.Status_STATUS_SETTLED, resendTransfer())
	require.False(t, isLying.Load())
}

// lyingValidator makes the first validator that the gateway asks for a status alter all of its answers.
type lyingValidator struct {
	id atomic.Pointer[protocol.ValidatorID]
	lie
}

// startGateway returns a gateway with two validators.
func (l *lyingValidator) startGateway(t *testing.T) *fixture {
	f := newFixture(t, apitest.Options{Options: longRounds, WrapHandler: l.wrapHandler})
	f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
	f.startGateway()
	return f
}

// lie describes the changes to an answer.
type lie struct {
	status     salvorav1.Status // If set, replaces each proven status.
	omitsHeads bool
	code       connect.Code // If set, replaces the answer.
}

func (l *lie) alterStatus(status *salvorav1.Status, reason *string) {
	if *status >= salvorav1.Status_STATUS_COMMITTED {
		*status, *reason = cmp.Or(l.status, *status), "forged"
	}
}

func (l *lyingValidator) wrapHandler(id protocol.ValidatorID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		method := path.Base(request.URL.Path)
		isStatusCall := request.Header.Get("X-Forwarded-For") != "" && (strings.HasPrefix(method, "Submit") || method == "AwaitStatus")
		if !isStatusCall || !l.id.CompareAndSwap(nil, &id) && *l.id.Load() != id {
			next.ServeHTTP(writer, request)
			return
		}
		if l.code != 0 {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(l.code, errors.New("forged")))
			return
		}
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		writer.Header().Set("Content-Type", recorder.Header().Get("Content-Type"))
		if method == "Submit" || method == "AwaitStatus" {
			_, _ = writer.Write(l.alterUnary(recorder.Body.Bytes()))
			return
		}
		for recorder.Body.Len() > 0 {
			header := recorder.Body.Next(5)
			data := recorder.Body.Next(int(binary.BigEndian.Uint32(header[1:])))
			if header[0] == 0 {
				data = l.alterReport(data)
			}
			_, _ = writer.Write(append(binary.BigEndian.AppendUint32([]byte{header[0]}, uint32(len(data))), data...))
		}
	})
}

func (l *lie) alterUnary(data []byte) []byte {
	var message salvorav1.SubmitResponse
	if proto.Unmarshal(data, &message) != nil || message.GetResult() == nil {
		return data
	}
	result := message.GetResult()
	if l.alterStatus(&result.Status, &result.Reason); l.omitsHeads {
		result.Heads = nil
	}
	result.Tokens = []string{"forged"}
	data, _ = proto.Marshal(&message)
	return data
}

func (l *lie) alterReport(data []byte) []byte {
	var message salvorav1.SubmitStreamResponse
	if _ = proto.Unmarshal(data, &message); l.omitsHeads {
		message.Heads = nil
	}
	for _, event := range message.GetEvents() {
		l.alterStatus(&event.Status, &event.Reason)
	}
	data, _ = proto.Marshal(&message)
	return data
}

// collectStatuses returns the statuses that the gateway's method gives for transfer, without verification.
// SubmitBatch and SubmitStream also get a duplicate of transfer, and others.
func (f *fixture) collectStatuses(method string, transfer *protocol.Transfer, others ...*protocol.Transfer) (statuses []salvorav1.Status, err error) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	ledger, encoded := salvorav1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, f.url), codec.Encode(transfer)
	submission := &salvorav1.SubmitRequest{Form: &salvorav1.SubmitRequest_EncodedTransfer{EncodedTransfer: encoded}, WaitFor: salvorav1.Status_STATUS_SETTLED}
	batch := &salvorav1.SubmitStreamRequest{Transfers: [][]byte{encoded, encoded}}
	for _, other := range others {
		batch.Transfers = append(batch.Transfers, codec.Encode(other))
	}
	addStatus := func(status salvorav1.Status, text string) {
		require.NotContains(f.t, text, "forged")
		statuses = append(statuses, status)
	}
	addEvents := func(message *salvorav1.SubmitStreamResponse) {
		for _, event := range message.GetEvents() {
			addStatus(event.GetStatus(), event.String())
		}
	}
	switch method {
	case "Submit":
		response, err := ledger.Submit(f.ctx, submission)
		addStatus(response.GetResult().GetStatus(), response.String())
		return statuses, err
	case "AwaitStatus":
		_, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.network.GetURL(0)).Submit(f.ctx, submission)
		require.NoError(f.t, err)
		response, err := ledger.AwaitStatus(f.ctx, &salvorav1.AwaitStatusRequest{
			Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: encoded}, WaitFor: salvorav1.Status_STATUS_SETTLED,
		})
		addStatus(response.GetResult().GetStatus(), response.String())
		return statuses, err
	case "SubmitBatch":
		stream, err := ledger.SubmitBatch(f.ctx, batch)
		require.NoError(f.t, err)
		for stream.Receive() {
			addEvents(stream.Msg())
		}
		return statuses, stream.Err()
	}
	stream, err := ledger.SubmitStream(f.ctx)
	require.NoError(f.t, err)
	require.NoError(f.t, cmp.Or(stream.Send(batch), stream.CloseRequest()))
	for {
		message, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return statuses, nil
		} else if err != nil {
			return statuses, err
		}
		addEvents(message)
	}
}

func TestGatewayGivesTheProvenStatusDespiteALyingValidator(t *testing.T) {
	cases := map[string]struct {
		lie
		isOverdraft bool
	}{
		"reason and tokens":     {isOverdraft: true},
		"settled overdraft":     {lie{status: salvorav1.Status_STATUS_SETTLED}, true},
		"committed overdraft":   {lie{status: salvorav1.Status_STATUS_COMMITTED}, true},
		"rejected":              {lie: lie{status: salvorav1.Status_STATUS_REJECTED}},
		"invalid":               {lie: lie{status: salvorav1.Status_STATUS_INVALID}},
		"settled without heads": {lie: lie{omitsHeads: true}},
		"invalid_argument":      {lie: lie{code: connect.CodeInvalidArgument}},
	}
	for _, method := range []string{"Submit", "AwaitStatus", "SubmitBatch", "SubmitStream"} {
		for name, testCase := range cases {
			t.Run(method+" "+name, func(t *testing.T) {
				liar := &lyingValidator{lie: testCase.lie}
				f := liar.startGateway(t)
				amount, expected := protocol.Amount(5), []salvorav1.Status{salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_SETTLED}
				if testCase.isOverdraft {
					amount, expected = protocol.MaxAmount/2, []salvorav1.Status{salvorav1.Status_STATUS_REJECTED}
				} else if method == "Submit" || method == "AwaitStatus" {
					expected = expected[1:]
				}
				transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), amount)
				actual, err := f.collectStatuses(method, transfer)
				if method == "SubmitStream" && testCase.lie != (lie{}) { // A stream has one validator, and the next stream another.
					require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
					require.Subset(t, expected[:len(expected)-1], actual)
					actual, err = f.collectStatuses(method, transfer)
				}
				require.NoError(t, err)
				require.Equal(t, expected, actual)
				require.NotNil(t, liar.id.Load())
			})
		}
	}
}

func TestGatewayRefusesAnInvalidSignature(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transfer := f.network.NewTransfer(f.network.GetAccount(1, 0), f.network.GetAccount(0, 0), 5)
	transfer.Signature[0] ^= 1
	_, err := f.collectStatuses("Submit", transfer)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	statuses, err := f.collectStatuses("SubmitStream", transfer)
	require.NoError(t, err)
	require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_INVALID}, statuses)
}

func TestGatewayPassesOnNoForgedGenesis(t *testing.T) {
	var hasLied atomic.Bool
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != salvorav1connect.LedgerServiceGetGenesisProcedure || hasLied.Swap(true) {
				next.ServeHTTP(writer, request)
				return
			}
			data, _ := proto.Marshal(&salvorav1.GetGenesisResponse{NetworkId: "forged", GenesisJson: "{}"})
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(data)
		})
	}})
	f.startGateway()
	response, err := salvorav1connect.NewLedgerServiceClient(http.DefaultClient, f.url).GetGenesis(f.ctx, &salvorav1.GetGenesisRequest{})
	require.NoError(t, err)
	expected, err := f.network.Genesis.Marshal()
	require.NoError(t, err)
	require.Equal(t, f.network.Genesis.NetworkID().String(), response.GetNetworkId())
	require.JSONEq(t, string(expected), response.GetGenesisJson())
}

func TestGatewayForwardsAStreamMessageThatExceedsOneBatch(t *testing.T) {
	const transferCount = 1000
	f := (&lyingValidator{lie: lie{omitsHeads: true}}).startGateway(t)
	transfers := make([]*protocol.Transfer, transferCount)
	for index := range transfers {
		transfers[index] = f.network.NewTransfer(f.network.GetAccount(protocol.ShardID(index%2), 1), f.network.GetAccount(0, 0), 1)
	}
	_, err := f.collectStatuses("SubmitStream", transfers[0], transfers[1:]...)
	require.ErrorContains(t, err, "no head of shard 0 settles the credit")
	statuses, err := f.collectStatuses("SubmitStream", transfers[0], transfers[1:]...)
	require.NoError(t, err)
	counts := make(map[salvorav1.Status]int)
	for _, status := range statuses {
		counts[status]++
	}
	require.Equal(t, map[salvorav1.Status]int{salvorav1.Status_STATUS_COMMITTED: transferCount, salvorav1.Status_STATUS_SETTLED: transferCount}, counts)
}

func TestGatewayPassesOnNoSettledEventInsteadOfACommittedOne(t *testing.T) {
	f := (&lyingValidator{lie: lie{status: salvorav1.Status_STATUS_SETTLED}}).startGateway(t)
	statuses, err := f.collectStatuses("SubmitBatch", f.network.NewTransfer(f.network.GetAccount(0, 0), f.network.GetAccount(0, 1), 5))
	require.NoError(t, err)
	require.Equal(t, []salvorav1.Status{salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_SETTLED}, statuses)
}
