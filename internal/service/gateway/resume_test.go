package gateway_test

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// methodFilter makes the validators refuse each method whose name contains one of its strings.
type methodFilter struct{ substrings atomic.Pointer[[]string] }

func (m *methodFilter) refuseMethods(substrings ...string) { m.substrings.Store(&substrings) }

func newFilteredFixture(t *testing.T) (*fixture, *methodFilter) {
	filter := new(methodFilter)
	filter.refuseMethods()
	return newFixture(t, apitest.Options{Age: time.Second, WrapHandler: func(_ protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if slices.ContainsFunc(*filter.substrings.Load(), func(text string) bool { return strings.Contains(path.Base(request.URL.Path), text) }) {
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else {
				next.ServeHTTP(writer, request)
			}
		})
	}}), filter
}

// readPlainFeed returns the ids of the events from cursor on, once it has lastID and a chain_cursor of the form c4.
func (f *fixture) readPlainFeed(cursor string, lastID protocol.TransferID) (ids []string) {
	stream, err := f.service.WatchPayments(f.ctx, &salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: cursor, OmitProofs: true})
	require.NoError(f.t, err)
	for !slices.Contains(ids, lastID.String()) || !strings.HasPrefix(stream.Msg().GetChainCursor(), "c4.") {
		require.True(f.t, stream.Receive(), stream.Err())
		for _, event := range stream.Msg().GetEvents() {
			ids = append(ids, event.GetTransfer().GetId())
		}
	}
	return ids
}

func TestRefillingGatewayReturnsNoCursorBeforeTheRequestedOne(t *testing.T) {
	f, filter := newFilteredFixture(t)
	f.payMerchant(0)
	f.payMerchant(1)
	start := f.getAccountCursor().String()
	filter.refuseMethods("Block", "Segment")
	f.startGateway()
	plain, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: start, OmitProofs: true})
	require.NoError(t, err)
	proved, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: start})
	require.NoError(t, err)
	resumed, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: proved.GetChainCursor()})
	require.NoError(t, err)

	filter.refuseMethods()
	later := f.payMerchant(0)
	for _, cursor := range []string{plain.GetCursor(), plain.GetChainCursor(), proved.GetChainCursor(), resumed.GetCursor()} {
		require.Equal(t, []string{later.String()}, f.readPlainFeed(cursor, later), cursor)
	}
	cursor, err := protocol.ParseFeedCursor(plain.GetChainCursor(), shardCount)
	require.NoError(t, err)
	_, err = f.readFeed(f.url, cursor)
	require.ErrorContains(t, err, "only a gateway's WatchPayments")
	_, err = f.readHistory(cursor)
	require.ErrorIs(t, err, protocol.ErrInvalidCursor)

	ids := f.readPlainFeed(proved.GetCursor(), later)
	knownbug.Expect(t, "c2-after-c3", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Len(t, ids, 1) },
		Bound: func(t testing.TB) { require.Regexp(t, `^c2\.`, proved.GetCursor()) },
	})
}

func TestPlainFeedRepeatsNoEventBeforeTheBoundOfItsCursor(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	start := f.getAccountCursor()
	f.payMerchant(0)
	account := *start.GetAccount()
	account.Bound = f.getCursor().WithAccount(nil)
	later := f.payMerchant(0)
	require.Equal(t, []string{later.String()}, f.readPlainFeed(start.WithAccount(&account).String(), later))
}

func TestRestartedGatewayAcceptsItsCursorsWithoutValidators(t *testing.T) {
	f, filter := newFilteredFixture(t)
	f.startGateway()
	f.payMerchant(0)
	f.readPlainFeed("", f.payMerchant(0))
	feed, history := f.fetchCursors("", true)
	require.NotEmpty(t, history)
	later := f.payMerchant(0)
	f.readPlainFeed(feed.GetChainCursor(), later)
	f.stopGateway()

	filter.refuseMethods("")
	f.startGateway()
	require.Equal(t, []string{later.String()}, f.readPlainFeed(feed.GetChainCursor(), later))
	_, err := f.service.GetHistory(f.ctx, &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}, Cursor: history})
	require.NoError(t, err)

	cursor, err := protocol.ParseFeedCursor(feed.GetChainCursor(), shardCount)
	require.NoError(t, err)
	otherRoot := cursor.GetRootBlock()
	otherRoot.ID[0]++
	_, err = f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: cursor.WithRootBlock(otherRoot).String()})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestGatewayProvesAnUnknownCursorAgainstItsStaleTip(t *testing.T) {
	f, filter := newFilteredFixture(t)
	cursor := f.getCursor()
	other, later := f.payMerchant(1), f.payMerchant(0)
	f.startGateway()
	f.readPlainFeed("", other) // A cursor beyond the stored blocks of either shard needs the heads.
	f.readPlainFeed("", later)
	filter.refuseMethods("Heads", "Block")
	time.Sleep(client.DefaultMaxAge + time.Second)
	require.Contains(t, f.readPlainFeed(cursor.String(), later), later.String())
}
