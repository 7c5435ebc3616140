package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/ledgerproxy"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// fault replaces the handler of one procedure.
type fault func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func alterResponse[T any, P interface {
	*T
	proto.Message
}](alter func(P)) fault {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		recorder, response := httptest.NewRecorder(), P(new(T))
		next.ServeHTTP(recorder, request)
		data := recorder.Body.Bytes()
		if recorder.Code == http.StatusOK && proto.Unmarshal(data, response) == nil {
			alter(response)
			data, _ = proto.Marshal(response)
		}
		writer.Header().Set("Content-Type", recorder.Header().Get("Content-Type"))
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(data)
	}
}

func flipBits(encodings ...[]byte) {
	for _, encoding := range encodings {
		encoding[len(encoding)/2] ^= 1
	}
}

// forgeFirstBlock answers with one block, which is consistent in itself.
func forgeFirstBlock(response *salvorav1.GetFinalBlocksResponse) {
	var block protocol.ShardBlock
	if len(response.GetBlocks()) > 0 && codec.Decode(response.GetBlocks()[0], &block) == nil && block.Header.Height == 1 {
		block.Header.StateRoot[0]++
		response.Blocks = [][]byte{codec.Encode(&block)}
	}
}

// startProxy serves the reads of a gateway, and returns a client of it. The first validator that gets procedure keeps apply in it.
func startProxy(t *testing.T, options apitest.Options, procedure string, apply fault) (f *fixture, caller *client.Client, faultCount *atomic.Int64) {
	faultCount = new(atomic.Int64)
	var faultyID atomic.Pointer[protocol.ValidatorID]
	options.WrapHandler = func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != procedure || !faultyID.CompareAndSwap(nil, &id) && *faultyID.Load() != id {
				next.ServeHTTP(writer, request)
				return
			}
			faultCount.Add(1)
			apply(writer, request, next)
		})
	}
	f = newFixture(t, options)
	ledger := apitest.NewReader(t, reader.Options{Genesis: f.network.Genesis, URLs: []string{f.network.GetURL(0), f.network.GetURL(1)}, DisableDirect: true})
	server := httptest.NewUnstartedServer(api.NewLedgerHandler(ledgerproxy.NewReadProxy(ledger, func(protocol.RootReference) error { return nil })))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return f, f.newClient(client.Options{URLs: []string{server.URL}, DisableDirect: true}), faultCount
}

func closeEpochs(simulation *querytest.Network, count int) {
	for simulation.IsReshuffling = true; len(simulation.Transitions) < count; {
		simulation.RunRounds(1)
	}
	simulation.IsReshuffling = false
	simulation.RunRounds(4)
}

func TestGatewayServesTheTransitionsThatItsClientHasDiscarded(t *testing.T) {
	epochCount := 0
	options := apitest.Options{Options: querytest.Options{Round: 2 * time.Minute}, Age: protocol.HistoryRetention * 3 / 2, RunPast: func(simulation *querytest.Network) {
		for simulation.World.Elapsed() < protocol.HistoryRetention*5/4 {
			epochCount++
			closeEpochs(simulation, epochCount)
		}
	}}
	alter := alterResponse(func(r *salvorav1.GetEpochTransitionsResponse) { flipBits(r.GetCompactTransitions()...) })
	f, caller, _ := startProxy(t, options, salvorav1connect.LedgerServiceGetEpochTransitionsProcedure, alter)
	epoch, err := caller.GetCurrentEpoch(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, epochCount, epoch)
}

func TestReadsThroughAGatewayOutlastAFaultyValidator(t *testing.T) {
	readEpochState := func(ctx context.Context, caller *client.Client) error {
		epoch, err := caller.GetCurrentEpoch(ctx)
		if err == nil {
			_, err = caller.GetEpochState(ctx, epoch)
		}
		return err
	}
	readBlocks := func(ctx context.Context, caller *client.Client) error {
		_, err := caller.GetFinalBlocks(ctx, 0, 1)
		return err
	}
	readState := func(ctx context.Context, caller *client.Client) error {
		for {
			heads, err := caller.GetHeads(ctx)
			if err == nil {
				err = caller.DownloadState(ctx, heads, func(protocol.ShardID, *client.StateChunk) error { return nil })
			}
			if !errors.Is(err, client.ErrPruned) {
				return err
			}
		}
	}
	withhold := func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = new(bytes.Buffer).ReadFrom(request.Body)
		<-request.Context().Done()
	}
	deny := func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		api.WriteError(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
	}
	const epochState, blocks, chunk = salvorav1connect.LedgerServiceGetEpochStateProcedure, salvorav1connect.LedgerServiceGetFinalBlocksProcedure, salvorav1connect.LedgerServiceGetStateChunkProcedure
	for name, test := range map[string]struct {
		procedure string
		apply     fault
		read      func(context.Context, *client.Client) error
	}{
		"altered transitions": {
			salvorav1connect.LedgerServiceGetEpochTransitionsProcedure,
			alterResponse(func(r *salvorav1.GetEpochTransitionsResponse) { flipBits(r.GetCompactTransitions()...) }), readEpochState,
		},
		"altered epoch state": {epochState, alterResponse(func(r *salvorav1.GetEpochStateResponse) { flipBits(r.GetState()) }), readEpochState},
		"denied epoch state":  {epochState, deny, readEpochState},
		"altered blocks":      {blocks, alterResponse(func(r *salvorav1.GetFinalBlocksResponse) { flipBits(r.GetBlocks()...) }), readBlocks},
		"forged first page":   {blocks, alterResponse(forgeFirstBlock), readBlocks},
		"altered chunks":      {chunk, alterResponse(func(r *salvorav1.GetStateChunkResponse) { flipBits(r.GetChunk()) }), readState},
		"denied chunks":       {chunk, deny, readState},
		"withheld chunks":     {chunk, withhold, readState},
	} {
		t.Run(name, func(t *testing.T) {
			f, caller, faultCount := startProxy(t, apitest.Options{Age: 3 * time.Second, RunPast: func(simulation *querytest.Network) { closeEpochs(simulation, 1) }}, test.procedure, test.apply)
			require.NoError(t, test.read(f.ctx, caller))
			require.Positive(t, faultCount.Load())
		})
	}
}
