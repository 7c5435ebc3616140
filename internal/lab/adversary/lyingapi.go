package adversary

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/merkle"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// maxStaleBalances bounds the balance answers that a lyingService keeps for replay.
const maxStaleBalances = 4096

// lyingService answers clients with invented outcomes, stale state and corrupt bulk data.
type lyingService struct {
	salvorav1connect.UnimplementedLedgerServiceHandler
	*Adversary
	honest salvorav1connect.LedgerServiceClient

	mutex    sync.Mutex
	balances map[string]*salvorav1.GetBalanceResponse // The first answer, by address.
}

// inProcessClient calls a handler without a socket.
type inProcessClient struct{ handler http.Handler }

// Do implements connect.HTTPClient.
func (c inProcessClient) Do(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	c.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// newLyingHandler leaves readiness and status honest, because the lab controls clusters through them.
func newLyingHandler(a *Adversary, honest http.Handler) http.Handler {
	_, lying := salvorav1connect.NewLedgerServiceHandler(&lyingService{
		Adversary: a, honest: salvorav1connect.NewLedgerServiceClient(inProcessClient{honest}, "http://in-process.invalid"),
		balances: make(map[string]*salvorav1.GetBalanceResponse),
	})
	mux := http.NewServeMux()
	mux.Handle("/", honest)
	for _, procedure := range []string{
		salvorav1connect.LedgerServiceSubmitStreamProcedure,
		salvorav1connect.LedgerServiceSubmitBatchProcedure,
		salvorav1connect.LedgerServiceGetBalanceProcedure,
		salvorav1connect.LedgerServiceGetHeadsProcedure,
		salvorav1connect.LedgerServiceGetEpochTransitionsProcedure,
		salvorav1connect.LedgerServiceGetStateChunkProcedure,
		salvorav1connect.LedgerServiceGetFinalBlocksProcedure,
	} {
		mux.Handle(procedure, lying)
	}
	return mux
}

// SubmitStream submits nothing, and claims a final status for each transfer.
func (s *lyingService) SubmitStream(
	_ context.Context, stream *connect.BidiStream[salvorav1.SubmitStreamRequest, salvorav1.SubmitStreamResponse],
) error {
	for {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		if err := s.sendInventedOutcomes(request, stream.Send); err != nil {
			return err
		}
	}
}

// SubmitBatch lies like SubmitStream.
func (s *lyingService) SubmitBatch(_ context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	return s.sendInventedOutcomes(request, stream.Send)
}

func (s *lyingService) sendInventedOutcomes(request *salvorav1.SubmitStreamRequest, send func(*salvorav1.SubmitStreamResponse) error) error {
	for _, encoding := range request.GetTransfers() {
		var transfer protocol.Transfer
		if err := codec.Decode(encoding, &transfer); err != nil {
			return err
		}
		if err := send(inventOutcome(s.update.Load(), &transfer)); err != nil {
			return err
		}
	}
	return nil
}

// inventOutcome pairs a true proof of the shard's head with an outcome that is not in that block.
func inventOutcome(update *rootchain.Update, transfer *protocol.Transfer) *salvorav1.SubmitStreamResponse {
	claims := []salvorav1.Status{
		salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_REJECTED, salvorav1.Status_STATUS_EXPIRED, salvorav1.Status_STATUS_INVALID,
	}
	outcome := protocol.Outcome{Key: transfer.Key(), BodyHash: transfer.BodyHash(), AnchorTime: transfer.AnchorTime}
	claim := claims[int(outcome.BodyHash[0])%len(claims)]
	outcome.Result = protocol.ResultCommitted
	if claim != salvorav1.Status_STATUS_COMMITTED {
		outcome.Result = protocol.ResultInsufficientFunds
	}
	proof := &receipt.TransferProof{Outcome: outcome, Path: merkle.Path{Count: 1}}
	return &salvorav1.SubmitStreamResponse{
		HeaderProof: proveHead(update, update.State.Slots.GetOwner(transfer.Payer)).GetProof(),
		Events:      []*salvorav1.TransferEvent{{BodyHash: outcome.BodyHash[:], Status: claim, TransferProof: codec.Encode(proof)}},
	}
}

// proveHead omits the proof at genesis.
func proveHead(update *rootchain.Update, shard protocol.ShardID) *salvorav1.ShardHead {
	height := update.State.GetHead(shard).Height
	head := &salvorav1.ShardHead{Shard: uint32(shard), Height: uint64(height)}
	if proof, found := update.ProveHeader(shard, height); found {
		head.Proof = codec.Encode(proof)
	}
	return head
}

// GetBalance repeats its first proof for each address, next to ten times the proved balance.
func (s *lyingService) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
	response, err := s.honest.GetBalance(ctx, &salvorav1.GetBalanceRequest{Address: request.GetAddress()})
	if err != nil {
		return nil, err
	}
	response.Balance += "0"
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stale := s.balances[request.GetAddress()]; stale != nil {
		return stale, nil
	}
	if len(s.balances) < maxStaleBalances {
		s.balances[request.GetAddress()] = response
	}
	return response, nil
}

// GetHeads proves the heads at the time when the adversary became active.
func (s *lyingService) GetHeads(ctx context.Context, request *salvorav1.GetHeadsRequest) (*salvorav1.GetHeadsResponse, error) {
	update := s.firstUpdate.Load()
	if update == nil {
		return s.honest.GetHeads(ctx, request)
	}
	response := &salvorav1.GetHeadsResponse{RootHeight: uint64(update.State.Height)}
	for shard := range update.State.Shards {
		response.Heads = append(response.Heads, proveHead(update, protocol.ShardID(shard)))
	}
	return response, nil
}

func (s *lyingService) GetEpochTransitions(
	ctx context.Context, request *salvorav1.GetEpochTransitionsRequest,
) (*salvorav1.GetEpochTransitionsResponse, error) {
	response, err := s.honest.GetEpochTransitions(ctx, request)
	for _, transition := range append(response.GetTransitions(), response.GetCompactTransitions()...) {
		corruptBytes(transition)
	}
	return response, err
}

func (s *lyingService) GetStateChunk(ctx context.Context, request *salvorav1.GetStateChunkRequest) (*salvorav1.GetStateChunkResponse, error) {
	response, err := s.honest.GetStateChunk(ctx, request)
	corruptBytes(response.GetChunk())
	return response, err
}

func (s *lyingService) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (*salvorav1.GetFinalBlocksResponse, error) {
	response, err := s.honest.GetFinalBlocks(ctx, request)
	for _, block := range response.GetBlocks() {
		corruptBytes(block)
	}
	return response, err
}
