package gateway_test

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

func TestFeedGapStreamCutBeforeItsFirstEvent(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	f.payMerchant(0)
	cursor := f.getAccountCursor()
	expected := []protocol.TransferID{f.payMerchant(1), f.payMerchant(0)}
	var callCount atomic.Int32
	url := f.startFaultyGateway(func(request *salvorav1.WatchPaymentsRequest) (*salvorav1.WatchPaymentsResponse, error) {
		switch callCount.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			return &salvorav1.WatchPaymentsResponse{Cursor: cursor.WithAccount(nil).String()}, nil
		}
		return f.fetchFirstMessage(request)
	})
	f.requireFeed(url, cursor, expected...)
	history, err := f.readHistory(f.getCursor())
	require.NoError(t, err)
	require.Len(t, history, 3)
	require.Subset(t, history, expected)
}

func TestFeedGapBlocksThatNobodyHasAreReported(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	faults.isArchiveLost.Store(true)
	f.startGateway()
	before := f.payMerchant(1)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), before)
	f.stopGateway()
	f.payMerchant(1)
	faults.floors[1].Store(uint64(f.getCursor()[1].GetHeight()))
	retained := f.payMerchant(0)
	f.startGateway()

	var gap *client.GapError
	ids, err := f.readFeed(f.url, protocol.NewGenesisCursor(shardCount))
	require.ErrorAs(t, err, &gap)
	require.ErrorIs(t, err, client.ErrPruned)
	require.Regexp(t, `^pruned: .* of shard 1; .* lack credits of 5$`, gap.Reason)
	require.Empty(t, ids, "no cursor passes the missing payment")
	after := f.payMerchant(1)
	resumed, err := f.readFeed(f.url, gap.ResumeCursor)
	require.NoError(t, err)
	require.ElementsMatch(t, []protocol.TransferID{before, retained, after}, append(ids, resumed...))

	ids, err = f.readHistory(f.getCursor())
	require.ErrorAs(t, err, &gap)
	require.ElementsMatch(t, []protocol.TransferID{after, retained}, ids)
	ids, err = f.readHistory(gap.ResumeCursor)
	require.NoError(t, err)
	require.Equal(t, []protocol.TransferID{before}, ids)
}

func TestFeedFromOffsetsReadsBlocksThatOnlyTheGatewayHas(t *testing.T) {
	var faults historyFaults
	f := newFixture(t, apitest.Options{WrapHandler: faults.wrapHandler})
	f.startGateway()
	cursor := f.getCursor()
	id := f.payMerchant(1)
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), id)
	faults.isArchiveLost.Store(true)
	faults.floors[1].Store(uint64(cursor[1].GetHeight()) + 1)
	f.requireFeed(f.url, cursor, id)

	f.stopGateway()
	f.directory = t.TempDir()
	f.startGateway()
	later := f.payMerchant(0)
	_, err := f.readFeed(f.url, cursor)
	require.ErrorIs(t, err, client.ErrPruned)
	var gap *client.GapError
	require.ErrorAs(t, err, &gap)
	ids, err := f.readFeed(f.url, gap.ResumeCursor)
	for previous := gap.ResumeCursor; errors.As(err, &gap); previous = gap.ResumeCursor { // As the head advances, more blocks need the lost archive.
		require.False(t, previous.Covers(gap.ResumeCursor), "the cursor must advance")
		var laterIDs []protocol.TransferID
		laterIDs, err = f.readFeed(f.url, gap.ResumeCursor)
		ids = append(ids, laterIDs...)
	}
	require.NoError(t, err)
	require.Contains(t, ids, later, "the cursor skips no block of the other shard")
}

func TestFeedGapCursorBeyondRetentionIsPruned(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.retention = 500 * time.Millisecond
	f.startGateway()
	cursor := f.getAccountCursor()
	f.payMerchant(0)
	for {
		ids, err := f.readHistory(f.getCursor())
		if len(ids) == 0 {
			require.ErrorIs(t, err, client.ErrPruned)
			break
		}
	}
	ids, err := f.readFeed(f.url, cursor)
	require.ErrorIs(t, err, client.ErrPruned)
	require.Empty(t, ids)
}

func TestReadsStarvePaymentsByFeedThatIsNeverRead(t *testing.T) {
	const windowBytes = 1 << 10
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: windowBytes}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	stream, err := salvorav1connect.NewGatewayServiceClient(&http.Client{Transport: transport}, f.url).
		WatchPayments(f.ctx, &salvorav1.WatchPaymentsRequest{Address: f.merchant.String()})
	require.NoError(t, err)
	require.NotEmpty(t, stream.ResponseHeader())

	// Each of these events exceeds the subscriber's flow-control window.
	f.ledger = f.newClient(client.Options{URLs: []string{f.url}, DisableDirect: true})
	payments := slices.Repeat([]protocol.Payment{{Payee: f.merchant, Amount: 1}}, protocol.MaxPayees)
	var expected []protocol.TransferID
	for range 5 {
		transfer, err := f.ledger.NewTransfer(f.network.GetAccount(1, 0), nil, payments...)
		require.NoError(t, err)
		_, err = f.ledger.SubmitAndWait(f.ctx, transfer, client.StatusSettled)
		require.NoError(t, err)
		expected = append(expected, transfer.ID)
	}
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), expected...)
	f.stopGateway()
}

