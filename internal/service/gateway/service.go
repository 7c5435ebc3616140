package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/salvora/internal/client/nodepool"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/paymentstore"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// pollInterval is the time between two reads of a waiting call.
	pollInterval = 50 * time.Millisecond
	// heartbeatInterval is the longest silence of a feed. Heartbeats keep an idle cursor within retention.
	heartbeatInterval = time.Second
	// maxFeedReads bounds the concurrent reads of the store by feeds, like that of histories.
	maxFeedReads = 64
	// catchUpTimeout bounds a call's wait for the heads.
	catchUpTimeout = 5 * time.Second
	// followerDelay is the time in which a follower normally stores a final block.
	followerDelay = 2 * time.Second
	// maxReadyLag is the lag from which GET /ready fails.
	maxReadyLag = 10 * time.Second
)

// service implements salvorav1connect.GatewayServiceHandler.
type service struct {
	*Config
	backfillers []*backfiller // By shard.
	openings    *openingBalances
	ledger      *reader.Reader
	store       *paymentstore.Store
	timeline    *timeline
	// A feed reads the store at its own cursor, so a slow subscriber needs no queue, and delays nobody.
	subscriptions subscriptions
	feedReads     *semaphore.Weighted // Keeps thousands of backlogs from starving the followers.
	isSalvaged    atomic.Bool         // No damaged database waits to be copied.
}

func (s *service) GetHistory(ctx context.Context, request *salvorav1.GetHistoryRequest) (*salvorav1.GetHistoryResponse, error) {
	query, err := parseHistoryRequest(request, s.Genesis.Parameters.ShardCount)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	needsOffsetsOnly := isLightClient(query)
	if err := s.prepareHistory(ctx, query); err != nil {
		return nil, err
	}
	page, err := s.store.ReadPage(query)
	if err != nil {
		return nil, convertStoreError(err)
	}
	if page.IsWaiting && (len(page.Events) == 0 || len(page.Events) < query.Limit && slices.ContainsFunc(page.Gaps, s.isDownloading)) {
		return nil, newDownloadingError()
	}
	formatCursor := cursorFormatter(protocol.FeedCursor.String)
	if !needsOffsetsOnly {
		if formatCursor, err = s.newChainFormatter(query); err != nil {
			return nil, err
		}
	}
	response := &salvorav1.GetHistoryResponse{Start: &salvorav1.PageStart{Address: request.GetAddress(), Cursor: request.GetCursor(), Reference: query.Reference}}
	if page.ResumeCursor != nil && len(page.Events) == 0 {
		return nil, newPrunedError(page, response.GetStart(), formatCursor)
	}
	response.Events, response.Payouts = encodeEvents(page.Events)
	if !page.IsLast || page.ResumeCursor != nil {
		response.NextCursor = formatCursor(page.Cursor)
	} else if query.TransferID == nil {
		response.OpeningBalance, response.OpeningProof = s.openings.proveBalance(query.Address)
	}
	return response, nil
}

