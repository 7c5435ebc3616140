package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/paymentstore"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// pollInterval is the time between two reads of a waiting call. A feed reads the store at its own
	// cursor, so a slow subscriber needs no queue, and delays nobody.
	pollInterval = 50 * time.Millisecond
	// heartbeatInterval is the longest silence of a feed. Heartbeats keep an idle cursor within retention.
	heartbeatInterval = time.Second
	// catchUpTimeout bounds a call's wait for the heads, and for the blocks before its cursor.
	catchUpTimeout = 5 * time.Second
	// maxReadyLag is the lag from which GET /ready fails.
	maxReadyLag = 10 * time.Second
)

// service implements salvorav1connect.GatewayServiceHandler.
type service struct {
	*Config
	backfillers []*backfiller // By shard.
	openings    *openingBalances
	ledger      *client.Client
	store       *paymentstore.Store
	timeline    *timeline
}

func (s *service) GetHistory(ctx context.Context, request *salvorav1.GetHistoryRequest) (*salvorav1.GetHistoryResponse, error) {
	query, err := parseHistoryRequest(request, s.Genesis.Parameters.ShardCount)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if query.Cursor == nil {
		// The store's own progress would present a lagging gateway's history as complete.
		headsCtx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		if query.Cursor, err = s.ledger.GetFeedCursor(headsCtx); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	if err := s.waitForCursor(ctx, query.Cursor); err != nil {
		return nil, err
	}
	page, err := s.store.ReadPage(query)
	if err != nil {
		return nil, err
	}
	if page.ResumeCursor != nil && len(page.Events) == 0 {
		if s.isFilling(page) {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w: the gateway is downloading older blocks", receipt.ErrBehind))
		}
		return nil, newPrunedError(page)
	}
	response := new(salvorav1.GetHistoryResponse)
	response.Events, response.Payouts = encodeEvents(page.Events, &s.Genesis.Parameters)
	if !page.IsLast || page.ResumeCursor != nil {
		response.NextCursor = page.Cursor.String()
	} else if query.TransferID == nil {
		response.OpeningBalance, response.OpeningProof = s.openings.proveBalance(query.Address)
	}
	return response, nil
}

func (s *service) WatchPayments(
	ctx context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
) error {
	query, err := parseWatchRequest(request, s.Genesis.Parameters.ShardCount)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.waitForCursor(ctx, query.Cursor); err != nil {
		return err
	}
	for sendTime := (time.Time{}); ctx.Err() == nil; {
		page, err := s.store.ReadPage(query)
		if err != nil {
			return err
		}
		query.Cursor = page.Cursor
		if len(page.Events) > 0 || time.Since(sendTime) >= heartbeatInterval {
			response := &salvorav1.WatchPaymentsResponse{Cursor: page.Cursor.String()}
			response.Events, response.Payouts = encodeEvents(page.Events, &s.Genesis.Parameters)
			if err := stream.Send(response); err != nil {
				return err
			}
			sendTime = time.Now()
		}
		if page.ResumeCursor != nil && !s.isFilling(page) {
			return newPrunedError(page)
		}
		if page.IsLast {
			realtime.Sleep(ctx, pollInterval)
		}
	}
	return ctx.Err()
}

// isFilling reports whether page ends at a gap that may yet be filled. A caller must not be invited to skip it.
func (s *service) isFilling(page *paymentstore.Page) bool {
	return slices.ContainsFunc(page.Gaps, func(gap paymentstore.Gap) bool { return !s.backfillers[gap.Shard].isUnavailable(gap.LastHeight) })
}

// fetchSegment implements api.SegmentSource.
func (s *service) fetchSegment(ctx context.Context, query protocol.SegmentQuery) ([]byte, error) {
	segment, err := s.store.ReadSegment(query.Shard, query.Height)
	if err == nil && segment == nil {
		segment, err = s.ledger.GetSegment(ctx, query)
	}
	if errors.Is(err, client.ErrPruned) {
		return nil, fmt.Errorf("%w: neither the gateway nor a holder has %s", archive.ErrNotFound, query)
	}
	if err != nil {
		return nil, err
	}
	return codec.Encode(segment), nil
}

// waitForCursor waits until the store has passed cursor. Otherwise a cursor from the future would yield a
// feed that omits payments without an error.
func (s *service) waitForCursor(ctx context.Context, cursor protocol.FeedCursor) error {
	if err := cursor.CheckNetwork(s.store.Network); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for {
		progress, err := s.store.GetProgress()
		if err != nil || progress.Cursor.Covers(cursor) {
			return err
		}
		if !realtime.Sleep(ctx, pollInterval) {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w: the gateway is at cursor %s, expected %s", receipt.ErrBehind, progress.Cursor, cursor))
		}
	}
}

func (s *service) GetGatewayStatus(context.Context, *salvorav1.GetGatewayStatusRequest) (*salvorav1.GetGatewayStatusResponse, error) {
	progress, err := s.store.GetProgress()
	if err != nil {
		return nil, err
	}
	return &salvorav1.GetGatewayStatusResponse{
		Cursor:    progress.Cursor.String(),
		LagMs:     uint64(s.computeLag(progress).Milliseconds()),
		DiskBytes: s.store.GetDiskBytes(),
		Samples:   s.timeline.listSamples(),
	}, nil
}

func (s *service) computeLag(progress paymentstore.Progress) time.Duration {
	return max(protocol.NewTimestamp(time.Now()).Sub(max(progress.HeadTime, s.Genesis.Timestamp)), 0)
}

func (s *service) serveReady(writer http.ResponseWriter, _ *http.Request) {
	progress, err := s.store.GetProgress()
	if lag := s.computeLag(progress); err == nil && lag >= maxReadyLag {
		err = fmt.Errorf("a shard's newest stored block is %v old, expected under %v", lag, maxReadyLag)
	}
	for _, b := range s.backfillers {
		err = cmp.Or(err, b.checkComplete(progress.HeadTime))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}
