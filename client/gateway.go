package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// GapError reports that a gateway lacks the next blocks of a history or feed. It matches ErrPruned. The
// caller can take its cursor to another gateway, or accept the gap and continue from ResumeCursor.
type GapError struct {
	Reason       string
	ResumeCursor protocol.FeedCursor
}

func (e *GapError) Error() string { return e.Reason }

func (e *GapError) Unwrap() error { return ErrPruned }

// Gateway reads histories and feeds from one gateway. It verifies each event, so the gateway cannot invent,
// alter or repeat one. It can omit one. Gateway is safe for concurrent use.
type Gateway struct {
	client    *Client
	node      *endpoint
	service   salvorav1connect.GatewayServiceClient
	timeout   time.Duration
	histories openHistories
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

// GetFeedCursor returns the cursor after the blocks of GetHeads: a feed from it holds every later transfer.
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

// GetHistory returns up to limit events of address before cursor, newest first. The first cursor comes from
// Client.GetFeedCursor, and each further one from the previous page. The last page's Cursor is nil.
//
// Instead of the last page, it returns protocol.ErrInvalidProof if the opening balance and the events do not explain a verified
// balance. It counts the pages that g has returned, and reads any newer events. If that takes over a few seconds, or the
// gateway proves no opening balance, the page lacks IsBalanceChecked.
func (g *Gateway) GetHistory(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, limit uint32) (*PaymentPage, error) {
	if err := g.checkCursor(cursor); err != nil {
		return nil, err
	}
	page, err := g.fetchHistoryPage(ctx, address, cursor, limit)
	if err == nil {
		err = g.checkHistoryPage(ctx, address, cursor, page)
	}
	if err != nil {
		return nil, fmt.Errorf("read the history of %s: %w", address, err)
	}
	return page, nil
}

func (g *Gateway) fetchHistoryPage(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, limit uint32) (page *PaymentPage, err error) {
	request := &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: address.String()}, Cursor: cursor.String(), Limit: limit}
	var verifier *pageVerifier
	err = g.retryCall(ctx, func(ctx context.Context, _ *silenceTimer) error {
		verifier = newPageVerifier(g, address, cursor, true)
		response, err := g.service.GetHistory(ctx, request)
		if err != nil {
			return verifier.verifyError(err)
		}
		page, err = verifier.verifyPage(ctx, response, response.GetNextCursor())
		if err == nil && page.Cursor == nil {
			page.OpeningBalance, err = verifyOpeningBalance(g.client.genesis, address, response.GetOpeningProof())
		}
		return err
	})
	if count := uint32(verifier.verifiedCount); errors.Is(err, receipt.ErrRetiredEpoch) && count > 0 && (limit == 0 || count < limit) {
		return g.fetchHistoryPage(ctx, address, cursor, count) // This page ends at the checkpoint, and only the next fails.
	}
	return page, err
}

// WatchPayments passes each event of address after cursor to onPage, once, and reconnects after a failure.
// Pages without events advance an idle feed's cursor. To resume after a crash, store a page's Cursor
// atomically with the effects of its events. The call ends only with an error, such as that of onPage.
//
// It also reads the balance every few seconds, and fails with protocol.ErrInvalidProof if the events do not explain its changes.
func (g *Gateway) WatchPayments(ctx context.Context, address protocol.Address, cursor protocol.FeedCursor, onPage func(*PaymentPage) error) error {
	if err := g.checkCursor(cursor); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	check := &feedCheck{client: g.client, address: address, start: cursor}
	go check.readSamples(ctx)
	go check.readOpeningBalance(ctx, g)
	var callbackErr error
	err := g.retryCall(ctx, func(ctx context.Context, silence *silenceTimer) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel() // Ends the stream.
		stream, err := g.service.WatchPayments(ctx, &salvorav1.WatchPaymentsRequest{Address: address.String(), Cursor: cursor.String()})
		if err != nil {
			return err
		}
		for stream.Receive() {
			page, err := newPageVerifier(g, address, cursor, false).verifyPage(ctx, stream.Msg(), stream.Msg().GetCursor())
			if err == nil {
				err = check.checkPage(page)
			}
			if err != nil {
				return err
			}
			silence.timer.Stop()
			cursor, callbackErr = page.Cursor, onPage(page)
			if callbackErr != nil {
				return nil
			}
			silence.recordAnswer()
		}
		return newPageVerifier(g, address, cursor, false).verifyError(cmp.Or(stream.Err(), io.ErrUnexpectedEOF))
	})
	return fmt.Errorf("watch the payments of %s: %w", address, cmp.Or(callbackErr, err))
}

func (g *Gateway) checkCursor(cursor protocol.FeedCursor) error {
	if len(cursor) != g.client.shardCount {
		return fmt.Errorf("%w: %d offsets, expected %d", protocol.ErrInvalidCursor, len(cursor), g.client.shardCount)
	}
	return cursor.CheckNetwork(g.client.network)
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
