package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

// historyFaults makes the validators deny blocks.
type historyFaults struct {
	floors             [shardCount]atomic.Uint64 // Below which the committees' block stores are pruned.
	isArchiveLost      atomic.Bool
	isArchiveBusy      atomic.Bool
	isShardArchiveLost [shardCount]atomic.Bool
	isShardUnavailable [shardCount]atomic.Bool   // For GetFinalBlocks.
	firstLostHeights   [shardCount]atomic.Uint64 // Unless 0, the archive has only the lower ones.
}

func (h *historyFaults) wrapHandler(_ protocol.ValidatorID, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure && h.isArchiveBusy.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		isPruned := request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure && h.isArchiveLost.Load()
		if request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure && !isPruned {
			var message salvorav1.GetSegmentRequest
			body, err := io.ReadAll(request.Body)
			isPruned = errors.Join(err, proto.Unmarshal(body, &message)) == nil && h.isShardArchiveLost[message.GetShard()].Load()
			if height := h.firstLostHeights[message.GetShard()].Load(); height > 0 && message.GetHeight() >= height {
				isPruned = true
			}
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		if request.URL.Path == salvorav1connect.LedgerServiceGetFinalBlocksProcedure {
			var message salvorav1.GetFinalBlocksRequest
			body, err := io.ReadAll(request.Body)
			isPruned = errors.Join(err, proto.Unmarshal(body, &message)) != nil || message.GetFromHeight() < h.floors[message.GetShard()].Load()
			request.Body = io.NopCloser(bytes.NewReader(body))
			if h.isShardUnavailable[message.GetShard()].Load() {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
		if isPruned {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeNotFound, errors.New("pruned")))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (h *historyFaults) pruneBlockStores(cursor protocol.FeedCursor) {
	for shard, offset := range cursor {
		h.floors[shard].Store(uint64(offset.GetHeight()))
	}
}

func (f *fixture) sendRequest(method, path string, body io.Reader) (statusCode int, text string) {
	request, err := http.NewRequestWithContext(f.ctx, method, f.url+path, body)
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func (f *fixture) waitForReadiness(expectedCode int, expectedText string) {
	var code int
	var text string
	defer func() { f.t.Logf("the last answer of /ready was %d %q", code, text) }()
	for ; ; time.Sleep(20 * time.Millisecond) {
		if code, text = f.sendRequest(http.MethodGet, "/ready", nil); code == expectedCode && strings.Contains(text, expectedText) {
			return
		}
	}
}

func TestFeedGapOutageAndEmptyStoreAreFilledFromTheArchive(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	f.network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	f.startGateway()
	expected := []protocol.TransferID{f.payMerchant(1)}
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), expected...)
	for _, directory := range []string{f.directory, t.TempDir()} {
		f.stopGateway()
		expected = append(expected, f.payMerchant(0), f.payMerchant(1))
		faults.pruneBlockStores(f.getCursor())
		f.directory = directory
		f.startGateway()
		f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), expected...)
		f.waitForReadiness(http.StatusOK, "ready")
	}
}

func TestLostSegmentHidesNoEarlierBlockFromANewGateway(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	const firstLostHeight = protocol.MaxSegmentBlocks / 2
	for f.getCursor()[1].GetHeight() < firstLostHeight+protocol.MaxSegmentBlocks/2 {
		f.payMerchant(1)
	}
	faults.firstLostHeights[1].Store(firstLostHeight)
	faults.floors[1].Store(uint64(f.getCursor()[1].GetHeight()))
	f.startGateway()
	_, err := f.readFeed(f.url, protocol.NewGenesisCursor(shardCount))
	require.Regexp(t, `lacks heights \d\d to \d+ of shard 1`, err)
}

func TestFeedGapFailsReadinessUntilAPeerFillsIt(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	f.startGateway()
	peerURL, paid := f.url, f.payMerchant(1)
	cursor := f.getCursor()
	f.requireFeed(peerURL, protocol.NewGenesisCursor(shardCount), paid)
	faults.pruneBlockStores(cursor)
	faults.isArchiveLost.Store(true)

	f.directory = t.TempDir()
	f.startGateway()
	f.waitForReadiness(http.StatusServiceUnavailable, "has a gap before height")
	f.stopGateway()
	f.peerURLs = []string{peerURL}
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
}

