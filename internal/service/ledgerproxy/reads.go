// Package ledgerproxy answers the calls of LedgerService at a gateway with the verified answers of validators.
package ledgerproxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// NewReadProxy returns the calls of LedgerService but GetGenesis and those of a StatusProxy, for a proxy that must have validated the requests. It passes on a
// node's answer only if that is within the request's max_age_ms and not older than what the client has verified, and after
// storeSession has accepted the client's GetRootBlock. Its GetNetworkStatus agrees with the client's own genesis.
func NewReadProxy(reads *reader.Reader, storeSession func(protocol.RootReference) error) salvorav1connect.LedgerServiceHandler {
	return readProxy{reader: reads, storeSession: storeSession, headers: &headerCache{shards: map[protocol.ShardID][]*cachedHeader{}}}
}

type readProxy struct {
	salvorav1connect.UnimplementedLedgerServiceHandler
	reader       *reader.Reader
	storeSession func(protocol.RootReference) error
	headers      *headerCache
}

// withMaxAge makes runCallFrom judge answers by the max_age_ms of a request.
func (r readProxy) withMaxAge(ctx context.Context, milliseconds uint64) context.Context {
	ctx, _ = nodepool.WithStaleAnswers(ctx, receipt.ParseMaxAge(milliseconds, &r.reader.Genesis.Parameters))
	return ctx
}

func (r readProxy) GetRootAncestors(
	ctx context.Context, request *salvorav1.GetRootAncestorsRequest,
) (response *salvorav1.GetRootAncestorsResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		response, _, err = verifier.RequestAncestors(ctx, node, request)
		return err
	})
	return response, err
}

func (r readProxy) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (response *salvorav1.GetBalanceResponse, err error) {
	ctx, minHeight := r.withMaxAge(ctx, request.GetMaxAgeMs()), r.reader.Session.GetRootHeight()
	request.MaxAgeMs = receipt.UnlimitedAgeMs
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		if response, err = node.GetService().GetBalance(ctx, request); err != nil {
			return err
		}
		var proof receipt.BalanceProof
		if err := codec.Decode(response.GetProof(), &proof); err != nil {
			return err
		}
		if err := r.reader.Nodes.CheckLag(node, &proof.Final, minHeight); err != nil {
			return err
		}
		if err := r.reader.Verifier.VerifyCurrentHeader(ctx, node, &proof.Final, time.Now()); err != nil {
			return err
		}
		balance, err := r.verifyBalance(request, &proof)
		if err != nil {
			return err
		}
		response = apimessage.NewBalanceResponse(&balance, response.GetProof())
		return r.storeSession(r.reader.Verifier.GetRootBlock())
	})
	return response, err
}

// verifyBalance fails for an invalid request too, which an honest node has refused.
func (r readProxy) verifyBalance(request *salvorav1.GetBalanceRequest, proof *receipt.BalanceProof) (receipt.Balance, error) {
	address, err := protocol.ParseAddress(request.GetAddress())
	after := make([]protocol.Token, len(request.GetAfter()))
	for index, text := range request.GetAfter() {
		if err == nil {
			after[index], err = protocol.ParseToken(text)
		}
	}
	holdHash, holdErr := apimessage.ParseHoldHash(request)
	if err := cmp.Or(err, holdErr, receipt.ValidateTokens(after, r.reader.ShardCount)); err != nil {
		return receipt.Balance{}, err
	}
	balance, err := proof.Verify(address, after)
	return balance, cmp.Or(err, balance.CheckHold(holdHash))
}

func (r readProxy) GetHeads(ctx context.Context, request *salvorav1.GetHeadsRequest) (response *salvorav1.GetHeadsResponse, err error) {
	ctx, minHeight := r.withMaxAge(ctx, request.GetMaxAgeMs()), r.reader.Session.GetRootHeight()
	request.MaxAgeMs = receipt.UnlimitedAgeMs
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		if response, err = node.GetService().GetHeads(ctx, request); err != nil {
			return err
		}
		heads, err := r.reader.VerifyHeads(ctx, node, response, nil)
		if err != nil {
			return err
		}
		if err := receipt.CheckRootHeight(heads.Proofs[0], protocol.RootHeight(request.GetMinRootHeight())); err != nil {
			return err
		}
		response.AsOfMs = uint64(heads.Timestamp)
		for shard, header := range heads.Headers {
			r.headers.addHeader(header, nil)
			response.Heads[shard].Shard, response.Heads[shard].Height = uint32(header.Shard), uint64(header.Height)
		}
		return r.acceptProof(node, heads.Proofs[0], minHeight)
	})
	return response, err
}

// GetNetworkStatus checks the network id and the fee. The other fields have no proof.
func (r readProxy) GetNetworkStatus(ctx context.Context, request *salvorav1.GetNetworkStatusRequest) (response *salvorav1.GetNetworkStatusResponse, err error) {
	network := r.reader.Network.String()
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		rules, next := r.reader.Verifier.GetRuleSets()
		fee := rules.Fee.String()
		response, err = node.GetService().GetNetworkStatus(ctx, request)
		if isNextFee := next.Version > 0 && response.GetFee() == next.Fee.String(); err == nil && (response.GetNetworkId() != network || response.GetFee() != fee && !isNextFee) {
			err = fmt.Errorf("network_id is %q and fee is %q, expected %s and %s", response.GetNetworkId(), response.GetFee(), network, fee)
		}
		return err
	})
	return response, err
}

