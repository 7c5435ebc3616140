package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// headsTimeout bounds the wait for min_root_height.
const headsTimeout = time.Second

func parseBalanceRequest(request *salvorav1.GetBalanceRequest, shardCount int) (protocol.Address, []protocol.Token, time.Duration, error) {
	address, addressErr := protocol.ParseAddress(request.GetAddress())
	after, tokenErr := parseTokens(request.GetAfter(), shardCount)
	timeout, timeoutErr := parseTimeout(request.GetTimeoutMs())
	_, holdErr := apimessage.ParseHoldHash(request)
	return address, after, timeout, cmp.Or(addressErr, tokenErr, timeoutErr, holdErr)
}

func (s *service) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
	address, after, timeout, err := parseBalanceRequest(request, len(s.Genesis.Shards))
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	holdHash, _ := apimessage.ParseHoldHash(request) // parseBalanceRequest has checked it.
	deadline := time.Now().Add(timeout)
	if err := s.checkTokens(ctx, after, timeout); err != nil {
		return nil, err
	}
	balance, err := callLoop(ctx, s.QueryLoop, func(done func(*query.ProvenBalance, error)) {
		s.Query.GetHold(getCaller(ctx), address, holdHash, after, max(time.Until(deadline), timeout/2), func(balance *query.ProvenBalance, err error) {
			if err == nil {
				err = s.checkAge(balance.Timestamp, request.GetMaxAgeMs())
			}
			done(balance, err)
		})
	})
	if err != nil {
		return nil, err
	}
	return apimessage.NewBalanceResponse(&balance.Balance, encodeOptional(balance.Proof)), nil
}

func (s *service) GetGenesis(context.Context, *salvorav1.GetGenesisRequest) (*salvorav1.GetGenesisResponse, error) {
	return s.getGenesis()
}

// newGenesisResponse returns a function that builds the answer of GetGenesis once.
func newGenesisResponse(genesis *protocol.Genesis) func() (*salvorav1.GetGenesisResponse, error) {
	return sync.OnceValues(func() (*salvorav1.GetGenesisResponse, error) {
		data, err := genesis.Marshal()
		return &salvorav1.GetGenesisResponse{
			NetworkId: genesis.NetworkID().String(), GenesisJson: string(data), RootCommittee: encodeOptional(rootchain.DrawGenesisRoot(genesis)),
		}, err
	})
}

func (s *service) GetEpochTransitions(_ context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
	return apimessage.NewTransitionsResponse(request, s.GetTransitions), nil
}

func (s *service) GetEpochState(ctx context.Context, request *salvorav1.GetEpochStateRequest) (*salvorav1.GetEpochStateResponse, error) {
	if request.GetEpoch() == 0 {
		return nil, newInvalidArgument(errors.New("epoch is 0, expected at least 1: the state of epoch 0 follows from the genesis"))
	}
	opening, err := callLoop(ctx, s.QueryLoop, func(done func(*rootchain.State, error)) {
		done(s.Query.GetEpochOpening(protocol.Epoch(request.GetEpoch())))
	})
	if err != nil {
		return nil, err
	}
	seed := opening.GetSeedSignature()
	return &salvorav1.GetEpochStateResponse{State: opening.Encode(), Seed: seed[:]}, nil
}

func (s *service) GetHeads(ctx context.Context, request *salvorav1.GetHeadsRequest) (*salvorav1.GetHeadsResponse, error) {
	if _, err := s.waitForRoot(ctx, headsTimeout, protocol.RootHeight(request.GetMinRootHeight()), 0); err != nil {
		return nil, err
	}
	heads, err := callLoop(ctx, s.QueryLoop, func(done func([]*protocol.HeaderProof, error)) {
		heads, err := s.Query.GetHeads()
		if err == nil {
			err = s.checkAge(heads[0].Root.Header.Timestamp, request.GetMaxAgeMs())
		}
		done(heads, err)
	})
	if err != nil {
		return nil, err
	}
	root := &heads[0].Root.Header
	return &salvorav1.GetHeadsResponse{RootHeight: uint64(root.Height), AsOfMs: uint64(root.Timestamp), Heads: encodeHeads(heads)}, nil
}

// checkAge judges a read by this node's clock. It runs on QueryLoop.
func (s *service) checkAge(asOf protocol.Timestamp, maxAgeMs uint64) error {
	err := receipt.CheckAge(asOf, s.Query.GetTime(), receipt.ParseMaxAge(maxAgeMs, &s.Genesis.Parameters))
	if err != nil {
		return fmt.Errorf("%w (judged by the node's clock)", err)
	}
	return nil
}

func (s *service) GetStateChunk(ctx context.Context, request *salvorav1.GetStateChunkRequest) (*salvorav1.GetStateChunkResponse, error) {
	shard, err := parseShard(request.GetShard(), len(s.Genesis.Shards))
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	chunk, err := callLoop(ctx, s.QueryLoop, func(done func([]byte, error)) {
		s.Query.GetStateChunk(getCaller(ctx), shard, protocol.Height(request.GetHeight()), request.GetIndex(), done)
	})
	return &salvorav1.GetStateChunkResponse{Chunk: chunk}, err
}

func parseBlocksRequest(request *salvorav1.GetFinalBlocksRequest, shardCount int) (protocol.ShardID, error) {
	if request.GetFromHeight() == 0 {
		return 0, errors.New("from_height is 0, expected at least 1: the genesis header has no block")
	}
	return parseShard(request.GetShard(), shardCount)
}

func (s *service) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (*salvorav1.GetFinalBlocksResponse, error) {
	shard, err := parseBlocksRequest(request, len(s.Genesis.Shards))
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	page, err := callLoop(ctx, s.QueryLoop, func(done func(*query.BlockPage, error)) {
		s.Query.GetFinalBlocks(getCaller(ctx), shard, protocol.Height(request.GetFromHeight()), done)
	})
	if from := protocol.Height(request.GetFromHeight()); err == nil && page.Head.Header.IsInactive() && from <= page.Head.Header.Height {
		page.Blocks, err = s.readArchivedBlocks(ctx, shard, from)
	}
	if err != nil {
		return nil, err
	}
	return &salvorav1.GetFinalBlocksResponse{Blocks: page.Blocks, Head: encodeHead(page.Head)}, nil
}