func TestPeerFillsTheBlocksBelowItsOwnGapAlthoughAnotherPeerIsSilent(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	faults.isArchiveLost.Store(true)
	f.startGateway()
	paid := f.payMerchant(1)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
	f.stopGateway()
	f.payMerchant(0) // Leaves blocks that no gateway stores.
	f.payMerchant(0)
	faults.floors[1].Store(uint64(f.getCursor()[1].GetHeight()))
	f.startGateway()

	listener, silentURL := f.openListener()
	defer listener.Close()
	f.directory, f.peerURLs = t.TempDir(), []string{silentURL, f.url}
	f.startGateway()
	err := f.newReader(f.url).WatchPayments(f.ctx, f.merchant, protocol.NewGenesisCursor(shardCount), func(page *client.PaymentPage) error {
		if slices.Contains(listIDs(page), paid) {
			return errFeedComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errFeedComplete)
	f.waitForReadiness(http.StatusServiceUnavailable, "remove its --peer flag")
}

func TestHistoryWaitsForAGapThatIsBeingDownloaded(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	older := f.payMerchant(0)
	f.payMerchant(0)
	gapEnd := f.getCursor()
	faults.pruneBlockStores(gapEnd)
	faults.isArchiveBusy.Store(true)
	f.startGateway()
	f.waitForReadiness(http.StatusServiceUnavailable, "has a gap before height")
	status, err := f.service.GetGatewayStatus(f.ctx, &salvorav1.GetGatewayStatusRequest{})
	require.NoError(t, err)
	stored, err := protocol.ParseFeedCursor(status.GetCursor(), shardCount)
	require.NoError(t, err)
	f.payMerchant(0) // The next block is later than the first stored block of each shard.
	newer := f.payMerchant(0)
	ids, err := f.readFeed(f.url, stored)
	require.NoError(t, err)
	require.Contains(t, ids, newer)

	request := &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}, Cursor: f.getCursor().String()}
	_, err = f.service.GetHistory(f.ctx, request)
	require.ErrorContains(t, err, "still waiting for the next blocks")
	faults.isArchiveBusy.Store(false)
	ids, err = f.readHistory(f.getCursor())
	require.NoError(t, err)
	require.Len(t, ids, 4)
	require.Equal(t, []protocol.TransferID{newer, older}, []protocol.TransferID{ids[0], ids[3]})
}

func TestDamagedDatabaseIsQuarantinedAndRepaired(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	// A large transfer goes to a blob file, which only a read of that transfer checks.
	transfer, err := f.ledger.NewTransfer(f.network.GetAccount(1, 0), nil, slices.Repeat([]protocol.Payment{{Payee: f.merchant, Amount: 1}}, 64)...)
	require.NoError(t, err)
	_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
	require.NoError(t, err)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), transfer.ID)
	f.stopGateway()
	f.startGateway() // Flushes the log.
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), transfer.ID)
	f.stopGateway()

	paths, err := filepath.Glob(filepath.Join(f.directory, "store", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if index := bytes.Index(data, transfer.Signature[:]); index >= 0 {
			data[index] ^= 1
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	}
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), transfer.ID)
	f.waitForReadiness(http.StatusOK, "ready")
	entries, err := os.ReadDir(f.directory)
	require.NoError(t, err)
	require.Len(t, entries, 2, "the new database and the damaged one")
}

func TestGatewayFindsByTimeABlockThatTheValidatorsHavePruned(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	faults.isArchiveLost.Store(true)
	f.startGateway()
	paid, err := f.ledger.Pay(f.ctx, f.network.GetAccount(1, 0), f.merchant, 5)
	require.NoError(t, err)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid.Transfer.ID)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 1)
	require.NoError(t, err)

	reader := f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
	segment, err := reader.GetSegment(f.ctx, protocol.SegmentQuery{Shard: 1, Timestamp: page.Events[0].Timestamp - 1})
	require.NoError(t, err)
	require.Equal(t, paid.Transfer.ID, segment.Blocks[len(segment.Blocks)-1].Body.Transfers[0].ID)
	_, err = reader.GetSegment(f.ctx, protocol.SegmentQuery{Shard: 1})
	require.NoError(t, err)
}

