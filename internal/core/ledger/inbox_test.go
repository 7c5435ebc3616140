package ledger_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/protocol"
)

func TestS9CreditLimitDefersBatchesButServesEveryStream(t *testing.T) {
	n := ledgertest.NewNetwork(3, 1, 0)
	for range 5 {
		n.CommitBlock(0, newTransferBetween(n, 0, 1, 1))
		n.CommitBlock(2, newTransferBetween(n, 2, 1, 1))
	}
	deliveries := n.GetDeliveries(1)
	for _, expected := range [][]protocol.Position{{3, 0, 1}, {5, 0, 2}, {5, 0, 5}} {
		execution, _ := n.States[1].Build(n.Root, ledger.Draft{Deliveries: deliveries, CreditLimit: 3})
		require.NoError(t, verifyBlock(n.States[1], n.Root, execution.Block))
		require.Equal(t, expected, execution.Block.Header.Cursors)
		n.FinalizeBlock(execution)
	}
	requireBalance(t, n, n.Accounts[1][0].Address, initialBalance+10)
}

// BenchmarkVerifyCredits times a voter's work on a block without transfers, in which each of 39 sources sends 5 credits.
// That is 1,500 credits per second at 8 blocks per second. A staged batch stays in the inbox for 6 blocks.
func BenchmarkVerifyCredits(b *testing.B) {
	const shardCount, batchSize = 40, 5
	for name, finalityDelay := range map[string]int{"delivered": 0, "staged": 6} {
		b.Run(name, func(b *testing.B) {
			n := ledgertest.NewNetwork(shardCount, 1, 0)
			payments := newPayments(n, 0, shardCount*batchSize, 1)
			for index := range payments {
				for payments[index].Payee[1] = byte(index); n.Root.Slots.GetOwner(payments[index].Payee) != 0; {
					binary.BigEndian.PutUint64(payments[index].Payee[8:], binary.BigEndian.Uint64(payments[index].Payee[8:])+1)
				}
			}
			var headers []*protocol.ShardHeader
			var parent *ledger.State
			var execution *ledger.Execution
			for range finalityDelay + 1 {
				var draft ledger.Draft
				for source := 1; source < shardCount; source++ {
					state := n.BuildBlock(protocol.ShardID(source), n.NewBatch(n.Accounts[source][0], payments[source*batchSize:][:batchSize]...)).State
					delivery := getDelivery(b, state, 0, n.States[source].Header().Sent[0], batchSize)
					draft.Deliveries = append(draft.Deliveries, delivery)
					draft.Staged = append(draft.Staged, &protocol.StagedDelivery{Delivery: *delivery, OutboxRoot: state.Header().OutboxRoot})
					n.States[source], headers = state, append(headers, state.Header())
				}
				if len(headers) > finalityDelay*(shardCount-1) {
					n.Root.AddBlock(0, headers[:shardCount-1]...)
				}
				parent = n.States[0]
				execution, _ = parent.Build(n.Root, draft)
				n.States[0] = execution.State
			}
			require.EqualValues(b, batchSize, execution.Block.Header.Cursors[1])
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, verifyBlock(parent, n.Root, execution.Block))
			}
			b.ReportMetric(float64(execution.Block.Header.PayloadSize), "payload-bytes")
		})
	}
}
