package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const (
	maxRelayAttempts = 8
	// maxRootLag is the number of root blocks by which a node may trail before other requests avoid it.
	maxRootLag = 4
)

// NewRelay returns the calls of LedgerService but GetGenesis and those of a StatusRelay, for a proxy that must have validated the requests. It passes on a
// node's answer only if that is within the request's max_age_ms and not older than what the client has verified, and after
// storeSession has accepted the client's GetRootBlock. Its GetNetworkStatus agrees with the client's own genesis.
func (c *Client) NewRelay(storeSession func(protocol.RootReference) error) salvorav1connect.LedgerServiceHandler {
	return relay{client: c, storeSession: storeSession, headers: &headerCache{shards: map[protocol.ShardID][]*cachedHeader{}}}
}

type relay struct {
	salvorav1connect.UnimplementedLedgerServiceHandler
	client       *Client
	storeSession func(protocol.RootReference) error
	headers      *headerCache
}

// withMaxAge makes runCallFrom judge answers by the max_age_ms of a request.
func (r relay) withMaxAge(ctx context.Context, milliseconds uint64) context.Context {
	ctx, _ = withStaleAnswers(ctx, receipt.ParseMaxAge(milliseconds, &r.client.genesis.Parameters))
	return ctx
}

func (r relay) GetRootAncestors(
	ctx context.Context, request *salvorav1.GetRootAncestorsRequest,
) (response *salvorav1.GetRootAncestorsResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		response, _, err = requestAncestors(ctx, node, request)
		return err
	})
	return response, err
}

func (r relay) GetBalance(ctx context.Context, request *salvorav1.GetBalanceRequest) (response *salvorav1.GetBalanceResponse, err error) {
	ctx, minHeight := r.withMaxAge(ctx, request.GetMaxAgeMs()), r.client.GetMinRootHeight()
	request.MaxAgeMs = receipt.UnlimitedAgeMs
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		if response, err = node.getService().GetBalance(ctx, request); err != nil {
			return err
		}
		var proof receipt.BalanceProof
		if err := codec.Decode(response.GetProof(), &proof); err != nil {
			return err
		}
		if err := r.client.checkLag(node, &proof.Final, minHeight); err != nil {
			return err
		}
		if err := r.client.verifier.verifyCurrentHeader(ctx, node, &proof.Final, time.Now()); err != nil {
			return err
		}
		balance, err := r.verifyBalance(request, &proof)
		if err != nil {
			return err
		}
		response = apimessage.NewBalanceResponse(&balance, response.GetProof())
		return r.storeSession(r.client.GetRootBlock())
	})
	return response, err
}

// verifyBalance fails for an invalid request too, which an honest node has refused.
func (r relay) verifyBalance(request *salvorav1.GetBalanceRequest, proof *receipt.BalanceProof) (Balance, error) {
	address, err := protocol.ParseAddress(request.GetAddress())
	after := make([]protocol.Token, len(request.GetAfter()))
	for index, text := range request.GetAfter() {
		if err == nil {
			after[index], err = protocol.ParseToken(text)
		}
	}
	holdHash, holdErr := apimessage.ParseHoldHash(request)
	if err := cmp.Or(err, holdErr, receipt.ValidateTokens(after, r.client.shardCount)); err != nil {
		return Balance{}, err
	}
	balance, err := proof.Verify(address, after)
	return balance, cmp.Or(err, balance.CheckHold(holdHash))
}

func (r relay) GetHeads(ctx context.Context, request *salvorav1.GetHeadsRequest) (response *salvorav1.GetHeadsResponse, err error) {
	ctx, minHeight := r.withMaxAge(ctx, request.GetMaxAgeMs()), r.client.GetMinRootHeight()
	request.MaxAgeMs = receipt.UnlimitedAgeMs
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		if response, err = node.getService().GetHeads(ctx, request); err != nil {
			return err
		}
		heads, err := r.client.verifyHeads(ctx, node, response, nil)
		if err != nil {
			return err
		}
		if err := receipt.CheckRootHeight(heads.proofs[0], protocol.RootHeight(request.GetMinRootHeight())); err != nil {
			return err
		}
		response.AsOfMs = uint64(heads.Timestamp)
		for shard, header := range heads.Headers {
			r.headers.addHeader(header, nil)
			response.Heads[shard].Shard, response.Heads[shard].Height = uint32(header.Shard), uint64(header.Height)
		}
		return r.acceptProof(node, heads.proofs[0], minHeight)
	})
	return response, err
}

// GetNetworkStatus checks the network id and the fee. The other fields have no proof.
func (r relay) GetNetworkStatus(ctx context.Context, request *salvorav1.GetNetworkStatusRequest) (response *salvorav1.GetNetworkStatusResponse, err error) {
	network := r.client.network.String()
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		rules, next, _ := r.client.verifier.prices.getRules()
		fee := rules.Fee.String()
		response, err = node.getService().GetNetworkStatus(ctx, request)
		if isNextFee := next.Version > 0 && response.GetFee() == next.Fee.String(); err == nil && (response.GetNetworkId() != network || response.GetFee() != fee && !isNextFee) {
			err = fmt.Errorf("network_id is %q and fee is %q, expected %s and %s", response.GetNetworkId(), response.GetFee(), network, fee)
		}
		return err
	})
	return response, err
}