func TestGatewayReturnsAStoredSegmentOrTheValidatorsUnavailable(t *testing.T) {
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == salvorav1connect.ArchiveServiceGetSegmentProcedure {
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("stalled")))
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(1))
	ctx, cancel := context.WithTimeout(f.ctx, testTimeout/2)
	defer cancel()
	service := salvorav1connect.NewArchiveServiceClient(http.DefaultClient, f.url)
	_, err := service.GetSegment(ctx, &salvorav1.GetSegmentRequest{Shard: 1})
	require.NoError(t, err)
	_, err = service.GetSegment(ctx, &salvorav1.GetSegmentRequest{Shard: 1, TimestampMs: 1 << 50})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestGatewayReturnsAStoredSegmentWithoutAskingTheValidators(t *testing.T) {
	query := &salvorav1.GetSegmentRequest{Shard: 1, TimestampMs: 1}
	var wasForwarded atomic.Bool
	f := newFixture(t, apitest.Options{WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return overrideGetSegment(next, func(_ context.Context, request *salvorav1.GetSegmentRequest) error {
			if proto.Equal(request, query) {
				wasForwarded.Store(true)
			}
			return connect.NewError(connect.CodeUnavailable, errors.New("a holder has not answered"))
		})
	}})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(1))
	_, err := salvorav1connect.NewArchiveServiceClient(http.DefaultClient, f.url).GetSegment(f.ctx, query)
	require.NoError(t, err)
	require.False(t, wasForwarded.Load(), "one dead holder delays the validators' answer")
}

func overrideGetSegment(next http.Handler, getError func(context.Context, *salvorav1.GetSegmentRequest) error) http.Handler {
	const procedure = salvorav1connect.ArchiveServiceGetSegmentProcedure
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *salvorav1.GetSegmentRequest) (*salvorav1.GetSegmentResponse, error) {
		return nil, getError(ctx, request)
	}))
	return mux
}

func TestPeerFillsAGapWithoutAnAnswerFromTheArchive(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return overrideGetSegment(faults.wrapHandler(id, next), func(ctx context.Context, _ *salvorav1.GetSegmentRequest) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}})
	f.startGateway()
	paid, cursor := f.payMerchant(1), f.getCursor()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
	faults.pruneBlockStores(cursor)

	f.directory, f.peerURLs = t.TempDir(), []string{f.url}
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
}

func TestGatewayHasNoSegmentAfterTheLargestTimestamp(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(1))
	service := salvorav1connect.NewArchiveServiceClient(http.DefaultClient, f.url)
	_, expected := service.GetSegment(f.ctx, &salvorav1.GetSegmentRequest{Shard: 1, TimestampMs: math.MaxUint64 - 1})
	_, err := service.GetSegment(f.ctx, &salvorav1.GetSegmentRequest{Shard: 1, TimestampMs: math.MaxUint64})
	require.Error(t, err)
	require.Equal(t, connect.CodeOf(expected), connect.CodeOf(err))
}

// The first small payment to a payee of another shard has a witness, which is part of its block but not of its event.
func TestBlockWithAWitnessIsServedAndCopiedByAPeer(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{Options: querytest.Options{AccountPrice: 100}, WrapHandler: faults.wrapHandler})
	faults.isArchiveLost.Store(true)
	f.startGateway()
	transfer, err := f.ledger.NewTransfer(f.network.GetAccount(1, 0), nil, protocol.Payment{Payee: f.merchant, Amount: 5})
	require.NoError(t, err)
	_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
	require.NoError(t, err)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), transfer.ID)
	cursor := f.getCursor() // The history shows that the gateway has stored the blocks before it, which the validators then prune.
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, cursor, 1)
	require.NoError(t, err)

	gatewayClient := f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
	segment, err := gatewayClient.GetSegment(f.ctx, protocol.SegmentQuery{Shard: 1, Height: page.Events[0].Offset.GetHeight()})
	require.NoError(t, err)
	require.NotNil(t, segment.Blocks[len(segment.Blocks)-1].Body.Transfers[0].Witness)

	faults.pruneBlockStores(cursor)
	f.directory, f.peerURLs = t.TempDir(), []string{f.url}
	f.startGateway()
	f.waitForReadiness(http.StatusOK, "ready")
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), transfer.ID)
}