func TestS10ClientRefusesAlteredFeed(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	payer := f.network.GetAccount(1, 0)
	paid := f.payMerchant(1)
	_, err := f.ledger.Pay(f.ctx, payer, f.merchant, protocol.MaxAmount/2)
	require.ErrorIs(t, err, client.ErrRejected)
	f.startGateway() // Late, so that a descendant proves the payment's block.
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
	honest, err := f.fetchFirstMessage(&salvorav1.WatchPaymentsRequest{Address: protocol.Address(payer.Public()).String()})
	require.NoError(t, err)
	rejection := honest.GetEvents()[1]
	require.Equal(t, salvorav1.Status_STATUS_REJECTED, rejection.GetStatus())
	honest.Events = honest.GetEvents()[:1]

	var group protocol.TransferGroup
	require.NoError(t, codec.Decode(rejection.GetTransferProof(), &group))
	group.Debits[0].Result = protocol.ResultCommitted
	forged := protocol.ShardBody{Transfers: group.Transfers, Debits: group.Debits}
	forgeBlock := func(event *salvorav1.PaymentEvent, edit func(*protocol.BlockProof)) {
		var proof protocol.BlockProof
		require.NoError(t, codec.Decode(event.GetBlockProof(), &proof))
		edit(&proof)
		event.BlockProof, event.TransferProof = codec.Encode(&proof), codec.Encode(new(forged.ProveTransfer(0)))
	}
	type message = salvorav1.WatchPaymentsResponse
	for _, test := range []struct {
		expectedError string
		edit          func(*message)
	}{
		{"repeated or out of order", func(m *message) { m.Events = append(m.Events, m.Events[0]) }},
		{"does not hold transfer 8", func(m *message) { m.Events[0].Index += protocol.TransferGroupSize }},
		{"would repeat events", func(m *message) { m.Cursor = protocol.NewGenesisCursor(shardCount).String() }},
		{"malformed", func(m *message) { m.Events[0].BlockProof = nil }},
		{"not an event of the account", func(m *message) { m.Events[0] = rejection }},
		{"invalid proof of transfer 0", func(m *message) {
			m.Events[0].BlockProof, m.Events[0].TransferProof = rejection.GetBlockProof(), codec.Encode(&group)
		}},
		{"ancestor 0 is not the parent", func(m *message) {
			forgeBlock(m.Events[0], func(proof *protocol.BlockProof) { proof.Ancestors[0].PayloadRoot = forged.Hash() })
		}},
		{"invalid proof of shard 1", func(m *message) {
			forgeBlock(m.Events[0], func(proof *protocol.BlockProof) { proof.Ancestors, proof.Final.Header.PayloadRoot = nil, forged.Hash() })
		}},
	} {
		altered := proto.CloneOf(honest)
		test.edit(altered)
		url := f.startFaultyGateway(func(*salvorav1.WatchPaymentsRequest) (*message, error) { return altered, nil })
		ids, err := f.readFeed(url, protocol.NewGenesisCursor(shardCount))
		require.ErrorContains(t, err, test.expectedError)
		require.Empty(t, ids)
	}
}

func TestPageHoldsATransferBetweenTwoPayouts(t *testing.T) {
	f := newFixture(t, apitest.Options{})
	f.merchant = f.network.Genesis.Validators[0].Identity
	addPayout := func(expected protocol.Amount) {
		f.network.Do(func(simulation *querytest.Network) {
			simulation.Chain.State.Validators[0].Membership.Owed, simulation.IsReshuffling = 7, true
		})
		for balance := (client.Balance{}); balance.Amount != expected; time.Sleep(20 * time.Millisecond) {
			var err error
			balance, err = f.ledger.GetBalance(f.ctx, f.merchant)
			require.NoError(t, err)
		}
	}
	addPayout(7)
	paid := f.payMerchant(f.ledger.GetShard(f.merchant))
	addPayout(19)
	f.startGateway()
	f.requireFeed(f.url, protocol.NewGenesisCursor(shardCount), paid)
	page, err := f.newReader(f.url).GetHistory(f.ctx, f.merchant, f.getCursor(), 10)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	require.Len(t, page.Payouts, 2)
}

func TestOneClientGetsAPaymentOnEachOf600Feeds(t *testing.T) {
	const feedCount = 600
	f := newFixture(t, apitest.Options{})
	f.startGateway()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	service := salvorav1connect.NewGatewayServiceClient(&http.Client{Transport: transport}, f.url)
	var streams []*connect.ServerStreamForClient[salvorav1.WatchPaymentsResponse]
	for range feedCount {
		stream, err := service.WatchPayments(f.ctx, &salvorav1.WatchPaymentsRequest{Address: f.merchant.String(), OmitProofs: true})
		require.NoError(t, err)
		require.True(t, stream.Receive(), "feed %d: %v", len(streams), stream.Err())
		streams = append(streams, stream)
	}
	id := f.payMerchant(0)
	for _, stream := range streams {
		for len(stream.Msg().GetEvents()) == 0 {
			require.True(t, stream.Receive(), stream.Err())
		}
		require.Equal(t, id.String(), stream.Msg().GetEvents()[0].GetTransfer().GetId())
	}
}
