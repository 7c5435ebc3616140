package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func getDelivery(t require.TestingT, source *ledger.State, destination protocol.ShardID, start protocol.Position, maxCredits int) *protocol.Delivery {
	delivery, found := source.GetDelivery(destination, start, maxCredits)
	require.True(t, found, "no batch for shard %d starts at %d", destination, start)
	return codec.Clone(delivery)
}

// commitDeliveries offers deliveries to the leader of shard 1, and finalizes its block after a vote.
func commitDeliveries(t *testing.T, n *ledgertest.Network, deliveries ...*protocol.Delivery) (cursor protocol.Position) {
	execution, _ := n.States[1].Build(n.Root, ledger.Draft{Deliveries: deliveries})
	require.NoError(t, verifyBlock(n.States[1], n.Root, execution.Block))
	n.FinalizeBlock(execution)
	return execution.Block.Header.Cursors[0]
}

func TestS9DebitedNeverCreditedEachCreditAppliesOnce(t *testing.T) {
	const batchCount = 40
	n, random := ledgertest.NewNetwork(2, 1, 0), rand.New(rand.NewPCG(5, 6))
	var pushed []*protocol.Delivery
	for index := range batchCount {
		state := n.CommitBlock(0, newTransferBetween(n, 0, 1, 3)).State
		delivery := getDelivery(t, state, 1, protocol.Position(max(0, index-random.IntN(4))), batchCount)
		pushed = append(pushed, slices.Repeat([]*protocol.Delivery{delivery}, random.IntN(3))...)
	}
	var cursor protocol.Position
	for cursor < batchCount {
		random.Shuffle(len(pushed), func(i, j int) { pushed[i], pushed[j] = pushed[j], pushed[i] })
		pulled := getDelivery(t, n.CommitBlock(0).State, 1, cursor, 1)
		cursor = commitDeliveries(t, n, append(slices.Clone(pushed), pulled)...)
		require.GreaterOrEqual(t, cursor, pulled.End())
		requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+3*protocol.Amount(cursor))
	}
	require.EqualValues(t, batchCount, commitDeliveries(t, n, pushed...))
	requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+3*batchCount)
}

func TestS9CreditReplayedOrAlteredIsRefused(t *testing.T) {
	n := ledgertest.NewNetwork(3, 1, 0)
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 1), newTransferBetween(n, 0, 2, 1))
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 2))
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 3))
	for range 3 {
		n.CommitBlock(2)
	}
	requireRefusal := func(name string, deliveries ...*protocol.Delivery) {
		execution, _ := n.States[1].Build(n.Root, ledger.Draft{Deliveries: deliveries})
		require.Len(t, execution.Block.Body.Deliveries, len(deliveries)-1, name)
		execution.Block.Body.Deliveries = deliveries
		require.ErrorIs(t, n.States[1].Validate(n.Root, execution.Block), ledger.ErrInvalidBlock, name)
	}
	valid := getDelivery(t, n.States[0], 1, 0, 1)
	requireAlterationsRefused := func(start protocol.Position) {
		for name, alter := range map[string]func(*protocol.Delivery){
			"other source":      func(d *protocol.Delivery) { d.Source = 2 },
			"own shard":         func(d *protocol.Delivery) { d.Source = 1 },
			"unknown source":    func(d *protocol.Delivery) { d.Source = 3 },
			"earlier height":    func(d *protocol.Delivery) { d.Height-- },
			"later start":       func(d *protocol.Delivery) { d.Start++ },
			"payee":             func(d *protocol.Delivery) { d.Batches[0][0].Payee[0]++ },
			"amount":            func(d *protocol.Delivery) { d.Batches[0][0].Amount++ },
			"repeated batch":    func(d *protocol.Delivery) { d.Batches = append(d.Batches, d.Batches[0]) },
			"repeated credit":   func(d *protocol.Delivery) { d.Batches[0] = append(d.Batches[0], d.Batches[0][0]) },
			"no batches":        func(d *protocol.Delivery) { d.Batches = nil },
			"later batch order": func(d *protocol.Delivery) { slices.Reverse(d.LaterBatches) },
			"no later batches":  func(d *protocol.Delivery) { d.LaterBatches = nil },
			"path index":        func(d *protocol.Delivery) { d.Path.Index++ },
			"path count":        func(d *protocol.Delivery) { d.Path.Count++ },
			"path sibling":      func(d *protocol.Delivery) { d.Path.Siblings[0][0]++ },
		} {
			delivery := codec.Clone(valid)
			delivery.Start = start
			alter(delivery)
			requireRefusal(name, delivery)
		}
	}
	requireAlterationsRefused(0)
	requireRefusal("other destination", getDelivery(t, n.States[0], 2, 0, 1))
	requireRefusal("non-final source (S4)", getDelivery(t, n.BuildBlock(0, newTransferBetween(n, 0, 1, 4)).State, 1, 0, 9))
	requireRefusal("twice in one block", valid, valid)

	valid.Start = commitDeliveries(t, n, valid)
	requireRefusal("renumbered replay", valid)
	requireRefusal("exact replay", getDelivery(t, n.States[0], 1, 0, 1))
	requireAlterationsRefused(1)
	requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+1)
}

