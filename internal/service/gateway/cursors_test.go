package gateway_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/service/api/apitest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// fetchCursors returns the cursor of a feed's first message and that of a history's first page.
func (f *fixture) fetchCursors(cursor string, omitProofs bool) (feed *salvorav1.WatchPaymentsResponse, history string) {
	feed, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: cursor, OmitProofs: omitProofs})
	require.NoError(f.t, err)
	page, err := f.service.GetHistory(f.ctx, &salvorav1.GetHistoryRequest{
		Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}, Cursor: feed.GetCursor(), Limit: 1, OmitProofs: omitProofs,
	})
	require.NoError(f.t, err)
	return feed, page.GetNextCursor()
}

func TestEveryReaderRefusesEveryCursorOfALostChain(t *testing.T) {
	f := newFixture(t, apitest.Options{Age: time.Second})
	f.startGateway()
	start := f.getCursor()
	for range 2 {
		payer := f.network.GetAccount(0, 0)
		transfer := f.network.NewTransfer(payer, f.network.GetAccount(0, 1), 5)
		transfer.Reference = []byte("order")
		transfer.Sign(payer)
		f.executeInOneBlock(0, client.StatusSettled, transfer)
	}
	history, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 1)
	require.NoError(t, err)
	matches, err := f.newReader(f.url).FindPayments(f.ctx, f.merchant, []byte("order"), f.getCursor(), 1)
	require.NoError(t, err)
	status, err := f.service.GetGatewayStatus(f.ctx, new(salvorav1.GetGatewayStatusRequest))
	require.NoError(t, err)
	provedFeed, _ := f.fetchCursors("", false)
	plainFeed, plainHistory := f.fetchCursors("", true)
	continuedFeed, continuedHistory := f.fetchCursors(start.String(), false)
	cursors := map[string]string{
		"GetFeedCursor": f.getCursor().String(), "GetAccountCursor": f.getAccountCursor().String(), "GetHistory": history.Cursor.String(),
		"FindPayments": matches.Cursor.String(), "status": status.GetCursor(), "chain_cursor": provedFeed.GetChainCursor(),
		"feed without proofs": plainFeed.GetCursor(), "history without proofs": plainHistory,
		"feed from c4": continuedFeed.GetCursor(), "history from c4": continuedHistory,
	}
	f.stopGateway()

	f.network, f.directory = f.network.Revert(t), t.TempDir()
	f.upstreamURLs = []string{f.network.GetURL(0), f.network.GetURL(1)}
	f.ledger = f.newClient(client.Options{URLs: f.upstreamURLs, DisableDirect: true})
	later := f.payMerchant(1)
	f.startGateway()
	for name, text := range cursors {
		cursor, err := protocol.ParseFeedCursor(text, shardCount)
		require.NoError(t, err, name)
		_, err = f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: text})
		assert.Equal(t, connect.CodeDataLoss, connect.CodeOf(err), name)
		assert.ErrorContains(t, err, "forked", name)
		if name != "GetAccountCursor" { // No gateway reads a history from it.
			_, err = f.service.GetHistory(f.ctx, &salvorav1.GetHistoryRequest{Subject: &salvorav1.GetHistoryRequest_Address{Address: f.merchant.String()}, Cursor: text})
			assert.Equal(t, connect.CodeDataLoss, connect.CodeOf(err), name)
		}
		_, err = f.readFeed(f.url, cursor)
		assert.ErrorIs(t, err, client.ErrForked, name)
		_, err = f.readHistory(cursor)
		require.ErrorIs(t, err, client.ErrForked, name)
	}
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), later)

	_, err = f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: provedFeed.GetCursor()})
	knownbug.Expect(t, "c2-cursor", knownbug.Checks{
		Fixed: func(t testing.TB) { require.Equal(t, connect.CodeDataLoss, connect.CodeOf(err)) },
		Bound: func(t testing.TB) { require.Regexp(t, `^c2\.`, provedFeed.GetCursor()) },
	})
}

func TestLightClientGetsOnlyCursorsOfTheFormC2(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	offsets, account := f.getCursor().WithAccount(nil), f.getAccountCursor()
	f.requireFeed(f.url, account, f.payMerchant(0), f.payMerchant(0))
	for _, cursor := range []string{"", offsets.String(), account.String()} {
		feed, history := f.fetchCursors(cursor, false)
		for _, text := range []string{feed.GetCursor(), history} {
			require.Regexp(t, `^c2\.[0-9a-f]{32}(\.\d+-\d+){2}$`, text)
		}
	}
}