// prepareHistory completes query. A stalled committee may not serve its last blocks, so a history does not wait
// for them: the heads bound their times, and every later event can be returned.
func (s *service) prepareHistory(ctx context.Context, query *paymentstore.Query) error {
	if err := s.checkChain(ctx, query.Cursor); err != nil {
		return err
	}
	query.IsFilling = s.newFillingCheck()
	end, maxTimes, err := s.getEnd()
	if query.MaxTimes = maxTimes; err != nil || query.Cursor != nil && end.Covers(query.Cursor) {
		return err
	}
	heads, err := s.waitForHeads(ctx, query.Cursor, end)
	if err != nil {
		return err
	}
	for shard, header := range heads {
		query.MaxTimes[shard] = header.Timestamp
	}
	if query.Cursor == nil { // The store's own progress would present a lagging gateway's history as complete.
		query.Cursor = newCursorAfter(heads)
	}
	for deadline := time.Now().Add(followerDelay); err == nil && !end.Covers(query.Cursor) && time.Now().Before(deadline); {
		realtime.Sleep(ctx, pollInterval)
		end, _, err = s.getEnd()
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// getEnd returns the cursor after the blocks that the followers have stored, or have left to the backfillers for good.
// maxTimes has the head time of each shard that ends with the latter.
func (s *service) getEnd() (end protocol.FeedCursor, maxTimes []protocol.Timestamp, err error) {
	progress, err := s.store.GetProgress()
	end, maxTimes = progress.Cursor, make([]protocol.Timestamp, len(progress.Cursor))
	for shard := range end {
		if head := s.backfillers[shard].retiredHead.Load(); head != nil && end[shard].GetHeight() <= head.Height {
			end[shard].TransferOffset, maxTimes[shard] = protocol.NewTransferOffset(head.Height+1, 0), head.Timestamp
		}
	}
	return end, maxTimes, err
}

// isDownloading reports whether gap is before a stored block, and no download of it has failed. A history then
// waits for a full page.
func (s *service) isDownloading(gap paymentstore.Gap) bool {
	height, _ := s.store.FindStoredHeight(gap.Shard, math.MaxUint64) // After an error, the short page is still correct.
	return gap.LastHeight < height && s.backfillers[gap.Shard].getFailure(gap.LastHeight).count == 0
}

func newDownloadingError() error {
	return connect.NewError(connect.CodeUnavailable,
		fmt.Errorf("%w: the gateway is still waiting for the next blocks; its GET /ready names the cause", receipt.ErrBehind))
}

func (s *service) WatchPayments(
	ctx context.Context, request *salvorav1.WatchPaymentsRequest, stream *connect.ServerStream[salvorav1.WatchPaymentsResponse],
) error {
	query, err := parseWatchRequest(request, s.Genesis.Parameters.ShardCount)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.checkFeedCursor(ctx, query.Cursor); err != nil {
		return err
	}
	needsOffsetsOnly := isLightClient(query)
	var openingProof []byte
	if query.Cursor.IsGenesis() {
		_, openingProof = s.openings.proveBalance(query.Address)
	}
	if query.Cursor, err = s.store.SkipCovered(query.Cursor, &query.Excluded); err != nil {
		return err
	}
	start := &salvorav1.PageStart{Address: request.GetAddress(), Cursor: request.GetCursor()}
	changed, unsubscribe := s.subscriptions.subscribeAccount(query.Address)
	defer unsubscribe()
	for sendTime := (time.Time{}); ctx.Err() == nil; {
		isFilling := s.newFillingCheck()
		page, err := s.readFeedPage(ctx, query)
		if err != nil {
			return err
		}
		formatChainCursor, err := s.newChainFormatter(query)
		if err != nil {
			return err
		}
		formatCursor := formatChainCursor
		if needsOffsetsOnly {
			formatCursor = protocol.FeedCursor.String
		}
		if len(page.Events) > 0 || time.Since(sendTime) >= heartbeatInterval {
			response := &salvorav1.WatchPaymentsResponse{Start: start, Cursor: formatCursor(page.Cursor), ChainCursor: formatChainCursor(page.Cursor), OpeningProof: openingProof}
			response.Events, response.Payouts = encodeEvents(page.Events)
			if err := stream.Send(response); err != nil {
				return err
			}
			sendTime, start.Cursor, openingProof = time.Now(), response.GetCursor(), nil
		}
		if page.ResumeCursor != nil && !slices.ContainsFunc(page.Gaps, isFilling) {
			return newPrunedError(page, start, formatCursor)
		}
		if page.IsLast {
			select {
			case <-changed:
			case <-time.After(heartbeatInterval - time.Since(sendTime)): // It also finds what a backfiller has added.
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

// readFeedPage advances query to the end of the page.
func (s *service) readFeedPage(ctx context.Context, query *paymentstore.Query) (_ *paymentstore.Page, err error) {
	if err := s.feedReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.feedReads.Release(1)
	if query.End, _, err = s.getEnd(); err != nil {
		return nil, err
	}
	page, err := s.store.ReadPage(query)
	if err != nil {
		return nil, convertStoreError(err)
	}
	if query.Cursor = page.Cursor; len(query.Excluded.Positions) == 0 {
		return page, nil
	}
	hasPassed, err := s.store.HasPassedCovered(query.Cursor, &query.Excluded)
	if hasPassed {
		query.Excluded = protocol.Coverage{}
	}
	return page, err
}

func (s *service) GetDebits(_ context.Context, request *salvorav1.GetDebitsRequest) (*salvorav1.GetDebitsResponse, error) {
	first, last := protocol.DebitIndex(request.GetFirstIndex()), protocol.DebitIndex(request.GetLastIndex())
	payer, err := protocol.ParseAddress(request.GetPayer())
	if err == nil && (first == 0 || first > last) {
		err = fmt.Errorf("first_index is %d, expected 1 to last_index %d", first, last)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	groups, err := s.store.ReadDebits(payer, first, last)
	response := new(salvorav1.GetDebitsResponse)
	for _, group := range groups {
		response.Groups = append(response.Groups, &salvorav1.DebitGroup{BlockProof: group.BlockProof, TransferProof: group.TransferProof})
	}
	return response, convertStoreError(err)
}

// newFillingCheck returns a test of whether a gap of the next read may yet be filled. A caller must not be
// invited to skip such a gap.
func (s *service) newFillingCheck() func(paymentstore.Gap) bool {
	isSalvaged := s.isSalvaged.Load()
	return func(gap paymentstore.Gap) bool {
		return !isSalvaged || !s.backfillers[gap.Shard].isUnavailable(gap.LastHeight)
	}
}

func (s *service) FindStoredBlock(_ context.Context, request *salvorav1.FindStoredBlockRequest) (*salvorav1.FindStoredBlockResponse, error) {
	if shard := request.GetShard(); shard >= uint32(s.store.ShardCount) {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("shard is %d, expected less than %d", shard, s.store.ShardCount))
	}
	if len(s.Accounts) > 0 { // It has no whole block for a peer.
		return new(salvorav1.FindStoredBlockResponse), nil
	}
	isSalvaged := s.isSalvaged.Load()
	height, err := s.store.FindStoredHeight(protocol.ShardID(request.GetShard()), protocol.Height(request.GetMaxHeight()))
	if err == nil && !isSalvaged && uint64(height) < request.GetMaxHeight() {
		err = newDownloadingError()
	}
	return &salvorav1.FindStoredBlockResponse{Height: uint64(height)}, err
}

// fetchSegment implements api.SegmentSource.
func (s *service) fetchSegment(ctx context.Context, query protocol.SegmentQuery) ([]byte, error) {
	isSalvaged := s.isSalvaged.Load()
	segment, err := s.store.ReadSegment(query.Shard, query.Height)
	if query.Height == 0 {
		segment, err = s.store.ReadSegmentAfter(query.Shard, query.Timestamp)
	}
	if err == nil && segment == nil {
		segment, err = s.ledger.PollSegment(ctx, query)
	}
	if errors.Is(err, nodepool.ErrPruned) {
		if !isSalvaged {
			return nil, newDownloadingError()
		}
		return nil, fmt.Errorf("%w: neither the gateway nor a holder has %s", archive.ErrNotFound, query)
	}
	if err != nil {
		return nil, err
	}
	return codec.Encode(segment), nil
}

// checkFeedCursor refuses a cursor from the future, whose feed would omit payments without an error.
func (s *service) checkFeedCursor(ctx context.Context, cursor protocol.FeedCursor) error {
	if err := s.checkChain(ctx, cursor); err != nil {
		return err
	}
	end, _, err := s.getEnd()
	if err == nil && !end.Covers(cursor) {
		_, err = s.waitForHeads(ctx, cursor)
	}
	return err
}

// waitForHeads returns verified heads that have reached each of cursors that is not nil.
func (s *service) waitForHeads(ctx context.Context, cursors ...protocol.FeedCursor) ([]*protocol.ShardHeader, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for ; ; realtime.Sleep(ctx, pollInterval) {
		heads, err := s.ledger.PollHeads(ctx)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("%w: no validator has proved the cursor: %w", receipt.ErrBehind, err))
		}
		end := newCursorAfter(heads.Headers)
		if !slices.ContainsFunc(cursors, func(cursor protocol.FeedCursor) bool { return cursor != nil && !end.Covers(cursor) }) {
			return heads.Headers, nil
		}
	}
}

func newCursorAfter(heads []*protocol.ShardHeader) (cursor protocol.FeedCursor) {
	for _, header := range heads {
		cursor = append(cursor, protocol.ShardCursor{Network: header.Network, TransferOffset: protocol.NewTransferOffset(header.Height+1, 0)})
	}
	return cursor
}

func (s *service) GetGatewayStatus(context.Context, *salvorav1.GetGatewayStatusRequest) (*salvorav1.GetGatewayStatusResponse, error) {
	progress, err := s.store.GetProgress()
	if err != nil {
		return nil, err
	}
	formatCursor, err := s.newChainFormatter(new(paymentstore.Query))
	if err != nil {
		return nil, err
	}
	return &salvorav1.GetGatewayStatusResponse{
		Cursor:    formatCursor(progress.Cursor),
		LagMs:     uint64(s.computeLag(progress).Milliseconds()),
		DiskBytes: s.store.GetDiskBytes(),
		Samples:   s.timeline.listSamples(),
		TimeMs:    uint64(protocol.NewTimestamp(time.Now())),

		PartialSamples:      s.timeline.listPartialSamples(),
		KeepsChosenAccounts: len(s.Accounts) > 0,
	}, nil
}

func (s *service) computeLag(progress paymentstore.Progress) time.Duration {
	return max(protocol.NewTimestamp(time.Now()).Sub(max(progress.HeadTime, s.Genesis.Timestamp)), 0)
}

func (s *service) serveReady(writer http.ResponseWriter, _ *http.Request) {
	progress, err := s.store.GetProgress()
	switch lag := s.computeLag(progress); {
	case err != nil:
	case !s.isSalvaged.Load():
		err = errors.New("the gateway is copying a damaged database")
	case progress.HeadTime == 0:
		err = errors.New("a shard has no stored block yet")
	case lag >= maxReadyLag:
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
