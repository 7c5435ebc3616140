package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// denySegments returns an apitest.Options.WrapHandler with which all validators lack the segments that isMissing selects.
func denySegments(isMissing func(*salvorav1.GetSegmentRequest) bool) func(protocol.ValidatorID, http.Handler) http.Handler {
	return func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure {
				var message salvorav1.GetSegmentRequest
				body, err := io.ReadAll(request.Body)
				if errors.Join(err, proto.Unmarshal(body, &message)) != nil || isMissing(&message) {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
					return
				}
				request.Body = io.NopCloser(bytes.NewReader(body))
			}
			next.ServeHTTP(writer, request)
		})
	}
}

func TestArchiveSearchReadsTheOtherSideOfAGap(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			late = runLateTransfers(t, simulation, simulation.GetAccount(0, 0))
		},
		WrapHandler: denySegments(func(request *salvorav1.GetSegmentRequest) bool {
			return protocol.Timestamp(request.GetTimestampMs()) >= late.paid.ValidUntil
		}),
	})
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(t.Context(), late.paid)
	require.NoError(t, err)
}

func TestArchiveSearchReadsTheFormerShardAfterAGapInTheNewOne(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			byPayer := make(map[protocol.Address]lateTransfers)
			for index := range 4 {
				payer := simulation.GetAccount(0, index)
				byPayer[payer.Public()] = runLateTransfers(t, simulation, payer)
			}
			late = byPayer[simulation.StartMove().Public()]
		},
		WrapHandler: denySegments(func(request *salvorav1.GetSegmentRequest) bool { return request.GetShard() == 1 }),
	})
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(t.Context(), late.paid)
	require.NoError(t, err)
}

func TestArchivedPaymentSettlesWhileAnUnrelatedCommitteeIsStalled(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, ShardCount: 3, ValidatorCount: 12}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			simulation.Shards[2].IsFrozen = true
			unsettled := simulation.NewTransfer(simulation.GetAccount(0, 1), simulation.GetAccount(2, 0), 1)
			require.NoError(t, simulation.Shards[0].QueueTransfer(unsettled))
			late = runLateTransfers(t, simulation, simulation.GetAccount(0, 0))
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).SubmitAndWait(ctx, late.paid, client.StatusSettled)
	require.NoError(t, err)
	require.Equal(t, client.StatusSettled, result.Status)
}
