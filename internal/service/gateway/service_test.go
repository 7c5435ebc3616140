package gateway_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/client/reader"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestS10RetiredProofsCountOnlyFromTheGenesis(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	var expected []protocol.TransferID
	for f.ledger.GetCheckpoint().Epoch < 7 {
		expected = append([]protocol.TransferID{f.payMerchant(1)}, expected...)
	}
	history, err := f.readHistory(f.getCursor())
	require.NoError(t, err)
	require.Equal(t, expected, history)

	f.ledger = f.newClient(client.Options{Checkpoint: new(f.ledger.GetCheckpoint())})
	_, err = f.readHistory(f.getCursor())
	require.ErrorIs(t, err, receipt.ErrRetiredEpoch)
	cursor := f.getCursor()
	f.requireFeed(f.url, cursor, f.payMerchant(0))
}

func TestGatewayWorksAfterMostValidatorAPIsStop(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.ledger = f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
	first := f.payMerchant(0)
	for id := range protocol.ValidatorID(len(f.network.Genesis.Validators) - 2) {
		f.network.StopServer(id)
	}
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), first, f.payMerchant(1))
}

func TestCursorFromTheFutureIsBehind(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	_, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), Cursor: "c2." + f.ledger.GetNetworkID().String() + ".1-0.999999-0"})
	require.ErrorContains(t, err, "unavailable: behind")
}

func TestInvalidRequestNamesTheCause(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	for body, expectedError := range map[string]string{
		`{}`:                   "invalid address",
		`{"transfer_id":"12"}`: "transfer id",
		`{"cursor":"c1.2-0.2-0","address":"` + f.merchant.String() + `"}`:                                        "from before a migration",
		`{"cursor":"c2.` + protocol.NetworkID{1}.String() + `.2-0.2-0","address":"` + f.merchant.String() + `"}`: "from before a migration",
		`{"limit":1001}`: "limit is 1001",
		`{"cursor":"c1.1-0","address":"` + f.merchant.String() + `"}`: "each of 2 shards",
	} {
		var request salvorav1.GetHistoryRequest
		require.NoError(t, protojson.Unmarshal([]byte(body), &request))
		_, err := f.service.GetHistory(f.ctx, &request)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestClientReportsMissingGateway(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	_, err := f.readFeed(f.network.GetURL(0), protocol.NewGenesisCursor(shardCount))
	require.ErrorContains(t, err, "is not a gateway")

	listener, url := f.openListener()
	defer listener.Close()
	reader, err := f.ledger.NewGateway(url, 100*time.Millisecond)
	require.NoError(t, err)
	_, err = reader.GetHistory(f.ctx, f.merchant, f.getCursor(), 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "no answer for 100ms")
}

func TestFeedResumesFromACheckpointOfManyEpochsAgo(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	for f.ledger.GetCheckpoint().Epoch == 0 {
		f.payMerchant(0)
	}
	checkpoint, cursor := f.ledger.GetCheckpoint(), f.getCursor()
	var expected []protocol.TransferID
	for f.ledger.GetCheckpoint().Epoch < checkpoint.Epoch+7 {
		expected = append(expected, f.payMerchant(1))
	}
	f.ledger = f.newClient(client.Options{Checkpoint: &checkpoint})
	f.requireFeed(f.url, cursor, expected...)
}

func TestOversizedRequestIsRefusedAsInvalid(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	body := strings.Repeat(" ", 129<<10)
	for _, reader := range []io.Reader{strings.NewReader(body), io.MultiReader(strings.NewReader(body))} { // With and without a length.
		code, text := f.sendRequest(http.MethodPost, salvorav1connect.LedgerServiceSubmitProcedure, reader)
		require.Equal(t, http.StatusBadRequest, code)
		require.Contains(t, text, "exceeds the limit of 131072 bytes")
	}
}

func TestForwardedCallNamesItsCallerAndMovesOnFromARateLimit(t *testing.T) {
	var limitedID atomic.Pointer[protocol.ValidatorID]
	f := newFixture(t, apitest.Options{WrapHandler: func(id protocol.ValidatorID, next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("X-Forwarded-For") == "127.0.0.1" && (limitedID.CompareAndSwap(nil, &id) || *limitedID.Load() == id) {
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			next.ServeHTTP(writer, request)
		})
	}})
	f.startGateway()
	code, _ := f.sendRequest(http.MethodPost, salvorav1connect.LedgerServiceGetBalanceProcedure, strings.NewReader(`{"address":"`+f.merchant.String()+`"}`))
	require.Equal(t, http.StatusOK, code)
	require.NotNil(t, limitedID.Load())
}

func TestDebitsFromBeforeACheckpointAreProvedByAncestry(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(0)) // Its stored proof is of epoch 0.
	f.network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	for f.ledger.GetCheckpoint().Epoch == 0 {
		f.getCursor()
	}
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 100)
	require.NoError(t, err)
	f.ledger = f.newClient(client.Options{Checkpoint: new(f.ledger.GetCheckpoint())})
	var debits []client.PaymentEvent
	require.NoError(t, f.newReader(f.url).ReadDebits(f.ctx, page.Events[0].Transfer.Payer, 1, 1, func(events []client.PaymentEvent) error {
		debits = append(debits, events...)
		return nil
	}))
	require.Len(t, debits, 1)
	require.Equal(t, page.Events[0].Transfer, debits[0].Transfer)

	r, err := reader.New(reader.Options{Genesis: f.network.Genesis})
	require.NoError(t, err)
	defer r.Close()
	heads, err := r.ReadHeads(f.ctx, nil)
	require.NoError(t, err)
	require.NoError(t, r.History.VerifyAncestralHeader(f.ctx, heads.Proofs[0]))
	otherRoot, otherHeader := *heads.Proofs[0], *heads.Proofs[0]
	otherRoot.Root.Header.Parent[0]++
	otherHeader.Header.Height++
	for _, forged := range []*protocol.HeaderProof{&otherRoot, &otherHeader} {
		require.ErrorIs(t, r.History.VerifyAncestralHeader(f.ctx, forged), protocol.ErrInvalidProof)
	}
}

func TestHistoryReturnsTheEventsAfterACheckpointBeforeItFails(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), f.payMerchant(0)) // Its stored proof is of epoch 0.
	f.network.Do(func(simulation *querytest.Network) { simulation.IsReshuffling = true })
	for f.ledger.GetCheckpoint().Epoch == 0 {
		f.getCursor()
	}
	f.ledger = f.newClient(client.Options{Checkpoint: new(f.ledger.GetCheckpoint())})
	older, newer := f.payMerchant(1), f.payMerchant(1)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 100)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{newer, older}, listIDs(page))
	_, err = f.newReader(f.url).GetHistory(f.ctx, f.merchant, page.Cursor, 100)
	require.ErrorIs(t, err, receipt.ErrRetiredEpoch)
}
