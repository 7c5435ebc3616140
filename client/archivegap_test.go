package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// denySegments returns an apitest.Options.WrapHandler with which all validators lack the segments that isMissing selects.
func denySegments(isMissing func(*salvorav1.GetSegmentRequest) bool) func(protocol.ValidatorID, http.Handler) http.Handler {
	return refuseSegments(connect.CodeNotFound, isMissing)
}

func refuseSegments(code connect.Code, isMissing func(*salvorav1.GetSegmentRequest) bool) func(protocol.ValidatorID, http.Handler) http.Handler {
	return func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure {
				var message salvorav1.GetSegmentRequest
				body, err := io.ReadAll(request.Body)
				if errors.Join(err, proto.Unmarshal(body, &message)) != nil || isMissing(&message) {
					_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("pruned")))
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
			return protocol.Timestamp(request.GetTimestampMs()) >= late.paid.GetValidUntil()
		}),
	})
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(t.Context(), late.paid)
	require.NoError(t, err)
}

func TestArchiveSearchReadsTheFormerShardAfterAGapInTheNewOne(t *testing.T) {
	requireOutcomeFromFormerShard(t, connect.CodeNotFound)
}

func TestArchiveSearchReadsOtherShardsWhileOneIsUnavailable(t *testing.T) {
	requireOutcomeFromFormerShard(t, connect.CodeUnavailable)
}

func TestArchiveSearchWaitsForAnUnavailableSegment(t *testing.T) {
	t.Parallel()
	var late lateTransfers
	var requestCount atomic.Int64
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			late = runLateTransfers(t, simulation, simulation.GetAccount(0, 0))
		},
		WrapHandler: refuseSegments(connect.CodeUnavailable, func(*salvorav1.GetSegmentRequest) bool { return requestCount.Add(1) <= 10 }),
	})
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(t.Context(), late.paid)
	require.NoError(t, err)
}

// requireOutcomeFromFormerShard moves a payer to a shard whose segments are refused with code.
func requireOutcomeFromFormerShard(t *testing.T, code connect.Code) {
	t.Parallel()
	var late lateTransfers
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true}, Age: prunedAge,
		RunPast:     func(simulation *querytest.Network) { late = runLateTransfersBeforeAMove(t, simulation) },
		WrapHandler: refuseSegments(code, func(request *salvorav1.GetSegmentRequest) bool { return request.GetShard() == 1 }),
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := apitest.NewClient(t, client.Options{Genesis: network.Genesis}).AwaitOutcome(ctx, late.paid)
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

// The first answer names a root committee from before the client's checkpoint, which the client cannot check.
func TestOneNodeCannotEndAnArchiveReadAsBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	var checkpoint client.Checkpoint
	var query protocol.SegmentQuery
	var hasForged atomic.Bool
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) {
			simulation.IsReshuffling = true
			simulation.RunRounds(80)
			root := simulation.Chain.State
			checkpoint = client.Checkpoint{Network: root.Network, Epoch: root.Epoch, Committee: *root.Assignment.Root}
			query.Height = root.GetHead(0).Height + 1
			simulation.RunRounds(80)
		},
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != salvorav1connect.ArchiveServiceGetSegmentProcedure || hasForged.Swap(true) {
					next.ServeHTTP(writer, request)
					return
				}
				request.Header.Del("Accept-Encoding")
				recorder := httptest.NewRecorder()
				next.ServeHTTP(recorder, request)
				var response salvorav1.GetSegmentResponse
				var segment protocol.Segment
				assert.NoError(t, errors.Join(proto.Unmarshal(recorder.Body.Bytes(), &response), codec.Decode(response.GetSegment(), &segment)))
				segment.Proof.Final.Root.Header.Epoch = 0
				body, err := proto.Marshal(&salvorav1.GetSegmentResponse{Segment: codec.Encode(&segment)})
				assert.NoError(t, err)
				writer.Header().Set("Content-Type", recorder.Header().Get("Content-Type"))
				_, _ = writer.Write(body)
			})
		},
	})
	require.Positive(t, checkpoint.Epoch)
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis, Checkpoint: &checkpoint})
	segment, err := c.GetSegment(t.Context(), query)
	require.NoError(t, err)
	require.True(t, query.MatchesRange(segment.GetRange()))
	_, err = c.GetSegment(t.Context(), protocol.SegmentQuery{Height: 1})
	require.ErrorIs(t, err, receipt.ErrRetiredEpoch)
}

func TestInvalidSegmentsNeverProveThatABlockIsPruned(t *testing.T) {
	t.Parallel()
	const invalidCount = 20
	var requestCount atomic.Int64
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound}, Age: prunedAge,
		RunPast: func(simulation *querytest.Network) { simulation.RunRounds(80) },
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path != salvorav1connect.ArchiveServiceGetSegmentProcedure || requestCount.Add(1) > invalidCount {
					next.ServeHTTP(writer, request)
					return
				}
				body, err := proto.Marshal(&salvorav1.GetSegmentResponse{Segment: []byte{1}})
				assert.NoError(t, err)
				writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
				_, _ = writer.Write(body)
			})
		},
	})
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis, URLs: []string{network.Genesis.Validators[0].APIURL}})
	query := protocol.SegmentQuery{Height: 1}
	segment, err := c.GetSegment(t.Context(), query)
	require.NoError(t, err)
	require.True(t, query.MatchesRange(segment.GetRange()))
}