func TestS9OutboxIsPrunedOnlyByFinalCursor(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	n.CommitBlock(0, newTransferBetween(n, 0, 1, 1))
	crediting := n.BuildBlock(1)
	getDelivery(t, n.CommitBlock(0).State, 1, 0, 1)
	n.FinalizeBlock(crediting)
	_, found := n.CommitBlock(0).State.GetDelivery(1, 0, 1)
	require.False(t, found)
}

// The root view never reports the destination as busy here, so only the outbox limits apply.
func TestS9FullOutboxFitsInChunkAndStaysDeliverable(t *testing.T) {
	longtest.SkipIfShort(t)
	for name, test := range map[string]struct{ batchCount, batchSize int }{
		"batch limit":  {ledger.MaxOutboxBatches, 1},
		"credit limit": {ledger.MaxOutboxCredits / protocol.MaxBlockPayments, protocol.MaxBlockPayments},
	} {
		t.Run(name, func(t *testing.T) {
			n := ledgertest.NewNetwork(3, 1, 0)
			payments, creditCount := newPayments(n, 1, test.batchSize, 1), test.batchCount*test.batchSize
			for range test.batchCount {
				n.CommitBlock(0, newBatches(n, n.Accounts[0][0], payments)...)
			}
			requireInadmissible(t, n, newTransferBetween(n, 0, 1, 1), ledger.ErrDestinationBusy)
			require.NoError(t, n.States[0].CheckAdmission(n.Root, newTransferBetween(n, 0, 2, 1)), "streams are independent")

			const maxExtraAmountBytes = 9
			chunks := encodeChunks(n.States[0])
			for _, data := range chunks {
				require.Less(t, len(data)+maxExtraAmountBytes*creditCount, protocol.MaxMessageSize-2<<20)
			}
			source := importChunks(t, n.Config, n.States[0].Header(), chunks)
			cursor := commitDeliveries(t, n, getDelivery(t, source, 1, 0, 0))
			require.EqualValues(t, test.batchSize, cursor)
			for int(cursor) < creditCount {
				delivery := getDelivery(t, source, 1, cursor, creditCount)
				cursor = commitDeliveries(t, n, delivery)
				require.Equal(t, delivery.End(), cursor)
			}
			requireBalance(t, n, payments[0].Payee, protocol.Amount(test.batchCount))
			require.NoError(t, n.CommitBlock(0).State.CheckAdmission(n.Root, newTransferBetween(n, 0, 1, 1)))
		})
	}
}

func TestBuildKeepsBlockWithinLimits(t *testing.T) {
	n := ledgertest.NewNetwork(2, 1, 0)
	payments := newPayments(n, 1, protocol.MaxBlockPayments+1, 1)
	var deliveries []*protocol.Delivery
	for start := protocol.Position(0); start <= protocol.MaxBlockCredits; start += protocol.MaxBlockPayments {
		execution, exclusions := n.States[0].Build(n.Root, ledger.Draft{Transfers: newBatches(n, n.Accounts[0][0], payments)})
		require.Len(t, exclusions, 1)
		require.ErrorIs(t, exclusions[0].Err, ledger.ErrBlockFull)
		n.FinalizeBlock(execution)
		deliveries = append(deliveries, getDelivery(t, execution.State, 1, start, 1))
	}
	require.EqualValues(t, protocol.MaxBlockCredits, commitDeliveries(t, n, deliveries...))
}