// GetFinalBlocks verifies the head. A page's blocks may be proved only by a later page, so the caller must verify them too.
func (r relay) GetFinalBlocks(ctx context.Context, request *salvorav1.GetFinalBlocksRequest) (response *salvorav1.GetFinalBlocksResponse, err error) {
	minHeight := r.client.GetMinRootHeight()
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		if response, err = node.getService().GetFinalBlocks(ctx, request); err != nil {
			return err
		}
		proof, err := r.client.verifier.decodeHeader(ctx, node, response.GetHead().GetProof())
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
func (r relay) PinState(ctx context.Context, request *salvorav1.PinStateRequest) (response *salvorav1.PinStateResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		response, err = node.getService().PinState(ctx, request)
		return err
	}, refusalCodes...)
	return response, err
}

// SubmitMembership takes a node's word.
func (r relay) SubmitMembership(ctx context.Context, request *salvorav1.SubmitMembershipRequest) (response *salvorav1.SubmitMembershipResponse, err error) {
	err = r.runRead(ctx, func(ctx context.Context, node *endpoint) (err error) {
		response, err = node.getService().SubmitMembership(ctx, request)
		return err
	}, connect.CodeInvalidArgument, connect.CodeFailedPrecondition)
	return response, err
}

func (r relay) acceptProof(node *endpoint, proof *protocol.HeaderProof, minHeight protocol.RootHeight) error {
	if err := r.client.checkLag(node, proof, minHeight); err != nil {
		return err
	}
	return r.storeSession(r.client.GetRootBlock())
}

// runRead moves on to other nodes while they fail, lag, are unavailable or refuse the read for load. The request is valid, so
// any other error of a node is its failure, unless it has one of finalCodes.
func (r relay) runRead(ctx context.Context, run func(context.Context, *endpoint) error, finalCodes ...connect.Code) error {
	return r.runReadFrom(ctx, r.client.directory.selectAny(nil, time.Now()), run, finalCodes...)
}

func (r relay) runReadFrom(ctx context.Context, first *endpoint, run func(context.Context, *endpoint) error, finalCodes ...connect.Code) error {
	return r.runCallFrom(ctx, first, func(attemptCtx context.Context, node *endpoint) error {
		startTime := time.Now()
		err := run(attemptCtx, node)
		if err != nil && ctx.Err() != nil && time.Since(startTime) >= r.client.directory.answerTimeout/2 {
			r.client.directory.selectEntry(node, time.Now()) // The caller has timed out, and its retry must get another entry node.
		}
		return err
	}, finalCodes...)
}

// runCallFrom is the loop of runRead. Its first attempt goes to node.
func (r relay) runCallFrom(ctx context.Context, node *endpoint, run func(context.Context, *endpoint) error, finalCodes ...connect.Code) error {
	staleAnswers, hasMaxAge := ctx.Value(staleAnswersKey{}).(*staleAnswers)
	if !hasMaxAge {
		ctx, staleAnswers = withStaleAnswers(ctx, 0)
	}
	for attempt, startTime := 1, time.Now(); ; attempt++ {
		attemptCtx, stopWatch := r.client.directory.watchLiveness(ctx, node)
		err := run(attemptCtx, node)
		stopWatch()
		if err == nil {
			return nil
		}
		code, isStale := connect.CodeOf(err), staleAnswers.recordError(err)
		if connect.IsWireError(err) && (code == connect.CodeResourceExhausted || code == connect.CodeUnavailable || slices.Contains(finalCodes, code)) {
			isRetryable := code == connect.CodeResourceExhausted || code == connect.CodeUnavailable && r.client.directory.canRetryUnavailable(startTime)
			if !isRetryable || attempt >= maxRefusals {
				return err
			}
		} else if (isStale || !errors.Is(err, receipt.ErrBehind)) && ctx.Err() == nil {
			r.client.directory.penalize(node, conditionSlow, time.Now())
		}
		if attempt == maxRelayAttempts || !realtime.Sleep(ctx, computeRetryDelay(attempt-1)) {
			if isStale {
				return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w (judged by the gateway's clock)", staleAnswers.newest))
			}
			return newUnavailableError(node, err)
		}
		node = r.client.directory.selectAny(node, time.Now())
	}
}

func newUnavailableError(node *endpoint, cause error) error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("unavailable: %s", node.describeError(cause)))
}

// canRetryUnavailable reports whether a proxy may ask another node after `unavailable`. A late one has used up the
// wait that the caller allowed, which each further node would repeat.
func (d *directory) canRetryUnavailable(callStartTime time.Time) bool {
	return time.Since(callStartTime) < d.answerTimeout
}

// checkLag returns receipt.ErrBehind if node's proof is below minHeight.
func (c *Client) checkLag(node *endpoint, proof *protocol.HeaderProof, minHeight protocol.RootHeight) error {
	if proof.Root.Header.Height+maxRootLag < minHeight {
		c.directory.penalize(node, conditionSlow, time.Now())
	}
	return receipt.CheckRootHeight(proof, minHeight)
}

type callerAddressKey struct{}

// WithCallerAddress returns a context whose calls send address as X-Forwarded-For, for a proxy.
func WithCallerAddress(ctx context.Context, address string) context.Context {
	return context.WithValue(ctx, callerAddressKey{}, address)
}
