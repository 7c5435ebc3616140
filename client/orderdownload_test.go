package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/service/api/apitest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestStoppedGatewayBlocksNoDownload(t *testing.T) {
	n := newPrunedOrderNetwork(t)
	c, stopped := n.newClient(), httptest.NewServer(nil)
	stopped.Close()
	gateway, err := c.NewGateway(stopped.URL, time.Hour)
	require.NoError(t, err)
	payer := c.NewPayer(n.payer, client.PayerOptions{Gateways: []*client.Gateway{gateway}})
	require.True(t, n.payOrder(payer, n.newOrder("paid", 5), nil).IsRepeat)
	require.NoError(t, payer.Close())
}

func TestOrderGetsPastHungGatewaysAfterATimeout(t *testing.T) {
	const gatewayCount = 100 // Their hedge delays exceed the timeout of payOrder.
	n := newPrunedOrderNetwork(t)
	firstCtx, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	hung := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancelFirst()
		<-request.Context().Done()
	}))
	hung.Config.Protocols = new(http.Protocols)
	hung.Config.Protocols.SetUnencryptedHTTP2(true)
	hung.Start()
	t.Cleanup(hung.Close)
	c := n.newClient()
	gateway, err := c.NewGateway(hung.URL, time.Hour)
	require.NoError(t, err)
	payer := c.NewPayer(n.payer, client.PayerOptions{Gateways: slices.Repeat([]*client.Gateway{gateway}, gatewayCount)})
	_, err = payer.PayOrder(firstCtx, n.newOrder("paid", 5), client.StatusSettled)
	require.ErrorIs(t, err, context.Canceled)
	require.True(t, n.payOrder(payer, n.newOrder("paid", 5), nil).IsRepeat)
	require.NoError(t, payer.Close())
}

// The blocks between the order and the move hold no transfer, so they do not show which shard owned the payer.
func TestArchiveScanNeedsNoShardThatHasNeverOwnedThePayer(t *testing.T) {
	t.Parallel()
	n := &orderNetwork{t: t}
	var owner protocol.ShardID
	n.Network = apitest.NewNetwork(t, apitest.Options{
		Options: querytest.Options{Round: lateRound, MovesSlots: true, ShardCount: 3, ValidatorCount: 12}, Age: prunedAge + 140*time.Second,
		RunPast: func(simulation *querytest.Network) {
			for index := range 4 {
				executeOrder(t, simulation, 0, simulation.GetAccount(0, index), "before", 5)
			}
			simulation.RunRounds(4 * protocol.MaxSegmentBlocks)
			n.payer, n.payee = simulation.StartMove(), simulation.GetAccount(1, 0)
			simulation.RunRounds(20)
			owner = simulation.Chain.State.Slots.GetOwner(n.payer.Public())
		},
		WrapHandler: refuseSegments(connect.CodeUnavailable, func(request *salvorav1.GetSegmentRequest) bool {
			return request.GetShard() != 0 && request.GetShard() != uint32(owner)
		}),
	})
	require.NotZero(t, owner)
	require.True(t, n.payOrder(n.newPayer(nil), n.newOrder("before", 5), nil).IsRepeat)
}

// silentJournal answers a read only once release is closed.
type silentJournal struct {
	memoryJournal
	onRead  func()
	release chan struct{}
}

func (j *silentJournal) ReadRecords() ([][]byte, error) {
	j.onRead()
	<-j.release
	return j.memoryJournal.ReadRecords()
}

func TestOrderEndsWithItsContextWhileTheJournalIsSilent(t *testing.T) {
	n := newOrderNetwork(t, apitest.Options{})
	ctx, cancel := context.WithCancel(t.Context())
	journal := &silentJournal{onRead: cancel, release: make(chan struct{})}
	payer := n.newPayer(journal)
	_, err := payer.PayOrder(ctx, n.newOrder("first", 5), client.StatusSettled)
	require.ErrorIs(t, err, context.Canceled)
	close(journal.release)
	n.payOrder(payer, n.newOrder("first", 5), nil)
}
