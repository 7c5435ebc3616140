package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// StatusSource gets verified statuses from validators. ledgerproxy.StatusProxy implements and documents it.
type StatusSource interface {
	FetchStatus(ctx context.Context, transfer *protocol.Transfer, timeout time.Duration, checksSignature bool,
		call func(context.Context, salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error)) (*salvorav1.TransferStatus, error)
	ForwardBatch(ctx context.Context, transfers []*protocol.Transfer, options *salvorav1.SubmitStreamRequest,
		reserve func(*protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent), send func(*salvorav1.SubmitStreamResponse)) error
	ForwardStream(ctx context.Context, receive func() (*salvorav1.SubmitStreamRequest, []*protocol.Transfer, error),
		reserve func(*protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent), send func(*salvorav1.SubmitStreamResponse) error) error
	CheckTokens(ctx context.Context, tokens []protocol.Token) error
	GetShard(address protocol.Address) protocol.ShardID
}

// NewStatusProxy adds GetGenesis, Submit, AwaitStatus, SubmitBatch and SubmitStream to reads. It validates requests as a
// validator does, so that source need not trust a node's invalid_argument.
func NewStatusProxy(reads salvorav1connect.LedgerServiceHandler, source StatusSource, genesis *protocol.Genesis) salvorav1connect.LedgerServiceHandler {
	return &statusProxy{
		LedgerServiceHandler: reads, source: source, shardCount: len(genesis.Shards), getGenesis: newGenesisResponse(genesis),
		quota: newProxyQuota(maxProxiedBytes, genesis.Parameters.GetInitialShardCount()),
	}
}

type statusProxy struct {
	salvorav1connect.LedgerServiceHandler
	source     StatusSource
	shardCount int
	quota      *proxyQuota
	getGenesis func() (*salvorav1.GetGenesisResponse, error)
}

func (p *statusProxy) GetGenesis(context.Context, *salvorav1.GetGenesisRequest) (*salvorav1.GetGenesisResponse, error) {
	return p.getGenesis()
}

// checkTokens is service.checkTokens, so that no validator's `forked` needs trust.
func (p *statusProxy) checkTokens(ctx context.Context, tokens []protocol.Token, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := p.source.CheckTokens(ctx, tokens)
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, receipt.ErrBehind) {
		err = fmt.Errorf("%w: no validator has proved the root block of a token: %w", receipt.ErrBehind, err)
	}
	return convertError(err)
}

func (p *statusProxy) GetRootAncestors(ctx context.Context, request *salvorav1.GetRootAncestorsRequest) (*salvorav1.GetRootAncestorsResponse, error) {
	if _, err := parseAncestorsRequest(request); err != nil {
		return nil, newInvalidArgument(err)
	}
	return p.LedgerServiceHandler.GetRootAncestors(ctx, request)
}

func (p *statusProxy) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
	_, after, timeout, err := parseBalanceRequest(request, p.shardCount)
	if err != nil {
		return nil, newInvalidArgument(err)
	}
	if err := p.checkTokens(ctx, after, timeout); err != nil {
		return nil, err
	}
	return p.LedgerServiceHandler.GetBalance(ctx, request)
}

func (p *statusProxy) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (*salvorav1.GetFinalBlocksResponse, error) {
	if _, err := parseBlocksRequest(request, p.shardCount); err != nil {
		return nil, newInvalidArgument(err)
	}
	return p.LedgerServiceHandler.GetFinalBlocks(ctx, request)
}

func (p *statusProxy) Submit(ctx context.Context, request *salvorav1.SubmitRequest) (*salvorav1.SubmitResponse, error) {
	parsed, err := parseTransferRequest(request, request.GetAfter(), p.shardCount)
	if err == nil {
		err = p.checkTokens(ctx, parsed.tokens, parsed.timeout)
	}
	if err != nil {
		return nil, err
	}
	result, err := p.source.FetchStatus(ctx, parsed.transfer, parsed.timeout, true,
		func(ctx context.Context, node salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error) {
			response, err := node.Submit(ctx, request)
			return response.GetResult(), err
		})
	return &salvorav1.SubmitResponse{Result: result}, err
}

func (p *statusProxy) AwaitStatus(ctx context.Context, request *salvorav1.AwaitStatusRequest) (*salvorav1.AwaitStatusResponse, error) {
	parsed, err := parseTransferRequest(request, nil, p.shardCount)
	if err != nil {
		return nil, err
	}
	request = &salvorav1.AwaitStatusRequest{ // A faulty node could submit a signed transfer.
		Form:    &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: codec.Encode(parsed.transfer.WithoutSignature())},
		WaitFor: request.GetWaitFor(), TimeoutMs: request.GetTimeoutMs(),
	}
	result, err := p.source.FetchStatus(ctx, parsed.transfer, parsed.timeout, false,
		func(ctx context.Context, node salvorav1connect.LedgerServiceClient) (*salvorav1.TransferStatus, error) {
			response, err := node.AwaitStatus(ctx, request)
			return response.GetResult(), err
		})
	return &salvorav1.AwaitStatusResponse{Result: result}, err
}

func (p *statusProxy) SubmitStream(ctx context.Context, stream *submitStream) error {
	receiver := &messageReceiver{stream: stream}
	defer receiver.stopReceiving(ctx)
	receiveBatch := func() (*salvorav1.SubmitStreamRequest, []*protocol.Transfer, error) {
		request, err := receiver.receiveMessage()
		if err != nil {
			return nil, nil, err
		}
		transfers, err := p.checkBatch(ctx, request)
		return request, transfers, err
	}
	reserve := func(transfer *protocol.Transfer) (func(), *salvorav1.TransferEvent) {
		return p.reserveTransfer(ctx, transfer)
	}
	return p.source.ForwardStream(ctx, receiveBatch, reserve, stream.Send)
}

func (p *statusProxy) SubmitBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest, stream *connect.ServerStream[salvorav1.SubmitStreamResponse]) error {
	transfers, err := p.checkBatch(ctx, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := func(response *salvorav1.SubmitStreamResponse) {
		if stream.Send(response) != nil {
			cancel()
		}
	}
	reserve := func(transfer *protocol.Transfer) (func(), *salvorav1.TransferEvent) {
		return p.reserveTransfer(ctx, transfer)
	}
	request.Transfers = nil
	return p.source.ForwardBatch(ctx, transfers, request, reserve, send)
}

func (p *statusProxy) checkBatch(ctx context.Context, request *salvorav1.SubmitStreamRequest) ([]*protocol.Transfer, error) {
	transfers, after, err := parseBatch(request, p.shardCount)
	if err == nil {
		err = p.checkTokens(ctx, after, query.DefaultTimeout)
	}
	return transfers, err
}

// reserveTransfer returns either the function that frees the quota of transfer, or the event that refuses it.
func (p *statusProxy) reserveTransfer(ctx context.Context, transfer *protocol.Transfer) (release func(), refusal *salvorav1.TransferEvent) {
	byteCount := proxiedTransferBytes + proxiedPaymentBytes*len(transfer.Payments)
	if release = p.quota.reserveBytes(getClient(ctx), p.source.GetShard(transfer.Payer), byteCount); release != nil {
		return release, nil
	}
	hash := transfer.BodyHash()
	return nil, &salvorav1.TransferEvent{
		BodyHash: hash[:], Status: salvorav1.Status_STATUS_BUSY, BusyReason: salvorav1.BusyReason_BUSY_REASON_NODE_FULL, RetryAfterMs: proxyRetryAfterMs,
		Reason: "the client has used up its share of the gateway's unresolved transfers of this shard",
	}
}
