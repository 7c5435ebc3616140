package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/client/verifier"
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
	reader  *reader.Reader
	node    *nodepool.Endpoint
	service salvorav1connect.GatewayServiceClient
	timeout time.Duration
}

// NewGateway returns access to the gateway at url. Its calls retry until they have had no answer for timeout.
// A Client with Options.Checkpoint refuses events from before the checkpoint, and those that are over
// 24 hours older than the newest epoch that it has verified.
func (c *Client) NewGateway(url string, timeout time.Duration) (*Gateway, error) {
	node, err := c.reader.Nodes.NewUnlistedEndpoint(url)
	if err != nil {
		return nil, err
	}
	return &Gateway{
		reader: c.reader, node: node, timeout: timeout,
		service: salvorav1connect.NewGatewayServiceClient(node, node.URL, connect.WithReadMaxBytes(2*protocol.MaxMessageSize)),
	}, nil
}

func (g *Gateway) checkCursor(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor) error {
	if len(cursor) != g.reader.ShardCount {
		return fmt.Errorf("%w: %d offsets, expected %d", protocol.ErrInvalidCursor, len(cursor), g.reader.ShardCount)
	}
	err := cmp.Or(reader.CheckHasAccount(address), cursor.CheckNetwork(g.reader.Network))
	if account := cursor.GetAccount(); err == nil && account != nil {
		if err = account.CheckAddress(address); account.Kind == protocol.CursorGatewayFeed {
			err = fmt.Errorf("%w: its kind is %s, which has no proved totals; only a gateway's WatchPayments continues it", protocol.ErrInvalidCursor, account.Kind)
		}
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, g.getReadTimeout())
	defer cancel()
	if err := g.reader.GetAccountReader().Verifier.CheckRootBlock(ctx, cursor.GetRootBlock()); err != nil {
		return fmt.Errorf("check the cursor: %w", err)
	}
	return nil
}

// addRootBlock names the chain in a cursor that the gateway has chosen, and whose blocks the client has verified.
func (g *Gateway) addRootBlock(cursor protocol.FeedCursor) protocol.FeedCursor {
	return cursor.WithRootBlock(g.reader.Verifier.GetRootBlock())
}

// getReadTimeout bounds a read from the client's own nodes, which must have time to replace a silent one.
func (g *Gateway) getReadTimeout() time.Duration {
	return max(g.timeout, minReadTimeouts*g.reader.Nodes.AnswerTimeout)
}

// retryCall repeats call after transient errors, until ctx ends or the silence timer expires.
func (g *Gateway) retryCall(ctx context.Context, call func(ctx context.Context, silence *silenceTimer) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(g.reader.Nodes.Context, func() { cancel(context.Cause(g.reader.Nodes.Context)) })()
	silence := startSilenceTimer(g.timeout, func() { cancel(fmt.Errorf("%w: no answer for %v", context.DeadlineExceeded, g.timeout)) })
	defer silence.timer.Stop()
	var cause string
	for attempt := 0; ; attempt++ {
		err := call(nodepool.WithProgressCallback(ctx, silence.recordProgress), silence)
		if err == nil {
			return nil
		}
		silence.recordFailure()
		if err := g.findPermanentError(err); err != nil {
			return err
		}
		if cause == "" || ctx.Err() == nil {
			cause = g.node.DescribeError(err)
		}
		if !realtime.Sleep(ctx, nodepool.ComputeRetryDelay(attempt)) {
			return fmt.Errorf("%w (last failure: %s)", context.Cause(ctx), cause)
		}
	}
}

// findPermanentError returns the error for the caller, or nil if a retry may succeed, as after a reverse proxy's 404.
func (g *Gateway) findPermanentError(err error) error {
	if errors.Is(err, verifier.ErrFollowEpochs) { // The gateway passes on what a validator sent.
		return nil
	}
	for _, invalid := range []error{protocol.ErrInvalidProof, protocol.ErrInvalidCursor, codec.ErrMalformed, receipt.ErrRetiredEpoch} {
		if errors.Is(err, invalid) {
			return fmt.Errorf("%s: %w", g.node.URL, err)
		}
	}
	if gap, isGap := errors.AsType[*GapError](err); isGap {
		return gap
	}
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		return errors.New(g.node.DescribeError(err))
	default:
		return nil
	}
}

// ErrIncomplete reports that a gateway's events do not account for the change between two proofs of an account.
// The cursor of the last delivered page is still valid, at any gateway.
var ErrIncomplete = errors.New("incomplete")

// describeShortfall explains a difference of AccountTotals that no event accounts for.
func describeShortfall(shortfall protocol.AccountTotals, hasOpening bool) string {
	text := fmt.Sprintf("the events lack %d debits and a balance change of %d", shortfall.DebitCount, shortfall.Balance)
	if shortfall.DebitCount == 0 {
		text = fmt.Sprintf("the events lack credits of %d", shortfall.Balance)
	}
	if !hasOpening {
		text += ", which may be the opening balance, because the gateway has no genesis state"
	}
	return text
}

// GetHeaderBefore returns the last header of shard with a block time before end, or nil if there is none. It fails while the
// gateway has no later block.
func (g *Gateway) GetHeaderBefore(ctx context.Context, shard protocol.ShardID, end protocol.Timestamp) (*protocol.ShardHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, g.getReadTimeout())
	defer cancel()
	segment, err := g.reader.GetSegmentFrom(ctx, g.node, protocol.SegmentQuery{Shard: shard, Timestamp: max(end, 1) - 1})
	if err != nil {
		return nil, err
	}
	header := segment.Parent
	for _, block := range segment.Blocks {
		if block.Header.Timestamp < end {
			header = &block.Header
		}
	}
	return header, nil
}

// GetFeedCursor is Client.GetFeedCursor, but is not before the blocks that the gateway has verified, if it answers.
func (g *Gateway) GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error) {
	g.observeHeads(ctx)
	return g.reader.GetFeedCursor(ctx, after...)
}

// GetAccountCursor is Client.GetAccountCursor, but is not before the blocks that the gateway has verified, if it answers.
func (g *Gateway) GetAccountCursor(ctx context.Context, address protocol.Address, after ...protocol.Token) (protocol.FeedCursor, error) {
	g.observeHeads(ctx)
	return g.reader.GetAccountCursor(ctx, address, after...)
}

func (g *Gateway) observeHeads(ctx context.Context) {
	gatewayCtx, cancel := context.WithTimeout(ctx, g.reader.Nodes.AnswerTimeout)
	defer cancel()
	// Verified heads raise the client's lowest root height. A wait for a stopped gateway would skip new payments.
	_, _ = g.reader.FetchHeads(gatewayCtx, g.node, 0, nil)
}

// GetFeedCursor returns the cursor after the blocks of GetHeads, where a history starts. For a feed, see GetAccountCursor.
func (c *Client) GetFeedCursor(ctx context.Context, after ...protocol.Token) (protocol.FeedCursor, error) {
	return c.reader.GetFeedCursor(ctx, after...)
}

// GetAccountCursor returns the cursor after exactly the events that a current balance of address includes. A feed from
// it holds every later one.
func (c *Client) GetAccountCursor(ctx context.Context, address protocol.Address, after ...protocol.Token) (protocol.FeedCursor, error) {
	return c.reader.GetAccountCursor(ctx, address, after...)
}