// GetFinalBlocks verifies the head. A page's blocks may be proved only by a later page, so the caller must verify them too.
func (r readProxy) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (response *salvorav1.GetFinalBlocksResponse, err error) {
	minHeight := r.reader.Session.GetRootHeight()
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		if response, err = node.GetService().GetFinalBlocks(ctx, request); err != nil {
			return err
		}
		proof, err := r.reader.Verifier.DecodeHeader(ctx, node, response.GetHead().GetProof())
		if err != nil {
			return err
		}
		if uint32(proof.Header.Shard) != request.GetShard() || !proof.IsHead() {
			return fmt.Errorf("%w: header is not the head of shard %d", protocol.ErrInvalidProof, request.GetShard())
		}
		if len(response.GetBlocks()) == 0 && request.GetFromHeight() <= uint64(proof.Header.Height) {
			return fmt.Errorf("no block at height %d, although height %d is final", request.GetFromHeight(), proof.Header.Height)
		}
		r.headers.addHeader(&proof.Header, nil)
		if err := r.headers.checkPage(node, proof.Header.Shard, protocol.Height(request.GetFromHeight()), response.GetBlocks()); err != nil {
			return err
		}
		response.Head.Shard, response.Head.Height = request.GetShard(), uint64(proof.Header.Height)
		return r.acceptProof(node, proof, minHeight)
	}, connect.CodeNotFound)
	return response, err
}

// PinState takes a node's word.
func (r readProxy) PinState(ctx context.Context, request *salvorav1.PinStateRequest) (response *salvorav1.PinStateResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		response, err = node.GetService().PinState(ctx, request)
		return err
	}, refusalCodes...)
	return response, err
}

// SubmitMembership takes a node's word.
func (r readProxy) SubmitMembership(ctx context.Context, request *salvorav1.SubmitMembershipRequest) (response *salvorav1.SubmitMembershipResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *nodepool.Endpoint) (err error) {
		response, err = node.GetService().SubmitMembership(ctx, request)
		return err
	}, connect.CodeInvalidArgument, connect.CodeFailedPrecondition)
	return response, err
}

func (r readProxy) acceptProof(node *nodepool.Endpoint, proof *protocol.HeaderProof, minHeight protocol.RootHeight) error {
	if err := r.reader.Nodes.CheckLag(node, proof, minHeight); err != nil {
		return err
	}
	return r.storeSession(r.reader.Verifier.GetRootBlock())
}

// RunRead moves on to other nodes while they fail, lag, are unavailable or refuse the read for load. The request is valid, so
// any other error of a node is its failure, unless it has one of finalCodes.
func (r readProxy) runRead(ctx context.Context, run func(context.Context, *nodepool.Endpoint) error, finalCodes ...connect.Code) error {
	return r.runReadFrom(ctx, r.reader.Nodes.SelectAny(nil, time.Now()), run, finalCodes...)
}

func (r readProxy) runReadFrom(ctx context.Context, first *nodepool.Endpoint, run func(context.Context, *nodepool.Endpoint) error, finalCodes ...connect.Code) error {
	return r.runCallFrom(ctx, first, func(attemptCtx context.Context, node *nodepool.Endpoint) error {
		startTime := time.Now()
		err := run(attemptCtx, node)
		if err != nil && ctx.Err() != nil && time.Since(startTime) >= r.reader.Nodes.AnswerTimeout/2 {
			r.reader.Nodes.SelectEntry(node, time.Now()) // The caller has timed out, and its retry must get another entry node.
		}
		return err
	}, finalCodes...)
}

// runCallFrom is the loop of RunRead. Its first attempt goes to node.
func (r readProxy) runCallFrom(ctx context.Context, node *nodepool.Endpoint, run func(context.Context, *nodepool.Endpoint) error, finalCodes ...connect.Code) error {
	staleAnswers, hasMaxAge := nodepool.FindStaleAnswers(ctx)
	if !hasMaxAge {
		ctx, staleAnswers = nodepool.WithStaleAnswers(ctx, 0)
	}
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		attemptCtx, stopWatch := r.reader.Nodes.WatchLiveness(ctx, node)
		err := run(attemptCtx, node)
		stopWatch()
		if err == nil {
			return nil
		}
		code, isStale := connect.CodeOf(err), staleAnswers.RecordError(err)
		if connect.IsWireError(err) && (code == connect.CodeResourceExhausted || code == connect.CodeUnavailable || slices.Contains(finalCodes, code)) {
			isRetryable := code == connect.CodeResourceExhausted || code == connect.CodeUnavailable && r.canRetryUnavailable(startTime)
			if !isRetryable || attempt >= nodepool.MaxRefusals {
				return err
			}
		} else if (isStale || !errors.Is(err, receipt.ErrBehind)) && ctx.Err() == nil {
			r.reader.Nodes.Penalize(node, nodepool.ConditionSlow, time.Now())
		}
		if attempt == nodepool.MaxProxyAttempts || !realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt-1)) {
			if isStale {
				return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w (judged by the gateway's clock)", staleAnswers.Newest))
			}
			return newUnavailableError(node, err)
		}
		node = r.reader.Nodes.SelectAny(node, time.Now())
	}
}

func newUnavailableError(node *nodepool.Endpoint, cause error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("unavailable: %s", node.DescribeError(cause)))
}

// canRetryUnavailable reports whether a proxy may ask another node after `unavailable`. A late one has used up the
// wait that the caller allowed, which each further node would repeat.
func (r readProxy) canRetryUnavailable(callStartTime time.Time) bool {
	return time.Since(callStartTime) < r.reader.Nodes.AnswerTimeout
}
