package ingress

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/salvora/salvora/internal/service/proposer"
	"github.com/salvora/salvora/protocol"
)

// A member extends BusyOverloaded to all of its payers, and BusyPayerOverShare only to the refused one.
func TestTrimReportsOverloadOnlyIfNoPaymentFitsAShare(t *testing.T) {
	const payerCount = 8
	for maxWeight, expected := range map[int]BusyReason{protocol.MaxPayees: BusyPayerOverShare, payerCount - 1: BusyOverloaded} {
		var queue backlog
		for payer := range byte(payerCount) {
			transfer := &protocol.Transfer{Payer: protocol.Address{payer}, Payments: make([]protocol.Payment, protocol.MaxPayees)}
			queue.getQueue(requester{}).pushTransfer(queuedTransfer{Transfer: transfer, weight: protocol.MaxPayees})
		}
		reasons := map[BusyReason]bool{}
		queue.trimTransfers(payerCount, maxWeight, func(_ *queuedTransfer, reason BusyReason) { reasons[reason] = true })
		require.Equal(t, map[BusyReason]bool{expected: true}, reasons, "maxWeight %d", maxWeight)
	}
}

func TestBacklogKeepsItsLimitsAndTheOrderOfEachFlow(t *testing.T) {
	type flow struct {
		sender protocol.ValidatorID
		payer  protocol.Address
	}
	rapid.Check(t, func(t *rapid.T) {
		var queue backlog
		flows := make(map[flow][]*protocol.Transfer) // What queue must hold.
		countPayments := func() (count, flowCount int) {
			for _, transfers := range flows {
				count, flowCount = count+proposer.CountPayments(transfers), flowCount+min(len(transfers), 1)
			}
			return count, flowCount
		}
		t.Repeat(map[string]func(*rapid.T){
			"push": func(t *rapid.T) {
				key := flow{protocol.ValidatorID(rapid.IntRange(0, 3).Draw(t, "sender")), protocol.Address{rapid.ByteMax(5).Draw(t, "payer")}}
				for _, weight := range rapid.SliceOfN(rapid.IntRange(1, protocol.MaxPayees), 1, 30).Draw(t, "weights") {
					transfer := &protocol.Transfer{Payer: key.payer, Payments: make([]protocol.Payment, weight)}
					queue.getQueue(requester{peer: key.sender}).pushTransfer(queuedTransfer{Transfer: transfer, sender: key.sender, weight: int32(weight)})
					flows[key] = append(flows[key], transfer)
				}
			},
			"take": func(t *rapid.T) {
				s := selection{maxWeight: rapid.IntRange(1, 2000).Draw(t, "maxWeight")}
				taken := queue.takeTransfers(nil, s)
				for _, item := range taken {
					key := flow{item.sender, item.Payer}
					require.Same(t, flows[key][0], item.Transfer)
					flows[key] = flows[key][1:]
				}
				weight := proposer.CountPayments(listQueuedTransfers(taken))
				require.Less(t, weight, s.maxWeight+protocol.MaxPayees)
				require.True(t, weight >= s.maxWeight || queue.getWeight() == 0)
			},
			"trim": func(t *rapid.T) {
				maxFlows, maxWeight := rapid.IntRange(1, 30).Draw(t, "maxFlows"), rapid.IntRange(1, 5000).Draw(t, "maxWeight")
				queue.trimTransfers(maxFlows, maxWeight, func(item *queuedTransfer, _ BusyReason) {
					key := flow{item.sender, item.Payer}
					flows[key] = slices.DeleteFunc(flows[key], func(other *protocol.Transfer) bool { return other == item.Transfer })
				})
				weight, flowCount := countPayments()
				require.LessOrEqual(t, weight, maxWeight)
				require.LessOrEqual(t, flowCount, maxFlows)
			},
			"": func(t *rapid.T) {
				weight, _ := countPayments()
				require.Equal(t, weight, queue.getWeight())
			},
		})
	})
}

// BenchmarkTakeFromADeepBacklog takes the largest block from a backlog of 100,000 transfers of distinct payers.
func BenchmarkTakeFromADeepBacklog(b *testing.B) {
	var queue backlog
	var payerCount uint64
	for b.Loop() {
		b.StopTimer()
		for ; queue.getWeight() < 100_000; payerCount++ {
			transfer := new(protocol.Transfer)
			binary.BigEndian.PutUint64(transfer.Payer[:], payerCount)
			queue.getQueue(requester{peer: protocol.ValidatorID(payerCount % 3)}).pushTransfer(queuedTransfer{Transfer: transfer, weight: 1})
		}
		b.StartTimer()
		queue.takeTransfers(nil, selection{maxWeight: protocol.MaxBlockPayments})
	}
}
