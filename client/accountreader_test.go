package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestFeedsBalanceCheckRetiresNoCommitteeOfABacklog(t *testing.T) {
	t.Parallel()
	const age = protocol.HistoryRetention + 5*time.Hour
	var checkpoint client.Checkpoint
	var backlog protocol.Segment
	balanceRequested := make(chan struct{})
	recordRequest := sync.OnceFunc(func() { close(balanceRequested) })
	network := apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: 2 * time.Minute}, Age: age,
		RunPast: func(simulation *querytest.Network) {
			for simulation.IsReshuffling = true; simulation.Chain.State.Epoch == 0; {
				simulation.RunRounds(1)
			}
			root := simulation.Chain.State
			checkpoint = client.Checkpoint{Network: root.Network, Epoch: root.Epoch, Committee: *root.Assignment.Root}
			simulation.RunRounds(2)
			block := simulation.Shards[0].Executions[simulation.Chain.State.GetHead(0).Height].Block
			proof, isProven := simulation.Chain.Updates[simulation.Chain.State.Height].ProveHeader(0, block.Header.Height)
			require.True(t, isProven)
			backlog = protocol.Segment{Blocks: []*protocol.ShardBlock{block}, Proof: protocol.BlockProof{Final: *proof}}
		},
		WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				case salvorav1connect.GatewayServiceWatchPaymentsProcedure: // The backlog has yet to arrive.
					connect.NewServerStreamHandlerSimple(request.URL.Path, func(
						ctx context.Context, query *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
					) error {
						start := &salvorav1.PageStart{Address: query.GetAddress(), Cursor: query.GetCursor()}
						defer func() { <-ctx.Done() }()
						return stream.Send(&salvorav1.WatchPaymentsResponse{Start: start, Cursor: query.GetCursor()})
					}).ServeHTTP(writer, request)
					return
				case salvorav1connect.ArchiveServiceGetSegmentProcedure: // As from a gateway with a long retention.
					connect.NewUnaryHandlerSimple(request.URL.Path, func(context.Context, *salvorav1.GetSegmentRequest) (*salvorav1.GetSegmentResponse, error) {
						return &salvorav1.GetSegmentResponse{Segment: codec.Encode(&backlog)}, nil
					}).ServeHTTP(writer, request)
					return
				case salvorav1connect.LedgerServiceGetBalanceProcedure:
					recordRequest()
				}
				next.ServeHTTP(writer, request)
			})
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := apitest.NewClient(t, client.Options{Genesis: network.Genesis, Checkpoint: &checkpoint})
	gateway, err := c.NewGateway(network.GetURL(0), time.Minute)
	require.NoError(t, err)
	feedErr := make(chan error, 1)
	go func() {
		feedErr <- gateway.WatchPayments(ctx, network.GetAccount(0, 0).Public(), protocol.NewGenesisCursor(2), nil)
	}()
	select {
	case <-balanceRequested:
	case err := <-feedErr:
		require.NoError(t, err)
	}
	_, err = c.GetSegment(ctx, protocol.SegmentQuery{Height: backlog.GetRange().FirstHeight}) // Segments and events have the same verifier.
	require.NoError(t, err)
}
