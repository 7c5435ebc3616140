package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// minReadTimeouts is the least getReadTimeout, in answer timeouts.
const minReadTimeouts = 4

// GapError reports that a gateway lacks blocks that a history or feed needs. It matches ErrPruned and ErrIncomplete.
// The caller can take its cursor to another gateway, or accept the gap and continue from ResumeCursor.
type GapError struct {
	Reason       string
	ResumeCursor protocol.FeedCursor
}

func (e *GapError) Error() string { return e.Reason }

func (e *GapError) Unwrap() []error { return []error{ErrPruned, ErrIncomplete} }

// Gateway reads histories and feeds from one gateway. It verifies each event, and their sums against proofs of
// the account, so the gateway cannot invent, alter, repeat or omit one. Gateway is safe for concurrent use.
type Gateway struct {
	client  *Client
	node    *endpoint
	service salvorav1connect.GatewayServiceClient
	timeout time.Duration
}

// NewGateway returns access to the gateway at url. Its calls retry until they have had no answer for timeout.
// A Client with Options.Checkpoint refuses events from before the checkpoint, and those that are over
// 24 hours older than the newest epoch that it has verified.
func (c *Client) NewGateway(url string, timeout time.Duration) (*Gateway, error) {
	if err := validateURL(url); err != nil {
		return nil, err
	}
	node := newEndpoint(c.directory.httpClient, url)
	return &Gateway{
		client: c, node: node, timeout: timeout,
		service: salvorav1connect.NewGatewayServiceClient(node, node.url, connect.WithReadMaxBytes(2*protocol.MaxMessageSize)),
	}, nil
}

// GetFeedCursor returns the cursor after the blocks of GetHeads, where a history starts. For a feed, see GetAccountCursor.
func (c *Client) GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error) {
	heads, err := c.GetHeads(ctx, after...)
	if err != nil {
		return nil, err
	}
	return c.getCursorAfter(heads), nil
}

func (c *Client) getCursorAfter(heads *Heads) (cursor protocol.FeedCursor) {
	for _, header := range heads.Headers {
		cursor = append(cursor, protocol.ShardCursor{Network: c.network, TransferOffset: protocol.NewTransferOffset(header.Height+1, 0)})
	}
	return cursor
}

func (g *Gateway) checkCursor(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor) error {
	if len(cursor) != g.client.shardCount {
		return fmt.Errorf("%w: %d offsets, expected %d", protocol.ErrInvalidCursor, len(cursor), g.client.shardCount)
	}
	err := cmp.Or(checkHasAccount(address), cursor.CheckNetwork(g.client.network))
	account := cursor.GetAccount()
	if err != nil || account == nil {
		return err
	}
	if err := account.CheckAddress(address); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, g.getReadTimeout())
	defer cancel()
	if err := g.client.getAccountReader().CheckRootBlock(ctx, account.RootBlock); err != nil {
		return fmt.Errorf("check the cursor: %w", err)
	}
	return nil
}

// getReadTimeout bounds a read from the client's own nodes, which must have time to replace a silent one.
func (g *Gateway) getReadTimeout() time.Duration {
	return max(g.timeout, minReadTimeouts*g.client.directory.answerTimeout)
}

// retryCall repeats call after transient errors, until ctx ends or the silence timer expires.
func (g *Gateway) retryCall(ctx context.Context, call func(ctx context.Context, silence *silenceTimer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(g.client.directory.ctx, func() { cancel(context.Cause(g.client.directory.ctx)) })()
	silence := startSilenceTimer(g.timeout, func() { cancel(fmt.Errorf("%w: no answer for %v", context.DeadlineExceeded, g.timeout)) })
	defer silence.timer.Stop()
	var cause string
	for attempt := 0; ; attempt++ {
		err := call(withProgressCallback(ctx, silence.recordProgress), silence)
		if err == nil {
			return nil
		}
		silence.recordFailure()
		if err := g.findPermanentError(err); err != nil {
			return err
		}
		if cause == "" || ctx.Err() == nil {
			cause = g.node.describeError(err)
		}
		if !realtime.Sleep(ctx, computeRetryDelay(attempt)) {
			return fmt.Errorf("%w (last failure: %s)", context.Cause(ctx), cause)
		}
	}
}

// findPermanentError returns the error for the caller, or nil if a retry may succeed, as after a reverse proxy's 404.
func (g *Gateway) findPermanentError(err error) error {
	if errors.Is(err, errFollowEpochs) { // The gateway passes on what a validator sent.
		return nil
	}
	for _, invalid := range []error{protocol.ErrInvalidProof, protocol.ErrInvalidCursor, codec.ErrMalformed, receipt.ErrRetiredEpoch} {
		if errors.Is(err, invalid) {
			return fmt.Errorf("%s: %w", g.node.url, err)
		}
	}
	if gap, isGap := errors.AsType[*GapError](err); isGap {
		return gap
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		return errors.New(g.node.describeError(err))
	default:
		return nil
	}
}
