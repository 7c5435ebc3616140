package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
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
	genesis  *protocol.Genesis
	ledger   *client.Client
	store    *paymentstore.Store
	timeline *timeline
}

func (s *service) GetHistory(ctx context.Context, request *salvorav1.GetHistoryRequest) (*salvorav1.GetHistoryResponse, error) {
	query, err := parseHistoryRequest(request, s.genesis.Parameters.ShardCount)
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
		return nil, newPrunedError(page)
	}
	response := &salvorav1.GetHistoryResponse{Events: encodeEvents(page.Events)}
	if !page.IsLast || page.ResumeCursor != nil {
		response.NextCursor = page.Cursor.String()
	}
	return response, nil
}

func (s *service) WatchPayments(
	ctx context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
) error {
	query, err := parseWatchRequest(request, s.genesis.Parameters.ShardCount)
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
			if err := stream.Send(&salvorav1.WatchPaymentsResponse{Events: encodeEvents(page.Events), Cursor: page.Cursor.String()}); err != nil {
				return err
			}
			sendTime = time.Now()
		}
		if page.ResumeCursor != nil {
			return newPrunedError(page)
		}
		if page.IsLast {
			realtime.Sleep(ctx, pollInterval)
		}
	}
	return ctx.Err()
}

// waitForCursor waits until the store has passed cursor. Otherwise a cursor from the future would yield a
// feed that omits payments without an error.
func (s *service) waitForCursor(ctx context.Context, cursor protocol.FeedCursor) error {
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
	return max(protocol.NewTimestamp(time.Now()).Sub(max(progress.HeadTime, s.genesis.Timestamp)), 0)
}

func (s *service) serveReady(writer http.ResponseWriter, _ *http.Request) {
	progress, err := s.store.GetProgress()
	if lag := s.computeLag(progress); err == nil && lag >= maxReadyLag {
		err = fmt.Errorf("a shard's newest stored block is %v old, expected under %v", lag, maxReadyLag)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, "ready")
}
