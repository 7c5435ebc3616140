package api_test

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

type submitStream = connect.BidiStreamForClientSimple[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse]

// openStream uses gRPC, on a connection of its own.
func openStream(t *testing.T, network *apitest.Network) *submitStream {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	stream, err := salvorav1connect.NewLedgerServiceClient(httpClient, network.GetURL(0), connect.WithGRPC()).SubmitStream(t.Context())
	require.NoError(t, err)
	return stream
}

func TestStreamEndsAfterTheLastEvent(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	first, second := network.GetAccount(0, 0), network.GetAccount(1, 0)
	settled := []salvorav1.Status{salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_SETTLED}
	request, expected := new(salvorav1.SubmitStreamRequest), make(map[protocol.Hash][]salvorav1.Status)
	for transfer, statuses := range map[*protocol.Transfer][]salvorav1.Status{
		network.NewTransfer(first, second, 1):     settled,
		network.NewTransfer(second, first, 1):     settled,
		network.NewTransfer(first, second, 0):     {salvorav1.Status_STATUS_INVALID},
		network.NewTransfer(first, second, 1<<60): {salvorav1.Status_STATUS_REJECTED},
	} {
		request.Transfers, expected[transfer.BodyHash()] = append(request.Transfers, codec.Encode(transfer)), statuses
	}
	stream := openStream(t, network)
	require.NoError(t, stream.Send(request))
	require.NoError(t, stream.CloseRequest())

	actual := make(map[protocol.Hash][]salvorav1.Status)
	response, err := stream.Receive()
	for ; err == nil; response, err = stream.Receive() {
		for _, event := range response.GetEvents() {
			if proof := new(receipt.TransferProof); len(event.GetBodyHash()) == 0 {
				require.NoError(t, codec.Decode(event.GetTransferProof(), proof))
				event.BodyHash = proof.Outcome.BodyHash[:]
			}
			hash := protocol.Hash(event.GetBodyHash())
			actual[hash] = append(actual[hash], event.GetStatus())
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected, actual)
}

func TestBadStreamMessageEndsTheStream(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	valid := codec.Encode(network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 1))
	for cause, request := range map[string]*salvorav1.SubmitStreamRequest{
		"transfer 1: decode":                    {Transfers: [][]byte{valid, valid[:9]}},
		"1025 transfers in one message":         {Transfers: slices.Repeat([][]byte{valid}, 1025)},
		"invalid_argument: the message exceeds": {Transfers: [][]byte{make([]byte, 1<<20)}},
		"invalid read token":                    {Transfers: [][]byte{valid}, After: []string{"x"}},
	} {
		stream := openStream(t, network)
		if err := stream.Send(request); err != nil {
			require.ErrorIs(t, err, io.EOF)
		}
		_, err := stream.Receive()
		require.ErrorContains(t, err, cause)
	}
}

func TestReadsStarvePaymentsBySubscriberThatNeverReads(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	payer, payee := network.GetAccount(0, 0), network.GetAccount(1, 0)
	request := &salvorav1.SubmitStreamRequest{Transfers: slices.Repeat([][]byte{codec.Encode(network.NewTransfer(payer, payee, 0))}, 1024)}
	stream, sentCounts := openStream(t, network), make(chan int)
	go func() {
		count := 0
		for stream.Send(request) == nil {
			count++
		}
		sentCounts <- count
	}()
	payment := object{"transfer": formatTransfer(network.NewTransfer(payer, payee, 1)), "wait_for": "STATUS_SETTLED"}
	require.Equal(t, "STATUS_SETTLED", postJSON(t, network, "Submit", payment).Result.Status)
	require.Less(t, <-sentCounts, 300, "the node took more messages than its queue and the HTTP/2 windows hold")
}

func TestStreamCountIsBounded(t *testing.T) {
	t.Parallel()
	network := apitest.NewNetwork(t, apitest.Options{})
	transfer := network.NewTransfer(network.GetAccount(0, 0), network.GetAccount(1, 0), 0)
	useStream := func() error {
		stream := openStream(t, network)
		_ = stream.Send(&salvorav1.SubmitStreamRequest{Transfers: [][]byte{codec.Encode(transfer)}}) // Receive has the cause.
		_, err := stream.Receive()
		return err
	}
	for range 128 {
		require.NoError(t, useStream())
	}
	require.ErrorContains(t, useStream(), "limit of 256 concurrent streams")
	require.Equal(t, "1000000", postJSON(t, network, "GetBalance", object{"address": transfer.Payer}).Balance)
}
